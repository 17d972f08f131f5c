//! The proposer that runs beside each voter, and keeps the records' lists of voters up to date.
//!
//! Once a second it asks every voter what it has. It then tends each chain whose record does not name its own voter, lists a
//! silent one, is not the same on all, or has a successor that nobody finishes. A voter with an empty disk learns in this way
//! which chains there are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use types::Moment;

use crate::record::everybody;
use crate::timing::{SURVEY_EVERY, UPKEEP_TIMEOUT};
use crate::{
    Answer, Ask, Call, Chain, Peer, Proposer, Rank, Reply, Request, Seat, Summary, Tag, Upkeep, VoterId,
};

/// However soon replicas are replaced, a voter is not dropped for fewer missed surveys.
const FEWEST_MISSES: u32 = 3;

/// One life of a voter's steward. It reaches all voters by messages, its own too.
#[derive(Clone, Debug)]
pub struct Steward {
    upkeep: Upkeep,
    directory: Vec<Peer>,
    misses_to_drop: u32,
    proposers: BTreeMap<Chain, Proposer>,
    survey_at: Moment,
    /// Who has replied since the last survey began.
    present: BTreeSet<VoterId>,
    /// How many surveys in a row each listed voter has missed.
    misses: BTreeMap<VoterId, u32>,
    /// How many surveys have begun since its own voter last replied, in this life.
    own_misses: u32,
    /// The records for which each voter had accepted a successor when it last replied.
    pending: BTreeMap<VoterId, BTreeSet<(Chain, Rank)>>,
    requests: VecDeque<(Peer, Request)>,
}

impl Steward {
    /// The steward of the voter in `seat`, whose cluster file has the voters in `directory`.
    pub fn new(seat: Seat, directory: Vec<Peer>, f: u8, replace_after: Duration) -> Self {
        let surveys = replace_after.as_nanos().div_ceil(SURVEY_EVERY.as_nanos());
        Self {
            upkeep: Upkeep { seat, may_move: directory.len() == 1, f, silent: Vec::new() },
            directory,
            misses_to_drop: u32::try_from(surveys).unwrap_or(u32::MAX).max(FEWEST_MISSES),
            proposers: BTreeMap::new(),
            survey_at: Moment(0),
            present: BTreeSet::new(),
            misses: BTreeMap::new(),
            own_misses: 0,
            pending: BTreeMap::new(),
            requests: VecDeque::new(),
        }
    }

    /// Takes the voters of a cluster file that has changed.
    pub fn set_directory(&mut self, directory: Vec<Peer>) {
        self.proposers.values_mut().for_each(|proposer| proposer.set_directory(directory.clone()));
        self.directory = directory;
    }

    /// Takes the f of a cluster file that has changed.
    pub fn set_f(&mut self, f: u8) {
        self.upkeep.f = f;
    }

    /// Takes whether another steward has lately surveyed its voter. One that has been replaced at another address is asked no
    /// more, and so does not take its seat back, whatever its own cluster file says.
    pub fn set_surveyed(&mut self, is_surveyed: bool) {
        self.upkeep.may_move = is_surveyed || self.directory.len() == 1;
    }

    /// When [`tick`](Self::tick) next has something to do. There always is such a time.
    pub fn deadline(&self) -> Option<Moment> {
        self.proposers.values().filter_map(Proposer::deadline).chain([self.survey_at]).min()
    }

    /// The next request to send.
    pub fn poll_request(&mut self) -> Option<(Peer, Request)> {
        self.requests.pop_front()
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Moment) {
        for proposer in self.proposers.values_mut() {
            proposer.tick(now);
            self.requests.extend(std::iter::from_fn(|| proposer.poll_request()));
        }
        if now >= self.survey_at {
            self.survey_at = now + SURVEY_EVERY;
            self.survey();
        }
    }

    /// Takes a voter's reply.
    pub fn handle(&mut self, now: Moment, reply: Reply) {
        if reply.tag.asker != self.upkeep.seat.life.incarnation {
            return;
        }
        let voter = reply.from.peer.id;
        if reply.from == self.upkeep.seat {
            self.own_misses = 0;
        }
        self.present.insert(voter);
        self.misses.remove(&voter);
        self.upkeep.silent.retain(|&it| it != voter);
        if let Answer::Survey(summaries) = &reply.answer {
            self.review(now, voter, summaries);
        } else if let Some(proposer) = self.proposers.get_mut(&reply.chain) {
            proposer.handle(now, reply);
            self.requests.extend(std::iter::from_fn(|| proposer.poll_request()));
        }
    }

    fn survey(&mut self) {
        self.own_misses = self.own_misses.saturating_add(1);
        let records = self.proposers.values().filter_map(Proposer::latest);
        let listed: Vec<&Seat> = records.flat_map(|it| &it.seats).collect();
        let voters: BTreeSet<VoterId> = listed.iter().map(|seat| seat.peer.id).collect();
        let present = std::mem::take(&mut self.present);
        // A steward that hears few is itself cut off, and must not drop the others when it returns.
        let is_in_touch = 2 * voters.intersection(&present).count() > voters.len();
        let missed = |&voter| (voter, self.misses.get(&voter).map_or(1, |it| it.saturating_add(1)));
        self.misses = voters.difference(&present).filter(|_| is_in_touch).map(missed).collect();
        self.upkeep.silent =
            self.misses.iter().filter(|it| *it.1 >= self.misses_to_drop).map(|it| *it.0).collect();

        let tag = Tag { asker: self.upkeep.seat.life.incarnation, step: 0 };
        let request = Request { tag, chain: Chain::Cluster, base: None, shown: None, ask: Ask::Survey };
        let peers = everybody(&self.directory, listed.into_iter());
        self.requests.extend(peers.into_iter().map(|peer| (peer, request.clone())));
    }

    fn review(&mut self, now: Moment, voter: VoterId, summaries: &[Summary]) {
        let ranks: BTreeMap<Chain, Rank> = summaries.iter().map(|it| (it.chain, it.rank)).collect();
        let pending: BTreeSet<_> =
            summaries.iter().filter(|it| it.is_pending).map(|it| (it.chain, it.rank)).collect();
        let earlier = self.pending.insert(voter, pending.clone()).unwrap_or_default();
        let abandoned: BTreeSet<Chain> = pending.intersection(&earlier).map(|&(chain, _)| chain).collect();
        for &chain in ranks.keys() {
            let (own, directory) = (self.upkeep.seat.life.incarnation, &self.directory);
            self.proposers
                .entry(chain)
                .or_insert_with(|| Proposer::new(chain, own, directory.clone(), UPKEEP_TIMEOUT));
        }
        // A voter that does not reply, as when its disk hangs, must stay dropped.
        if self.own_misses >= FEWEST_MISSES {
            return;
        }
        for (chain, proposer) in self.proposers.iter_mut().filter(|(_, it)| !it.is_busy()) {
            let is_settled = proposer.latest().is_some_and(|record| {
                ranks.get(chain) == Some(&record.rank) && self.upkeep.is_met_by(record)
            });
            if !is_settled || abandoned.contains(chain) {
                proposer.start(now, Call::Tend(self.upkeep.clone()));
                self.requests.extend(std::iter::from_fn(|| proposer.poll_request()));
            }
        }
    }
}
