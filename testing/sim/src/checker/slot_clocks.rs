//! What the members' slot clocks really showed, and when (Rule 14).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use types::{Grid, NodeId, ShardId, UnixTime};

use crate::clock::lead;
use crate::failure::{Step, demand};
use crate::parameters::Parameters;

/// How long shards may take to hear each other's clocks again, from when a fault was last seen. An idle shard is asked
/// every 100 ms, and the world looks for faults every 80 ms at the most.
const TIME_TO_HEAR: Duration = Duration::from_millis(250);
/// The slowest that steering then closes a gap is by one part in this many, when a shard gives way in a tie.
const SLOWEST_STEERING: u32 = 8;

pub struct SlotClocks {
    grid: Grid,
    pub skew_bound: Duration,
    /// For each shard, every reading that a member has acted on, with the true time.
    readings: Vec<Vec<(Duration, UnixTime)>>,
    /// Each serving member's shard, and how far its clock was last ahead of the true time, if they must all stay within the bound.
    leads: Option<BTreeMap<NodeId, (ShardId, i64)>>,
    /// When faults that can part the clocks were in force. These spans of true time are in order and do not overlap.
    faults: Vec<RangeInclusive<Duration>>,
}

impl SlotClocks {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            grid: parameters.grid,
            skew_bound: Duration::from_micros(parameters.tuning.skew_bound_micros.into()),
            readings: vec![Vec::new(); parameters.most_shards()],
            leads: None,
            faults: Vec::new(),
        }
    }

    /// Begins or ends demanding that the clocks of any two members of different shards are within the skew bound.
    pub fn demand_agreement(&mut self, is_demanded: bool) {
        self.leads = is_demanded.then(BTreeMap::new);
    }

    /// Takes what the slot clock of a member shows `now`.
    pub fn note(&mut self, now: Duration, node: NodeId, shard: ShardId, reading: UnixTime) -> Step {
        let grid = self.grid;
        if self.readings.len() == 1 {
            return Ok(());
        }
        self.readings[shard.index()].push((now, reading));
        let Some(leads) = &mut self.leads else { return Ok(()) };
        let own = lead(reading, now);
        leads.insert(node, (shard, own));
        for (&other, (_, theirs)) in leads.iter().filter(|(_, (its, _))| *its != shard) {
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

    /// A fault that can part the clocks is in force `now`, and for `span` at least.
    pub fn note_fault(&mut self, now: Duration, span: Duration) {
        let overlapped = self.faults.pop_if(|last| *last.end() >= now).unwrap_or(now..=now);
        self.faults.push(*overlapped.start()..=(now + span).max(*overlapped.end()));
    }

    /// The true time by which steering must have made up for every fault that began by `at`, if any did.
    pub fn steered_back_by(&self, at: Duration) -> Option<Duration> {
        let ended = *self.faults[..self.faults.partition_point(|fault| *fault.start() <= at)].last()?.end();
        let heard = ended + TIME_TO_HEAR;
        let readings =
            (0..self.readings.len() as u16).flat_map(|shard| self.readings_in(ShardId(shard), ended..=heard));
        let leads = readings.map(|&(at, reading)| lead(reading, at));
        let gap = leads.clone().max().zip(leads.min()).map_or(0, |(most, least)| most.abs_diff(least));
        Some(heard + Duration::from_nanos(gap) * SLOWEST_STEERING)
    }

    /// Every reading of the members of `shard` during a span of true time.
    pub fn during(&self, shard: ShardId, span: RangeInclusive<Duration>) -> impl Iterator<Item = UnixTime> {
        self.readings_in(shard, span).iter().map(|&(_, reading)| reading)
    }

    fn readings_in(&self, shard: ShardId, span: RangeInclusive<Duration>) -> &[(Duration, UnixTime)] {
        let readings = &self.readings[shard.index()];
        let rest = &readings[readings.partition_point(|(at, _)| at < span.start())..];
        &rest[..rest.partition_point(|(at, _)| at <= span.end())]
    }
}
