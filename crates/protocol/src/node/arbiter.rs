//! Rule 21: watching the arbiter, catching it up when it may have forgotten something, and noticing when it has.

use types::planted::Bug;
use types::{ArbiterRequest, Configuration, Epoch, Point, ReplicaId, ReplicaSet};

use super::{Node, ShardState};
use crate::membership::arbiter_client::Doubting;
use crate::membership::failure_detector::all_heard;
use crate::membership::vouching::{Inquiry, Vouch};
use crate::recovery::join::Rebuild;
use crate::transport::datagram::{Report, Standing};
use crate::{Disagreement, Event, Fatal};

impl Node {
    /// A node that has yet to read its disk does not know what it has.
    pub(super) fn vouch(&self) -> Option<Vouch> {
        let doubting = self.arbiter_client.doubting()?;
        let remembers = self.arbiter_client.has_seen_configuration();
        let has_read_disk = !matches!(self.shard_state, ShardState::Recovering);
        let misses_standby =
            !self.cx.is_witness() && self.peers.awaits_a_standby(self.cx.me(), doubting.doubt);
        let has_slept = self.arbiter_client.has_slept_since_sure();
        has_read_disk.then_some(Vouch { doubt: doubting.doubt, remembers, misses_standby, has_slept })
    }

    /// Once a slot. An open epoch does not need the arbiter, but the arbiter can best be caught up while the epoch is open.
    pub(super) fn watch_arbiter(&mut self) {
        let timing = self.cx.timing;
        if let Some(request) = self.catch_up_request() {
            return self.arbiter_client.ask_now_and_then(&mut self.cx, request);
        }
        let is_doubted = self.arbiter_client.doubting().is_some()
            || self.peers.all_heard().any(|(_, heard)| heard.report.vouch.is_some());
        if is_doubted {
            self.arbiter_client.read(&mut self.cx, timing.arbiter_retry);
        } else if self.report.standing == Standing::Open && !self.cx.is_witness() {
            self.arbiter_client.read(&mut self.cx, timing.arbiter_watch);
        }
    }

    /// Who must be asked to vouch: those that the arbiter's configuration names while the node does not adopt it, and announced
    /// nodes of other shards, which stop standing by if they lose their disks.
    pub(super) fn named_in_doubt(&self) -> ReplicaSet {
        let Some(doubting) = self.arbiter_client.doubting() else { return ReplicaSet::EMPTY };
        let named = |it: &Configuration| it.roster(self.cx.grid().replicas) | it.member_set();
        let unadopted =
            doubting.stored.as_ref().filter(|it| self.configuration.is_none() || self.epoch() < it.epoch);
        let announced = self.newest_in(doubting).map(|it| it.announced).unwrap_or_default();
        let usual = self.cx.grid().home_nodes_and_spares(self.cx.shard()) | self.cx.replicas();
        let strangers = as_witnesses(announced - usual).filter(|_| !self.cx.is_witness());
        let has_lasted =
            self.cx.since(doubting.since) > self.cx.timing.hung && !Bug::DoubtAsksOnlyHolders.is_planted();
        let further = if has_lasted {
            self.asked_in_a_long_doubt(usual | announced, doubting)
        } else {
            ReplicaSet::EMPTY
        };
        unadopted.map_or(ReplicaSet::EMPTY, named) | (strangers - self.peers.alive()) | further
    }

    /// A replica that has missed two replacements has no contact with those that have the places now. And the newest configuration
    /// may be a witness's alone, which standbys would never speak to. So in the end all `processes` are asked, and all answer.
    fn asked_in_a_long_doubt(&self, processes: ReplicaSet, doubting: &Doubting) -> ReplicaSet {
        // A spare that has a place but has lost its disk runs only its witness.
        let placed = self.cx.replicas().filter(|_| Bug::WitnessAsksNoPlacedSpare.is_planted());
        let others = (processes - placed).filter(|it| !it.is_home() || self.may_ask_witness_of(it, doubting));
        // A standby that has missed a replacement does not speak to the new replica by itself.
        let spares = (others - self.cx.replicas())
            .filter(|it| !it.is_home() && !Bug::ReplicaAsksNoStandby.is_planted());
        let standbys = as_witnesses(if self.cx.is_witness() { others } else { spares });
        let beside_replicas = self.peers.all_heard().filter(|(_, it)| it.report.has_witness);
        let beside_replicas = as_witnesses(beside_replicas.map(|(replica, _)| replica).collect());
        let unheard = (processes | standbys | beside_replicas) - self.peers.alive();
        self.peers.awake() | unheard.filter(|_| !self.peers.is_resting)
    }

    /// A frame for a home node's witness would start one there. So it is sent only if the newest configuration gives that node
    /// no place, and its replica has had time to say that it runs without a witness.
    fn may_ask_witness_of(&self, home: ReplicaId, doubting: &Doubting) -> bool {
        !self.cx.replicas().contains(home)
            && self.peers.all_heard().all(|(_, it)| it.epoch <= self.epoch())
            && self.cx.since(doubting.since) > self.cx.timing.hung * 2
            && self.peers.heard(home).is_none_or(|it| it.report.has_witness)
            && !Bug::WitnessAsksNoReplacedNode.is_planted()
    }

