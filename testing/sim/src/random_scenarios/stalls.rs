//! Processes that stand still for far longer, or far more often, than in a storm.

use std::time::Duration;

use protocol::State;
use types::{Epoch, NodeSet, Outcome, ShardId};

use super::steps::{demand_every_shard_decides, leave_behind, warm_up};
use crate::failure::{Step, demand};
use crate::world::{Death, Purpose, World};

/// Longer than an ID may be ahead of ledger time, so a slot that is an outage behind refuses every new request.
const OUTAGE: Duration = Duration::from_secs(70);

/// How far a change of epoch has come when the outage begins.
#[derive(Clone, Copy)]
enum Stage {
    Unnoticed,
    Sealed,
    /// The arbiter has the next configuration, and its reply may still be on its way.
    Stored,
    Begun,
}

impl Stage {
    /// A reply that waits out the outage brings the oldest time, so that stage is drawn most often.
    const CHOICES: [Self; 6] =
        [Self::Unnoticed, Self::Sealed, Self::Stored, Self::Stored, Self::Stored, Self::Begun];

    fn is_reached(self, world: &World, survivors: NodeSet, ending: Epoch) -> bool {
        let is_sealed = |node| world.status(node).is_some_and(|status| status.state == State::Sealed);
        let is_stored = world.configuration(ShardId(0)).epoch > ending;
        match self {
            Self::Unnoticed => true,
            Self::Sealed => is_stored || survivors.iter().any(is_sealed),
            Self::Stored => is_stored,
            Self::Begun => is_stored && !world.serving().is_empty(),
        }
    }
}

/// Whenever the survivors stop, and whatever waits in their sockets meanwhile, no new request may then be decided at
/// the time before the outage (Rule 5).
pub fn long_outage(world: &mut World) -> Step {
    warm_up(world)?;
    let (first, mut survivors) = (world.any_node(), world.grid().nodes());
    if world.rng.one_in(2) {
        leave_behind(world, first)?;
        survivors = survivors.without(first);
    }
    world.set_traffic(false);
    world.demand("every request has its answer", |world| world.unfinished_errands() == 0)?;

    let epoch = world.configuration(ShardId(0)).epoch;
    if world.rng.one_in(3) {
        survivors.iter().for_each(|node| world.stop(node, Death::PowerCut));
        survivors.iter().for_each(|node| world.start(node));
    } else {
        let victim = world.rng.node(survivors).expect("two or three are left");
        world.stop(victim, Death::PowerCut);
        survivors = survivors.without(victim);
    }
    let stage = world.rng.pick(&Stage::CHOICES);
    while !stage.is_reached(world, survivors, epoch) {
        world.run_for(world.parameters.slots(1) / 64)?;
    }

    let is_suspended = world.rng.one_in(3);
    // An outage that no voter's host has seen is a leap of all wall clocks, which must be denied.
    let stops_every_voter =
        world.parameters.voters.iter().all(|it| it.is_some_and(|host| survivors.contains(host)));
    for node in survivors.iter() {
        match (is_suspended, stops_every_voter) {
            (false, _) => world.pause(node, OUTAGE),
            (true, false) => world.suspend(node, OUTAGE),
            (true, true) => world.put_to_sleep(node, OUTAGE),
        }
    }
    world.run_for(OUTAGE - world.parameters.slots(20))?;
    let seen = world.checker.at_nodes.attempts().len();
    for _ in 0..300 {
        let request = world.workload.proof(ShardId(0), world.gateways_time());
        world.submit(Duration::ZERO, request, Purpose::Traffic);
        world.run_for(world.parameters.slots(1))?;
    }
    demand_every_shard_decides(world)?;
    let wrong = world.checker.at_nodes.attempts()[seen..].iter().find(|it| it.outcome == Outcome::INVALID);
    demand!(wrong.is_none(), LedgerTime, "a new ID was refused as too far in the future: {wrong:?}");
    Ok(())
}

/// A starved node's frames are few and late, and its clock cannot follow. None of that is its peer's fault.
pub fn starvation(world: &mut World) -> Step {
    warm_up(world)?;
    let starved = world.any_node();
    let healthy = world.grid().nodes().without(starved).iter().next().expect("the grid has two nodes");
    world.starve(starved, Some(Duration::from_millis(400)));
    for _ in 0..100 {
        world.run_for(Duration::from_millis(150))?;
        let unhealthy = world.status(healthy).and_then(|status| status.unhealthy);
        demand!(unhealthy.is_none(), Membership, "the healthy node took the blame: {unhealthy:?}");
    }
    world.starve(starved, None);
    Ok(())
}
