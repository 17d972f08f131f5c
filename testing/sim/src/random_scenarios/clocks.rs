//! One machine's clock source goes wrong, and stays wrong.

use std::time::Duration;

use types::fault_injection::ClockFaults;
use types::{NodeId, NodeSet};

use super::steps::{demand_all_serve, demand_every_shard_decides, leave_behind, warm_up};
use crate::failure::{Step, demand};
use crate::fault::Fault;
use crate::world::World;

const EIGHT_DAYS_MILLIS: u64 = 8 * 86_400_000;
const MOST_ERROR: Duration = Duration::from_millis(250);
const HOUR_NANOS: i64 = 3_600_000_000_000;

/// Whom the node with the bad clock has around it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Company {
    /// Every replica, in an epoch that is seconds old.
    Settled,
    /// Every replica, just after one has rejoined.
    Rejoined,
    /// Nobody but the arbiter.
    Alone,
}

/// Ledger time stays with the other clocks, and the cluster serves on with the bad one unrepaired.
pub fn bad_clock(world: &mut World) -> Step {
    warm_up(world)?;
    let company = world.rng.pick(&[Company::Settled, Company::Rejoined, Company::Alone]);
    let (victim, none) = (world.any_node(), ClockFaults::default());
    let others = world.grid().nodes().without(victim);
    match company {
        Company::Settled => world.run_for(Duration::from_secs(2))?,
        _ => others.iter().try_for_each(|node| leave_behind(world, node))?,
    }
    if company == Company::Rejoined {
        world.heal();
        demand_all_serve(world)?;
    }

    let clock = world.rng.pick(&[
        ClockFaults { monotonic_jump_millis: EIGHT_DAYS_MILLIS, ..none },
        ClockFaults { monotonic_jump_millis: 8_000, ..none },
        // So short that the ledger would count it as time.
        ClockFaults { monotonic_jump_millis: 4_000, ..none },
        // The most that chrony slews by default.
        ClockFaults { monotonic_drift_ppm: 83_333, ..none },
        ClockFaults { monotonic_drift_ppm: -83_333, ..none },
    ]);
    let wall_follows = world.rng.one_in(2);
    world.change_layers(victim, |faults| faults.clock = ClockFaults { wall_follows, ..clock });
    world.run_for(Duration::from_secs(2))?;
    for _ in 0..10 {
        let began = world.now();
        demand_every_shard_decides(world)?;
        let (waited, lead) = (world.now() - began, world.checker.time.lead());
        demand!(waited < Duration::from_secs(1), Progress, "a request waited {waited:?} for the bad clock");
        demand!(lead < MOST_ERROR, LedgerTime, "ledger time is {lead:?} ahead");
        world.run_for(Duration::from_secs(1))?;
    }
    Ok(())
}

/// A lone survivor serves only while it hears a second clock. One that is set back stops nothing, and moves no time.
pub fn second_clock(world: &mut World) -> Step {
    warm_up(world)?;
    let survivor = world.any_node();
    world.grid().nodes().without(survivor).iter().try_for_each(|node| leave_behind(world, node))?;
    world.run_for(Duration::from_secs(7))?;
    demand_every_shard_decides(world)?;
    let set_back = world.rng.pick(&[None, Some(NodeSet::EMPTY), Some(NodeSet::only(survivor))]);
    match set_back {
        Some(nodes_or_arbiter) => world.step_wall_clocks(nodes_or_arbiter, -HOUR_NANOS),
        None => world.strike_for_good(Fault::ArbiterDown, NodeId(0))?,
    }
    world.run_for(Duration::from_secs(7))?;
    if set_back.is_some() {
        demand_every_shard_decides(world)?;
        let error = world.checker.time.latest_error();
        demand!(error < MOST_ERROR, LedgerTime, "ledger time is {error:?} off");
        return Ok(());
    }
    demand!(world.serving().is_empty(), LedgerTime, "a node says that it serves, on one clock's word");
    Ok(())
}
