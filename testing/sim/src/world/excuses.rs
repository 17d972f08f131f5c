//! When a random run need not recover, and what it must show all the same.
//!
//! An excuse holds only for the shard that has met its cause. No shard waits for another, so every other one must still serve.

use std::time::Duration;

use types::{NodeSet, ShardId};

use super::{Purpose, World};
use crate::failure::{Halt, Step, demand};

impl World {
    /// Whether a run that has `waited` so long for a goal, of the `limit` that it has, may end without it.
    pub(super) fn may_end_early(&self, waited: Duration, limit: Duration) -> bool {
        let needs_operator =
            || !self.is_scripted && self.grid().shard_ids().any(|it| self.only_an_operator_can_end_doubt(it));
        (!self.without_good_disk.is_empty() && waited > self.parameters.slots(1_000))
            || (waited >= limit && needs_operator())
    }

    /// Ends all faults, and then the run, once every shard without an excuse has all its replicas and has decided a new request.
    pub(super) fn end_early(&mut self) -> Step {
        self.heal();
        self.set_traffic(false);
        let (start, earlier) = (self.now, self.checker.at_gateways.attempts().len());
        for shard in self.grid().shard_ids() {
            let proof = self.workload.proof(shard, self.gateways_time());
            self.submit(Duration::ZERO, proof, Purpose::Proof);
        }
        while let Some(shard) =
            self.grid().shard_ids().find(|&it| !self.has_excuse(it) && !self.has_recovered(it, earlier))
        {
            let is_in_time = self.now < start + self.longest_wait();
            demand!(is_in_time, Progress, "{shard:?} has no excuse, but does not serve\n{}", self.describe());
            self.run_for(self.parameters.slots(20))?;
        }
        Err(Halt::BeyondAssumption)
    }

    fn has_excuse(&self, shard: ShardId) -> bool {
        self.without_good_disk.contains(&shard) || self.only_an_operator_can_end_doubt(shard)
    }

    /// Whether all replicas of `shard` serve, and it has decided a request that is not among the `earlier` ones.
    fn has_recovered(&self, shard: ShardId, earlier: usize) -> bool {
        let (roles, later) = (self.roles(shard), &self.checker.at_gateways.attempts()[earlier..]);
        roles.is_whole()
            && (roles.holders - self.serving()).is_empty()
            && later.iter().any(|attempt| attempt.shard == shard && attempt.is_decided())
    }

    /// Whether an empty arbiter meets a replica without a configuration, and such replicas and spares on `min_copies` machines
    /// (Rule 21). Not all need have been harmed: one may have cleared its disk to copy a checkpoint, or never have reached the arbiter.
    fn only_an_operator_can_end_doubt(&self, shard: ShardId) -> bool {
        let is_blank = |it| {
            let members = self.hosts[it].process.iter().flat_map(|process| process.core.members());
            let mut parts = members.filter(|part| part.shard() == shard).peekable();
            parts.peek().is_some() && parts.all(|part| part.configuration().is_none())
        };
        let holders = self.roles(shard).holders;
        let blank = (holders | self.grid().spares_of(shard)).filter(is_blank);
        let machines: NodeSet = blank.iter().map(|it| self.parameters.spares.machine_of(it)).collect();
        !self.arbiter.memory.has_configuration(shard)
            && !(blank & holders).is_empty()
            && machines.len() >= self.parameters.settings.min_copies.into()
    }
}
