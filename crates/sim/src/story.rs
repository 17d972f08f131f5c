//! What happens in a run of each profile, from the first start to the last comparison.
//!
//! A service that always refuses is perfectly safe. So every story but those that must end in refusal ends by
//! demanding that the cluster recovers.

use std::time::Duration;

use layers::{ClockFaults, Faults};
use wire::{NodeId, NodeSet, Outcome};

use crate::failure::{Step, demand};
use crate::fault::Fault;
use crate::judge::Expect;
use crate::probe::Probe;
use crate::scenario::Profile;
use crate::world::{Death, Purpose, World};
use crate::{changes, races, stalls};

/// How many slots a change of epoch may take, once `crash_after` has shown that members are plainly gone.
const FAILOVER_SLOTS: u32 = 60;

/// Runs the scenario's story. The histories are left for the caller to check.
pub fn tell(world: &mut World) -> Step {
    match world.scenario.profile {
        Profile::Storm | Profile::Large => storm(world)?,
        Profile::Calm => calm(world)?,
        Profile::Failover => failover(world)?,
        Profile::AcceptLoss => accept_loss(world)?,
        Profile::Changes => changes::operate(world)?,
        Profile::Disaster => return disaster(world),
        Profile::Divergence => return divergence(world),
        Profile::StaleSibling => return races::stale_sibling(world),
        Profile::LaterCheckpoint => races::later_checkpoint(world)?,
        Profile::LongOutage => stalls::long_outage(world)?,
        Profile::Starvation => stalls::starvation(world)?,
    }
    recover(world)
}

fn storm(world: &mut World) -> Step {
    world.heal()?;
    if !world.dice.one_in(4) {
        demand_all_serve(world)?;
    }
    world.set_traffic(true);
    world.begin_storm();
    world.run_for(world.scenario.weather.length)
}

/// Starts the cluster, and lets it serve for a while with nothing wrong.
pub fn warm_up(world: &mut World) -> Step {
    world.heal()?;
    demand_all_serve(world)?;
    world.set_traffic(true);
    pass_some_time(world)
}

pub fn pass_some_time(world: &mut World) -> Step {
    let span = world.dice.span(world.scenario.slots(20), world.scenario.slots(300));
    world.run_for(span)
}

/// Skew close to the bound and bursts of K losses on every link, throughout. Whatever `crash_after` leaves
/// beyond those losses goes to jitter and to pauses.
fn calm(world: &mut World) -> Step {
    let (tuning, slot) = (world.scenario.tuning, world.scenario.slots(1));
    let spare = slot * (tuning.crash_after - tuning.loss_bound - 1);
    let bound = Duration::from_micros(tuning.skew_bound_micros.into());
    // Two clocks are then at most 0.8 of the bound apart. The rest is for the steering's own error.
    let (skew, jitter) = (bound * 7 / 20, (bound / 20).min(spare / 2));
    world.heal()?;
    for node in world.grid().nodes().iter() {
        let skew_micros = world.dice.pick(&[-1, 1]) * world.dice.about(skew).as_micros() as i64;
        let clock =
            ClockFaults { skew_micros, jitter_micros: jitter.as_micros() as u32, ..ClockFaults::default() };
        world.change_layers(node, |faults| faults.clock = clock);
    }
    demand_all_serve(world)?;
    pass_some_time(world)?;
    world.judge.expect = Expect::Calm;
    world.set_traffic(true);
    for node in world.grid().nodes().iter() {
        let (every, duplicates) = (world.dice.spread(1..=60) as u32, world.dice.pick(&[0.0, 10.0]));
        world.change_layers(node, |Faults { network, .. }| {
            (network.burst_length, network.burst_every_millis) = (tuning.loss_bound, every);
            network.duplicate_percent = duplicates;
        });
    }
    if world.dice.one_in(5) {
        world.strike_for_good(Fault::ArbiterDown, NodeId(0))?;
    }
    let end = world.now() + world.scenario.weather.length;
    while world.now() < end {
        let (node, pause) = (world.any_node(), world.dice.about(spare.saturating_sub(jitter * 2 + slot)));
        world.pause(node, pause);
        world.run_for(pause + world.scenario.slots(tuning.crash_after))?;
        pass_some_time(world)?;
    }
    world.judge.expect = Expect::Trouble;
    Ok(())
}

