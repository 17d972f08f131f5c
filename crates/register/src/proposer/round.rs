//! One attempt to confirm a record or to choose its successor, and the votes that count in it.

use std::collections::{BTreeMap, BTreeSet};

use types::planted::Bug;
use types::{Incarnation, Moment};

use crate::quorum::{Vote, is_quorum};
use crate::{Ask, Ballot, Record, Seat, VoterId};

#[derive(Clone, Debug, Hash)]
pub(super) struct Round {
    /// What it asks now.
    pub ask: Ask,
    /// The number in the tags of those requests.
    pub step: u64,
    pub began: Moment,
    /// When its present step did.
    pub asked_at: Moment,
    pub resend_at: Moment,
    /// When to give it up, if something has shown that it may not end.
    pub retry_at: Option<Moment>,
    /// The successor with the highest ballot among the promises.
    pub accepted: Option<(Ballot, Record)>,
    /// Whether the record that it proposes was made in this round.
    pub is_own: bool,
    /// The lives that the proposer knew before it began.
    known: BTreeSet<Incarnation>,
    votes: BTreeMap<VoterId, Vote>,
}

impl Round {
    pub fn new(now: Moment, known: BTreeSet<Incarnation>) -> Self {
        Self {
            ask: Ask::Read,
            step: 0,
            began: now,
            asked_at: now,
            resend_at: now,
            retry_at: None,
            accepted: None,
            is_own: false,
            known,
            votes: BTreeMap::new(),
        }
    }

    pub fn advance(&mut self, ask: Ask, step: u64) {
        (self.ask, self.step, self.retry_at) = (ask, step, None);
        self.votes.clear();
    }

    /// Rule V2. Every life that counts was running when the round began. Otherwise voters could vote and forget one after the
    /// other, and a quorum could have more than f that have forgotten, although there never were so many at once.
    pub fn counts(&self, seat: &Seat) -> bool {
        self.known.contains(&seat.life.incarnation) || Bug::RoundOutlivesRestart.is_planted()
    }

    pub fn add_vote(&mut self, vote: Vote) {
        self.votes.insert(vote.seat.peer.id, vote);
    }

    pub fn has_quorum_of(&self, record: &Record) -> bool {
        is_quorum(record, self.votes.values())
    }

    pub fn has_voted(&self, voter: VoterId) -> bool {
        self.votes.contains_key(&voter)
    }

    pub fn votes(&self) -> impl Iterator<Item = &Seat> {
        self.votes.values().map(|it| &it.seat)
    }
}
