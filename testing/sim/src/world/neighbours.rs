//! Nodes that share a process. They start and end together, and pass each other parcels and verdicts.
//!
//! Each has a core thread of its own, so one can stand still while the others run.

use router::{Parcel, Takers, Verdict};
use types::{NodeId, NodeSet, ShardId};

use super::World;
use super::host::{Input, Pid};
use crate::failure::{Step, demand};
use crate::probe::Probe;

impl World {
    /// The node and its neighbours, in the order of their numbers.
    pub fn with_neighbours(&self, node: NodeId) -> NodeSet {
        self.parameters.spares.in_process_of(node)
    }

    fn neighbour(&self, of: Pid, number: usize) -> Pid {
        let node = self.with_neighbours(of.node).iter().nth(number).expect("the process has such a node");
        self.pid_of(node).expect("neighbours end together")
    }

    /// Sends a parcel from an I/O thread of `from` on its way to the core that takes it.
    pub(super) fn send_parcel(&mut self, from: Pid, parcel: Parcel, commands: Vec<u8>) {
        let (handoff, router) = (self.parameters.request_path.handoff, &mut self.running(from).router);
        let gateways = router.note_sent(parcel);
        let (number, parcel) = router.takers.address(parcel);
        let to = self.neighbour(from, number);
        self.running(to).router.note_coming(parcel, gateways);
        if to == from {
            let at = self.now + handoff;
            return self.running(to).inbox.add(at, Input::Parcel(parcel, commands));
        }
        self.tally.reach(Probe::WentToNeighbour);
        if !self.node(to.node).is_some_and(protocol::Node::is_serving) {
            self.tally.reach(Probe::NeighbourNoLongerServed);
        }
        self.deliver(to, handoff, Input::Parcel(parcel, commands));
    }

    /// Gives a verdict of the core of `from`, on requests of this `cost`, to the router that admitted those.
    pub(super) fn send_verdict(&mut self, from: Pid, verdict: Verdict, results: &[u8], cost: u64) {
        let (number, verdict) = Takers::return_address(verdict);
        let to = self.neighbour(from, number);
        self.running(to).router.take_verdict(verdict, results, cost);
        if to != from {
            self.wake(to, self.now);
        }
    }

    /// One panic or kill may take only one member of a shard.
    pub(super) fn check_members_are_apart(&self, shard: ShardId) -> Step {
        let members = self.roles(shard).members();
        let shared = members.iter().map(|it| self.with_neighbours(it) & members).find(|it| it.len() > 1);
        demand!(shared.is_none(), Membership, "{shared:?} share a process, and are members of {shard:?}");
        Ok(())
    }
}
