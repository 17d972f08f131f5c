//! Calling the standbys, and answering such calls, where spares stand by for many shards.
//!
//! A standby that answers a call follows the shard's log, and exchanges frames with every other that does. In a small cluster all
//! answer at once, and the quickest is named. But if a zone of a large one is lost, every spare is called by all its shards together,
//! and would be too busy to help any. So there the standbys answer in turn, and a spare answers only a few calls at a time.
//!
//! Each standby that answers also costs the caller a copy of its log. A *crowd* of them would fill the caller's link, so that it seemed
//! slow and the call never ended. So a crowd answers in turn too, and each answer doubles the wait of the rest.

use types::planted::Bug;
use types::{Configuration, Moment, ReplicaSet, Version};

use super::Node;
use crate::transport::datagram::{Report, Standing};
use crate::witness_pace::pace_for;

/// A spare answers this many calls at once if it is first in turn for them. One with no more shards than this answers every call.
const MOST_CALLS_IN_TURN: usize = 8;
/// It answers one that another should have answered only while it has fewer than this.
const MOST_CALLS_OUT_OF_TURN: usize = 3;
/// A shard with more spares than this has a crowd of standbys.
const MOST_STANDBYS_AT_ONCE: usize = 8;
/// Those that have answered may all be unfit, so the others' wait stops growing.
const MOST_DOUBLINGS: usize = 6;

fn most_calls(turn: u32) -> usize {
    if turn == 0 { MOST_CALLS_IN_TURN } else { MOST_CALLS_OUT_OF_TURN }
}

/// What the other witnesses of a process are doing.
#[derive(Clone, Copy, Default)]
pub struct Workload {
    answering: usize,
    awake: usize,
}

impl Workload {
    /// Adds what `witness` is doing.
    pub fn with(self, witness: &Node) -> Self {
        let Self { answering, awake } = witness.workload();
        Self { answering: self.answering + answering, awake: self.awake + awake }
    }

    /// Takes it out again.
    pub fn without(self, witness: &Node) -> Self {
        let Self { answering, awake } = witness.workload();
        Self { answering: self.answering - answering, awake: self.awake - awake }
    }
}

#[derive(Default)]
pub(super) struct Calls {
    /// That of its process, unless that has so few witnesses that it answers all.
    others: Option<Workload>,
    /// The pace at which that process keeps up, while this witness is awake.
    pace: u8,
    /// Since when it has been called.
    called_at: Option<Moment>,
    answered_at: Option<Moment>,
    /// For how many slots it has had resting standbys to wake.
    slots_calling: u32,
}

impl Node {
    /// Tells a witness how busy its process is, and how many `witnesses` that has.
    pub fn set_workload_of_others(&mut self, others: Workload, witnesses: usize) {
        self.calls.others = (witnesses > MOST_CALLS_IN_TURN).then_some(others);
        self.calls.pace = pace_for(others.awake + 1, &self.cx.config.settings, &self.cx.config.tuning);
    }

    /// Has a witness that is awake ask for its spare's pace. Before version 17 its peers could not be told.
    pub(super) fn ask_for_pace(&mut self) {
        let is_paced = !self.peers.is_resting
            && self.report.version >= Version::RELEASE_0_5
            && !Bug::UnpacedWitnesses.is_planted();
        self.peers.own_pace = if is_paced { self.calls.pace } else { 0 };
    }

    fn workload(&self) -> Workload {
        // A call that leads nowhere must not keep others waiting for long.
        let is_answering = self.calls.answered_at.is_some_and(|at| self.cx.since(at) < self.cx.timing.stall);
        Workload { answering: is_answering.into(), awake: (!self.peers.is_resting).into() }
    }