/// The promise of f failures: nothing is healed until the survivors have shown that they serve.
fn failover(world: &mut World) -> Step {
    warm_up(world)?;
    let grid = world.grid();
    for round in 0..grid.replicas - world.scenario.settings.min_copies {
        let first = world.any_node();
        let fault = world.dice.pick(&[
            Fault::Kill,
            Fault::PowerCut,
            Fault::Pause,
            Fault::Isolation,
            Fault::OneWay,
            Fault::Flapping,
            Fault::BlackHole,
            Fault::HungDisk,
        ]);
        let is_whole_replica = world.dice.one_in(3);
        let victims = if is_whole_replica { world.replica_of(first) } else { NodeSet::only(first) };
        victims.iter().try_for_each(|node| world.strike_for_good(fault, node))?;
        if round == 0 && matches!(fault, Fault::Kill | Fault::PowerCut | Fault::Pause) && world.dice.one_in(2)
        {
            let limit = world.scenario.slots(world.scenario.tuning.crash_after + FAILOVER_SLOTS);
            world.demand_within("the others go on", limit, |world| {
                world.serving() - victims == grid.nodes() - victims
                    && (world.record().member_set() & victims).is_empty()
            })?;
        }
        if world.dice.one_in(2) {
            pass_some_time(world)?;
        }
    }
    for _ in 0..2 {
        demand_every_shard_decides(world)?;
        pass_some_time(world)?;
    }
    Ok(())
}

/// Evicts `node`, and lets the others answer requests that it never sees.
pub fn leave_behind(world: &mut World, node: NodeId) -> Step {
    world.stop(node, Death::PowerCut);
    world.demand("it is evicted", |world| !world.record().member_set().contains(node))?;
    pass_some_time(world)
}

/// Whatever the cluster answers afterward must still be right, so it had better not answer.
fn disaster(world: &mut World) -> Step {
    warm_up(world)?;
    let (grid, node) = (world.grid(), world.any_node());
    let copies = grid.copies_of(grid.shard_of(node));
    copies.iter().for_each(|copy| world.photograph_disk(copy));
    pass_some_time(world)?;
    if copies.len() > 1 && world.dice.one_in(2) {
        leave_behind(world, node)?;
    }
    let last = world.member_copies(node);
    let darkened = if world.dice.one_in(2) { grid.nodes() } else { last };
    darkened.iter().for_each(|node| world.stop(node, Death::PowerCut));
    // A swap may be on its way.
    world.run_for(world.scenario.slots(4))?;
    world.member_copies(node).iter().for_each(|copy| {
        world.stop(copy, Death::PowerCut);
        world.ruin_disk(copy);
    });
    world.heal()?;
    world.run_for(world.scenario.slots(600))
}

/// Every answer is on every copy of the last epoch. So if one of those is left, nothing at all may be lost.
fn accept_loss(world: &mut World) -> Step {
    warm_up(world)?;
    let (grid, kept) = (world.grid(), world.any_node());
    let shard = grid.shard_of(kept);
    let is_stale = world.dice.one_in(2);
    if is_stale {
        leave_behind(world, kept)?;
    }
    let gone = match is_stale || world.scenario.settings.min_copies == 1 {
        true => grid.copies_of(shard).without(kept),
        false => world.dice.node(grid.copies_of(shard).without(kept)).into_iter().collect(),
    };
    grid.copies_of(shard).iter().for_each(|copy| world.stop(copy, Death::PowerCut));
    (grid.copies_of(shard) - gone).iter().try_for_each(|copy| world.start(copy))?;
    world.demand("it is stuck", |world| world.is_stuck(kept))?;
    pass_some_time(world)?;

    let epoch = world.record().epoch;
    if !world.record().member_set().contains(kept) {
        world.judge.check_histories()?;
        world.judge.expect = Expect::LostAnswers;
    }
    world.accept_loss(epoch, shard);
    world.demand("the epoch changes", |world| world.record().epoch > epoch)?;
    pass_some_time(world)
}