    fn catch_up_request(&mut self) -> Option<ArbiterRequest> {
        if self.arbiter_client.lacks_own_configuration() {
            return self.configuration.clone().map(ArbiterRequest::Swap);
        }
        let (doubting, _) = self.arbiter_client.doubting().zip(self.report.vouch)?;
        let (newest, heard) =
            (self.newest_in(doubting)?, all_heard(&self.cx, self.epoch(), &self.peers, &self.report));
        // It is for the one that has the newest.
        if heard.values().any(|it| it.epoch > newest.epoch) {
            return None;
        }
        let walls = self.arbiter_client.latest_walls().map_or(&[][..], |(_, walls)| walls);
        let inquiry = Inquiry {
            newest,
            doubt: doubting.doubt,
            grid: self.cx.grid(),
            heard: &heard,
            arbiters: &walls.iter().map(|&(machine, _)| machine).collect::<Vec<_>>(),
            is_arbiter_empty: doubting.stored.is_none(),
        };
        let may_begin =
            self.cx.since(doubting.since) > self.cx.timing.hung * 2 && inquiry.have_first_spares_vouched();
        match inquiry.judge() {
            Err(silent) if !may_begin && !self.may_believe_disk(doubting, newest) => {
                let awaited = self.cx.names(silent);
                self.arbiter_client.tell_awaited(&mut self.cx, awaited);
                None
            }
            _ => Some(ArbiterRequest::CatchUp(doubting.doubt, newest.clone())),
        }
    }

    /// The newer of its own configuration and the arbiter's. That of a restored folder is only for the folder.
    fn newest_in<'a>(&'a self, doubting: &'a Doubting) -> Option<&'a Configuration> {
        let own = self.configuration.as_ref().filter(|it| it.epoch == Epoch(0) || !it.lineage.is_empty());
        doubting.stored.iter().chain(own).max_by_key(|it| it.epoch)
    }

    /// A test cluster in which one replica may answer alone has no other way to go on while a replica is away. It takes the
    /// risk only if nothing speaks against the arbiter's disk, and this replica has not slept while it may have been replaced.
    fn may_believe_disk(&self, doubting: &Doubting, newest: &Configuration) -> bool {
        // A real cluster's configuration has fewer copies than replicas too, until a replica that was added is admitted.
        let is_test_cluster = self.cx.config.settings.min_copies < self.wanted_replicas
            || Bug::GrowingClusterBelievesDisk.is_planted();
        is_test_cluster
            && newest.settings.min_copies < self.cx.grid().replicas
            && !self.cx.is_witness()
            && doubting.stored.as_ref() == Some(newest)
            && self.cx.since(doubting.since) >= self.cx.timing.settle
            && !self.arbiter_client.has_slept_since_sure()
    }

    /// Whether a peer in `epoch` has a configuration that this node's does not come from. Two members of one epoch that differ
    /// so may both have answered, so they stop (Rule 4).
    pub(super) fn is_of_another_history(&mut self, from: ReplicaId, epoch: Epoch, report: &Report) -> bool {
        let theirs = report.configuration.filter(|_| !Bug::CompareOnlyEpochs.is_planted());
        let differs = match (&self.configuration, theirs) {
            (Some(own), Some(_)) if epoch == own.epoch => theirs != self.fingerprint,
            (Some(own), Some(theirs)) => own.contradicts(epoch, theirs),
            _ => false,
        };
        if differs && epoch == self.epoch() && report.standing.is_member() && self.report.standing.is_member()
        {
            self.diverge(Disagreement::Configuration(self.cx.name(from)));
        }
        differs
    }

    /// Gives up a configuration that the shard has gone on without. A replica's log may then be the only record of some answers,
    /// so it stops. A witness sets its log aside, and a blank node has nothing to lose.
    pub(super) fn leave_history(&mut self, epoch: Epoch) {
        let why = Fatal::OtherHistory { epoch };
        match &self.shard_state {
            ShardState::Loaded(..) if !self.cx.is_witness() => return self.cx.stop(why),
            ShardState::Empty(rebuild) if rebuild.standing() != Standing::Empty => return self.cx.stop(why),
            ShardState::Loaded(..) => self.handle_fork(why),
            ShardState::Empty(_) => self.shard_state = ShardState::Empty(Rebuild::new(&self.cx, None)),
            ShardState::Recovering | ShardState::Leaving(_) => {}
        }
        self.cx.tell(Event::OtherHistory { epoch });
        (self.configuration, self.fingerprint, self.heard_committed) = (None, None, Point::default());
    }
}

fn as_witnesses(processes: ReplicaSet) -> ReplicaSet {
    processes.iter().map(ReplicaId::as_witness).collect()
}