    /// Whether the shard serves with a witness, and this spare is too busy to be a better one. Otherwise busy spares make slow
    /// witnesses, whose shards call more standbys, which make the spares busier.
    fn would_not_help(&self, call: &Report) -> bool {
        let members = self.member_set();
        let is_serving = |it: &Report| {
            it.standing == Standing::Open && !it.is_draining && members.len() >= it.min_copies.into()
        };
        !members.witnesses().is_empty()
            && self.calls.others.is_some_and(|it| it.awake >= most_calls(self.turn(call)))
            && self.callers().iter().filter_map(|it| self.peers.heard(it)).all(|it| is_serving(&it.report))
    }

    /// Whether it is called, and follows the log for that reason.
    pub(super) fn answer_call(&mut self) -> bool {
        let call = self.callers().iter().find_map(|caller| Some(self.peers.heard(caller)?.report));
        let Some(call) = call.filter(|it| !self.would_not_help(it)) else {
            (self.calls.called_at, self.calls.answered_at) = (None, None);
            return false;
        };
        let called_at = *self.calls.called_at.get_or_insert(self.cx.awake);
        let answers = !self.peers.is_resting || self.has_turn(&call, called_at);
        if answers {
            self.calls.answered_at.get_or_insert(self.cx.awake);
        }
        answers
    }

    /// How many times others get their chance before it.
    fn turn(&self, call: &Report) -> u32 {
        let (grid, shard) = (self.cx.grid(), self.shard());
        let spares =
            grid.spares_of(shard).iter().filter_map(|it| Some(grid.replica_id(it, shard)?.as_witness()));
        let elsewhere = spares.filter(|it| !self.cx.replicas().contains(it.as_replica()));
        let standbys = (elsewhere.collect::<ReplicaSet>() - self.member_set()).with(self.cx.me());
        let in_turn = standbys.iter().cycle().skip(shard.index() % standbys.len());
        let before = in_turn.take_while(|&it| it != self.cx.me()).count() as u32;
        before / u32::from(call.min_copies.max(2) - 1)
    }

    fn has_turn(&self, call: &Report, called_at: Moment) -> bool {
        let spares = self.cx.grid().spares_of(self.shard()).len();
        let is_crowd = spares > MOST_STANDBYS_AT_ONCE;
        if self.calls.others.is_none() && !is_crowd {
            return true;
        }
        let turn = self.turn(call);
        // A plan prefers a witness in another zone, so such a one gets its chance.
        let zone = self.cx.config.place.zone;
        let shares_zone =
            call.place.zone == zone && self.peers.all_heard().any(|(_, it)| it.report.place.zone != zone);
        // Nobody tells a resting standby that a call is over.
        let is_repeated =
            !(self.callers() & self.peers.heard_within(&self.cx, self.cx.timing.slot)).is_empty();
        let turns = if is_crowd {
            let answered = (call.hears.witnesses() - self.member_set()).len().min(MOST_DOUBLINGS);
            (turn + u32::from(shares_zone) * spares as u32) << answered
        } else {
            turn + u32::from(shares_zone)
        };
        is_repeated
            && self.calls.others.is_none_or(|it| it.answering < most_calls(turn))
            && self.cx.since(called_at) >= self.cx.timing.suspect * turns
    }

    /// Once a slot: those of its contacts that get a frame. A standby that has yet to answer is called once in a round.
    pub(super) fn contacts_due(&mut self) -> ReplicaSet {
        let contacts = self.contacts();
        let resting = contacts.witnesses() - (self.peers.awake() | self.member_set());
        let is_due = self.calls.slots_calling.is_multiple_of(self.cx.timing.slots_in_a_round);
        let is_calling = !resting.is_empty() && !self.peers.is_resting;
        self.calls.slots_calling = if is_calling { self.calls.slots_calling.wrapping_add(1) } else { 0 };
        let contacts = if is_due { contacts } else { contacts - resting };
        contacts.filter(|it| self.paths.is_heartbeat_due(&self.cx, it, self.peers.pace_with(it)))
    }

    pub(super) fn member_set(&self) -> ReplicaSet {
        self.configuration.as_ref().map_or(ReplicaSet::EMPTY, Configuration::member_set)
    }
}
