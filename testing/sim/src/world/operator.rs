//! The steps for which a sound cluster waits for a person.

use protocol::change::{Change, Harm, Outlook, Voters, weigh};
use protocol::{Node, Stuck};
use types::{MemberId, NodeSet};

use super::World;

/// The operator looks at the cluster once in so many slots.
const OPERATOR_SLOTS: u32 = 400;

impl World {
    pub(super) fn operate(&mut self) {
        let Some(due) = self.operator_due.as_mut().filter(|due| **due <= self.now) else { return };
        *due = self.now + self.parameters.slots(OPERATOR_SLOTS);
        // A consent outlasts further faults, and could then cost more than folders.
        if self.nemesis.is_raging {
            return;
        }
        self.give_up_lost_folders();
    }

    /// The operator runs `recover accept-time` (Rule 5).
    pub fn confirm_time(&mut self) {
        self.checker.time.note_acceptance(self.now);
        for process in self.hosts.iter_mut().flat_map(|host| &mut host.process) {
            for member in process.core.members().map(Node::member).collect::<Vec<_>>() {
                process.core.member_mut(member).into_iter().for_each(Node::accept_time);
            }
        }
    }

    /// What the operator's commands make of the shards, before they drain those that are `leaving`.
    pub fn weigh_drain(&self, leaving: NodeSet) -> Result<(), Harm> {
        let (grid, spares) = (self.grid(), self.parameters.spares);
        let outlook = Outlook {
            grid,
            spans_sites: self.parameters.tuning.spans_sites(),
            places: grid.with_disks().iter().map(|it| (it, spares.place_of(grid, it))).collect(),
            spares_with_room: grid.spare_ids().filter(|it| spares.without_room != Some(it)),
            configurations: self.shards().iter().map(|it| self.configuration(it).clone()).collect(),
            standbys: grid
                .with_disks()
                .iter()
                .filter_map(|it| Some((it, self.status(it)?.standbys)))
                .collect(),
            unheard: (grid.router_ids().iter())
                .filter_map(|it| Some((it, &self.hosts[it].process.as_ref()?.core)))
                .filter(|(_, core)| core.is_serving())
                .map(|(it, core)| (it, core.forwarder().status().unheard_replicas))
                .collect(),
            voters: Voters::default(),
        };
        weigh(&outlook, Change::Drain(leaving))
    }

    /// The operator lets each shard go on that waits only for members which run, but have truly lost their folders (Rule 10).
    /// A good disk is left, so the checks excuse nothing for it.
    fn give_up_lost_folders(&mut self) {
        let stuck: Vec<_> = self.machines().iter().filter_map(|node| self.status(node)?.stuck).collect();
        for why in stuck {
            let Stuck::Missing { shard, missing } = why else { continue };
            let (members, member) =
                (self.configuration(shard).member_set(), |replica| MemberId { shard, replica });
            let are_lost = missing
                .replicas
                .iter()
                .all(|it| self.hosts[self.process_of(member(it))].wear.was_ever_harmed);
            // The command would name a member that has just stopped, and give that one up too.
            let all_run = (members | missing.replicas).iter().all(|it| self.member_mut(member(it)).is_some());
            let is_any_left = !(members - missing.replicas).is_empty();
            if are_lost && all_run && is_any_left && !self.without_good_disk.contains(&shard) {
                self.accept_loss(shard);
            }
        }
    }
}
