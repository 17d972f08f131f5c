//! What random faults do to the arbiter's voters.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use register::VoterId;
use types::NodeId;

use super::nemesis::Move;
use super::{Party, VoterDisk, World};
use crate::fault::Fault;

impl World {
    pub(super) fn any_voter(&mut self) -> VoterId {
        self.parameters.voter_ids().choose(&mut self.rng).expect("a cluster has a voter")
    }

    /// The voters on the machine of `process`.
    pub fn voters_beside(&self, process: NodeId) -> Vec<VoterId> {
        let machine = |it| self.parameters.spares.machine_of(it);
        let hosts = self.parameters.voter_ids().zip(&self.parameters.voters);
        hosts.filter(|(_, host)| host.map(machine) == Some(machine(process))).map(|(id, _)| id).collect()
    }

    /// Strikes one voter, for `span`. A disk that may not be harmed just now stays intact.
    pub(super) fn strike_voter(&mut self, fault: Fault, id: VoterId, span: Duration) {
        match fault {
            Fault::VoterPause => self.pause_voter(id),
            Fault::VoterCut => {
                let odds = self.rng.pick(&[1, 1, 2]);
                let others: Vec<_> = self.parties().filter(|_| self.rng.one_in(odds)).collect();
                others.into_iter().for_each(|other| self.cut_voter(id, other));
            }
            Fault::VoterRollback if self.may_harm_voter(id) => self.replace_voters_disk(id, VoterDisk::Old),
            Fault::VoterWipe if self.may_harm_voter(id) => self.replace_voters_disk(id, VoterDisk::Empty),
            _ => self.stop_voter(id),
        }
        self.plan(span, Move::MendVoter(id));
    }

    /// A fault of a node's machine takes the voters there along.
    pub(super) fn strike_voters_beside(&mut self, fault: Fault, node: NodeId, span: Duration) {
        let fault = match fault {
            Fault::PowerCut | Fault::Blackout => Fault::VoterCrash,
            Fault::Isolation => Fault::VoterCut,
            Fault::Pause => Fault::VoterPause,
            Fault::Rollback => Fault::VoterRollback,
            Fault::Wipe => Fault::VoterWipe,
            _ => return,
        };
        self.voters_beside(node).into_iter().for_each(|id| self.strike_voter(fault, id, span));
    }

    /// Up to f voters fail in any way, and stay so until the world is healed. Those that lose their disks may run again at once.
    pub fn fail_some_voters(&mut self) {
        const LASTING: Duration = Duration::from_secs(3_600);
        let count = self.rng.random_range(0..=self.parameters.voter_faults());
        for id in self.parameters.voter_ids().choose_multiple(&mut self.rng, count.into()) {
            let (fault, span) =
                (self.rng.pick(&Fault::OF_ONE_VOTER), self.rng.pick(&[Duration::ZERO, LASTING]));
            self.tally.strike(fault);
            self.strike_voter(fault, id, span);
        }
    }

    /// Up to f voters get disks that are slow by any amount, until the world is healed.
    pub fn slow_some_voters(&mut self) {
        let count = self.rng.random_range(0..=self.parameters.voter_faults());
        for id in self.parameters.voter_ids().choose_multiple(&mut self.rng, count.into()) {
            self.voter(id).sync_delay = self.rng.span(Duration::from_millis(1), Duration::from_secs(2));
        }
    }

    /// Has the voter reach nobody, whatever becomes of the other cuts.
    pub fn unplug_voter(&mut self, id: VoterId) {
        self.voter(id).is_unplugged = true;
    }

    /// Starts the voter, ends its pause, and plugs it in.
    pub fn revive_voter(&mut self, id: VoterId) {
        self.start_voter(id);
        self.resume_voter(id);
        self.voter(id).is_unplugged = false;
    }

    /// The same, and repairs its links and its disk.
    pub fn mend_voter(&mut self, id: VoterId) {
        self.revive_voter(id);
        self.voter(id).sync_delay = Duration::ZERO;
        self.repair_voters_links(Party::Voter(id));
    }
}
