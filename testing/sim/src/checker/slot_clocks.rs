//! What the members' slot clocks really showed, and when (Rule 14).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use types::{Grid, NodeId, ShardId, UnixTime};

use crate::clock::lead;
use crate::failure::{Step, demand};
use crate::parameters::Parameters;

pub struct SlotClocks {
    grid: Grid,
    pub skew_bound: Duration,
    /// For each shard, every reading that a member has acted on, with the true time.
    readings: Vec<Vec<(Duration, UnixTime)>>,
    /// How far each serving member's clock was last ahead of the true time, if they must all stay within the bound.
    leads: Option<BTreeMap<NodeId, i64>>,
}

impl SlotClocks {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            grid: parameters.grid,
            skew_bound: Duration::from_micros(parameters.tuning.skew_bound_micros.into()),
            readings: vec![Vec::new(); parameters.grid.shards.into()],
            leads: None,
        }
    }

    /// Begins or ends demanding that the clocks of any two members of different shards are within the skew bound.
    pub fn demand_agreement(&mut self, is_demanded: bool) {
        self.leads = is_demanded.then(BTreeMap::new);
    }

    /// Takes what the slot clock of a member shows `now`.
    pub fn note(&mut self, now: Duration, node: NodeId, reading: UnixTime) -> Step {
        let grid = self.grid;
        if grid.shards == 1 {
            return Ok(());
        }
        self.readings[grid.shard_of(node).index()].push((now, reading));
        let Some(leads) = &mut self.leads else { return Ok(()) };
        let own = lead(reading, now);
        leads.insert(node, own);
        for (&other, theirs) in
            leads.iter().filter(|(other, _)| grid.shard_of(**other) != grid.shard_of(node))
        {
            let (skew, bound) = (Duration::from_nanos(own.abs_diff(*theirs)), self.skew_bound);
            demand!(
                skew <= bound,
                Skew,
                "{} and {} are {skew:?} apart, beyond {bound:?}",
                grid.name(node),
                grid.name(other)
            );
        }
        Ok(())
    }

    /// The clock of a process that has ended or left its shard matters no more.
    pub fn forget(&mut self, node: NodeId) {
        self.leads.iter_mut().for_each(|leads| _ = leads.remove(&node));
    }

    /// Every reading of the members of `shard` during a span of true time.
    pub fn during(&self, shard: ShardId, span: RangeInclusive<Duration>) -> impl Iterator<Item = UnixTime> {
        let readings = &self.readings[shard.index()];
        let rest = &readings[readings.partition_point(|(at, _)| at < span.start())..];
        rest.iter().take_while(move |(at, _)| at <= span.end()).map(|&(_, reading)| reading)
    }
}