/// The broken copy says `ledger_full` where the others open an account. No gateway may ever be told so.
fn divergence(world: &mut World) -> Step {
    world.judge.expect = Expect::Divergence;
    let node = world.any_node();
    world.break_ledger(node);
    warm_up(world)?;
    let shard = world.grid().shard_of(node);
    for _ in 0..2 {
        let open = world.workload.open_in(shard, world.gateways_time());
        world.submit(Duration::ZERO, open, Purpose::Traffic);
    }
    world.run_for(world.scenario.slots(400))?;
    let answers = world.judge.at_nodes.attempts();
    let wrong = answers.iter().find(|attempt| attempt.outcome == Outcome::LEDGER_FULL);
    demand!(wrong.is_none(), History, "the broken copy's answer got out: {wrong:?}");
    demand!(world.tally.has_reached(Probe::Diverged), Alarms, "two copies disagree, and nobody says so");
    Ok(())
}

/// Heals everything, and demands a cluster that is as good as new.
fn recover(world: &mut World) -> Step {
    world.heal()?;
    demand_all_serve(world)?;
    world.set_traffic(false);
    world.demand("every request has its answer", |world| world.unfinished_errands() == 0)?;
    demand_every_shard_decides(world)?;
    demand_sound_disks(world)?;
    for read in world.workload.audit() {
        world.submit(Duration::ZERO, read, Purpose::Settlement);
    }
    world.demand("every account is read", |world| world.unfinished_errands() == 0)?;
    demand_every_lane_decides(world)?;
    world.demand("all copies have applied the same", |world| {
        let is_idle = world.serving() == world.grid().nodes() && !world.owes_answers();
        is_idle && agree(world, |it| (it.applied(), it.ahead()))
    })?;
    demand!(agree(world, ledger::Ledger::state_digest), Copies, "copies with the same log differ in state");
    world.audit_feed()
}

/// The scrub must find and repair whatever rot is left. Some runs then put that to the test.
fn demand_sound_disks(world: &mut World) -> Step {
    let mut doubtful = world.grid().nodes();
    world.demand("every disk is sound", |world| {
        doubtful = doubtful.filter(|node| !world.could_recover(node));
        doubtful.is_empty()
    })?;
    if world.dice.one_in(4) {
        world.grid().nodes().iter().for_each(|node| world.stop(node, Death::PowerCut));
        world.heal()?;
        demand_all_serve(world)?;
    }
    Ok(())
}

pub fn demand_all_serve(world: &mut World) -> Step {
    world.demand("all nodes serve", |world| world.serving() == world.grid().nodes())
}

pub fn demand_every_shard_decides(world: &mut World) -> Step {
    for shard in world.grid().shard_ids() {
        let proof = world.workload.proof(shard, world.gateways_time());
        world.submit(Duration::ZERO, proof, Purpose::Proof);
    }
    world.demand("every shard decides a new request", |world| world.unfinished(Purpose::Proof) == 0)
}

/// Gateways keep to the nodes that they like, so each node is also asked directly.
fn demand_every_lane_decides(world: &mut World) -> Step {
    let (mut unproven, mut seen) = (world.grid().nodes(), world.judge.at_nodes.attempts().len());
    world.demand("every node decides a request", |world| {
        if !world.owes_answers() {
            let attempts = world.judge.at_nodes.attempts();
            let decided = attempts[seen..].iter().filter(|attempt| attempt.is_decided());
            (unproven, seen) = (unproven - decided.filter_map(|it| it.node).collect(), attempts.len());
            unproven.iter().for_each(|node| world.examine(node));
        }
        unproven.is_empty()
    })
}

/// Whether all copies of each shard have a ledger, and show the same of it.
fn agree<T: PartialEq>(world: &World, show: impl Fn(&ledger::Ledger) -> T) -> bool {
    world.grid().shard_ids().all(|shard| {
        let copies = world.grid().copies_of(shard).iter();
        let shown: Vec<_> = copies.map(|copy| world.node(copy)?.ledger().map(&show)).collect();
        shown.iter().all(|copy| copy.is_some() && *copy == shown[0])
    })
}
