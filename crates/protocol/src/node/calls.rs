//! Calling the standbys, and answering such calls, where spares stand by for many shards.
//!
//! A standby that answers a call follows the shard's log, and exchanges frames with every other that does. In a small cluster all
//! that are [called](crate::membership::call_list) answer at once, and the quickest is named. But if a zone of a large one is lost, every spare is called by all its shards together,
//! and would be too busy to help any. So there the standbys answer in turn, and a spare answers only a few calls at a time.

use types::planted::Bug;
use types::{Configuration, Moment, ReplicaId, ReplicaSet, Version};

use super::Node;
use crate::membership::call_list::CallList;
use crate::membership::failure_detector::Evidence;
use crate::membership::plan::in_turn;
use crate::transport::datagram::{Report, Standing};
use crate::witness_pace::pace_for;

/// A spare answers this many calls at once if it is first in turn for them. One with no more shards than this answers every call.
const MOST_CALLS_IN_TURN: usize = 8;
/// It answers one that another should have answered only while it has fewer than this.
const MOST_CALLS_OUT_OF_TURN: usize = 3;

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
    pub list: CallList,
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
        let before = in_turn(shard, standbys).take_while(|&it| it != self.cx.me()).count() as u32;
        before / u32::from(call.min_copies.max(2) - 1)
    }

    fn has_turn(&self, call: &Report, called_at: Moment) -> bool {
        let Some(others) = self.calls.others else { return true };
        let turn = self.turn(call);
        // A plan prefers a witness in another zone, so such a one gets its chance.
        let zone = self.cx.config.place.zone;
        let shares_zone =
            call.place.zone == zone && self.peers.all_heard().any(|(_, it)| it.report.place.zone != zone);
        // Nobody tells a resting standby that a call is over.
        let is_repeated =
            !(self.callers() & self.peers.heard_within(&self.cx, self.cx.timing.slot)).is_empty();
        is_repeated
            && others.answering < most_calls(turn)
            && self.cx.since(called_at) >= self.cx.timing.suspect * (turn + u32::from(shares_zone))
    }

    /// Chooses the standbys that it calls, if its report says that it needs any.
    pub(super) fn review_call_list(&mut self) {
        let Some(configuration) = &self.configuration else { return };
        let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
        self.calls.list.review(&self.cx, evidence, |it| self.reconfiguration.is_unwelcome(&self.cx, it));
    }

    /// Its report as `node` gets it. A standby that is not called must go on resting.
    pub(super) fn report_for(&self, node: ReplicaId) -> Report {
        let needs_copies = self.report.needs_copies && !self.calls.list.left_off().contains(node);
        Report { needs_copies, ..self.report }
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
