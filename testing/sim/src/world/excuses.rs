//! When a random run need not recover, and what it must show all the same.
//!
//! An excuse holds only for the shard that has met its cause. No shard waits for another, so every other one must still serve.

use std::time::Duration;

use types::ShardId;

use super::{Purpose, World};
use crate::failure::{Halt, Step, demand};

impl World {
    /// Whether a run that has `waited` so long for a goal may end without it.
    pub(super) fn may_end_early(&self, waited: Duration) -> bool {
        !self.without_good_disk.is_empty() && waited > self.parameters.slots(1_000)
    }

    /// Ends all faults, and then the run, once every shard without an excuse has all its replicas and has decided a new request.
    pub(super) fn end_early(&mut self) -> Step {
        self.heal();
        self.set_traffic(false);
        let (start, earlier) = (self.now, self.checker.at_gateways.attempts().len());
        for shard in self.shards().iter() {
            let proof = self.workload.proof(shard, self.gateways_time());
            self.submit(Duration::ZERO, proof, Purpose::Proof);
        }
        while let Some(shard) = self
            .shards()
            .iter()
            .find(|&it| !self.without_good_disk.contains(&it) && !self.has_recovered(it, earlier))
        {
            let is_in_time = self.now < start + self.longest_wait();
            demand!(is_in_time, Progress, "{shard:?} has no excuse, but does not serve\n{}", self.describe());
            self.run_for(self.parameters.slots(20))?;
        }
        Err(Halt::BeyondAssumption)
    }

    /// Whether all replicas of `shard` serve, and it has decided a request that is not among the `earlier` ones.
    fn has_recovered(&self, shard: ShardId, earlier: usize) -> bool {
        let (roles, later) = (self.roles(shard), &self.checker.at_gateways.attempts()[earlier..]);
        roles.is_whole()
            && (roles.holders - self.serving()).is_empty()
            && later.iter().any(|attempt| attempt.shard == shard && attempt.is_decided())
    }
}
