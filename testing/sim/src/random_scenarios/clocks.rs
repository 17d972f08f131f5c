//! Clocks go wrong (Rule 5).

use std::time::Duration;

use types::fault_injection::ClockFaults;
use types::{NodeId, NodeSet};

use super::steps::{demand_all_serve, demand_every_shard_decides, leave_behind, warm_up};
use crate::failure::{Step, demand};
use crate::fault::Fault;
use crate::world::{Death, World};

const EIGHT_DAYS_MILLIS: u64 = 8 * 86_400_000;
const MOST_LEAD: Duration = Duration::from_millis(250);
/// With one clock behind, the majority may need a voter that the last call did not wait for.
const MOST_LAG: Duration = Duration::from_secs(2);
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
        demand!(lead < MOST_LEAD, LedgerTime, "ledger time is {lead:?} ahead");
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
        let (lead, lag) = (world.checker.time.lead(), world.checker.time.greatest_lag());
        demand!(
            lead < MOST_LEAD && lag < MOST_LAG,
            LedgerTime,
            "ledger time is {lead:?} ahead, and was {lag:?} behind"
        );
        return Ok(());
    }
    demand!(world.serving().is_empty(), LedgerTime, "a node says that it serves, on one clock's word");
    Ok(())
}

/// Wall clocks step and leap, on some machines or on all, between outages and restarts. The steps last about as long as the ledger
/// waits, so that some are believed. None may stop a shard, and ledger time must be right again within its bound.
pub fn leaps(world: &mut World) -> Step {
    warm_up(world)?;
    demand_every_shard_decides(world)?;
    world.set_traffic(false);
    let machines = world.grid().with_disks();
    let mut outages = Duration::ZERO;
    for _ in 0..world.rng.pick(&[2, 4, 6]) {
        let seconds = world.rng.pick(&[0, 0, 1, 3, 8, 20, -1, -3, -8, -20, 3_600, 8 * 86_400, -3_600]);
        let (step, one) = (seconds * 1_000_000_000, NodeSet::only(world.any_node()));
        // No nodes stand for the voters.
        for &nodes in world.rng.pick(&[
            &[one][..],
            &[machines],
            &[NodeSet::EMPTY],
            &[machines, NodeSet::EMPTY],
            &[machines, NodeSet::EMPTY],
        ]) {
            world.step_wall_clocks(nodes, step);
        }
        match world.rng.pick(&[None, None, Some(one), Some(machines)]) {
            Some(stopped) => {
                let outage = world.rng.pick(&[0, 1, 7]) * Duration::from_secs(1);
                stopped.iter().for_each(|node| world.stop(node, Death::PowerCut));
                world.run_for(outage)?;
                stopped.iter().for_each(|node| world.start(node));
                demand_all_serve(world)?;
                outages += outage;
            }
            None => {
                let began = world.now();
                world.through_connected_gateways(demand_every_shard_decides)?;
                let waited = world.now() - began;
                demand!(
                    waited < world.parameters.slots(200),
                    Progress,
                    "a request waited {waited:?} for a wall clock"
                );
            }
        }
        for _ in 0..world.rng.pick(&[1, 2, 6]) {
            demand_every_shard_decides(world)?;
            world.run_for(Duration::from_secs(1))?;
        }
    }
    [machines, NodeSet::EMPTY].into_iter().for_each(|nodes| world.step_wall_clocks(nodes, 0));
    let set_right_at = world.now();
    loop {
        demand_every_shard_decides(world)?;
        let error = world.checker.time.latest_error();
        if error < MOST_LEAD {
            return Ok(());
        }
        // It runs on for half of a lead, and then stands still for all of it. An idle shard looks at the clocks every 4 s. The lead
        // may have come just now, as the clocks' corrections are heard one by one.
        let (lead, lag) =
            (world.checker.time.greatest_lead(), world.checker.time.greatest_lag().max(outages));
        let deadline = set_right_at + (lead * 3 / 2).max(lag / 2) + Duration::from_secs(5);
        demand!(world.now() < deadline, LedgerTime, "ledger time is still {error:?} off");
        world.run_for(Duration::from_secs(1))?;
    }
}
