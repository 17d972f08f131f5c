//! How a scenario ends.
//!
//! A service that always refuses is perfectly safe. So every scenario but those that must end in refusal ends by
//! demanding that the cluster recovers.

use std::time::Duration;

use types::{NodeSet, Position, ReplicaId};

use super::steps::{demand_all_serve, demand_every_shard_decides};
use crate::checker::{Attempt, Expect};
use crate::failure::{Step, demand};
use crate::workload::TRANSFER_ACCOUNTS;
use crate::world::{Death, Purpose, World};

/// Heals everything, and demands a cluster that is as good as new.
pub fn recover(world: &mut World) -> Step {
    world.heal();
    demand_all_serve(world)?;
    world.set_traffic(false);
    world.demand("every request has its answer", |world| world.unfinished_errands() == 0)?;
    demand_every_shard_decides(world)?;
    world.demand("no replica keeps a backlog", |world| !world.has_backlog())?;
    demand_sound_disks(world)?;
    demand_transfers_end(world)?;
    for read in world.workload.audit() {
        world.submit(Duration::ZERO, read, Purpose::Settlement);
    }
    world.demand("every account is read", |world| world.unfinished_errands() == 0)?;
    demand_every_sequencer_decides(world)?;
    world.demand("all replicas have applied the same", |world| {
        let is_idle = world.serving() == world.holders() && !world.owes_answers();
        is_idle && agree(world, |it| (it.applied(), it.speculative()))
    })?;
    demand!(
        agree(world, ledger::Ledger::state_digest),
        Replicas,
        "replicas with the same log differ in state"
    );
    world.audit_feed()
}

/// No client has to come back for that. The accounts then have what they were opened with. If answers were given up, more transfers
/// must keep whatever sum that has left.
fn demand_transfers_end(world: &mut World) -> Step {
    if !world.parameters.traffic.has_transfers {
        return Ok(());
    }
    let mut left_by_loss = 0;
    if matches!(world.checker.expect, Expect::LostAnswersIn(_)) {
        left_by_loss = settle_transfers(world)?;
        world.set_traffic(true);
        world.run_for(world.parameters.slots(300))?;
        world.set_traffic(false);
        world.demand("every request has its answer", |world| world.unfinished_errands() == 0)?;
    }
    let made = settle_transfers(world)? - left_by_loss;
    demand!(made == 0, Conservation, "transfers have made {made}");
    Ok(())
}

/// Returns how much more the accounts have in the end than they were opened with.
fn settle_transfers(world: &mut World) -> Step<i64> {
    let mut sum = None;
    world.demand("every debt is settled, and every receipt forgotten", |world| {
        let ledger_of = |shard| {
            world
                .roles(shard)
                .holders
                .iter()
                .find_map(|it| world.node(it).filter(|it| it.is_serving())?.ledger())
        };
        let ledgers: Option<Vec<_>> = world.shards().iter().map(ledger_of).collect();
        let is_settled =
            |it: &&ledger::Ledger| it.stats().transfers == Default::default() && it.speculative() == 0;
        sum = ledgers
            .filter(|all| {
                all.iter().all(is_settled) && agree(world, ledger::Ledger::applied) && !world.owes_answers()
            })
            .map(|all| {
                let accounts = all
                    .into_iter()
                    .flat_map(ledger::Ledger::list_accounts)
                    .filter(|it| TRANSFER_ACCOUNTS.contains(&it.0.0));
                accounts
                    .map(|(_, balance, ..)| balance - world.parameters.traffic.opening_balance)
                    .sum::<i64>()
            });
        sum.is_some()
    })?;
    Ok(sum.expect("that was demanded"))
}

/// The scrub must find and repair whatever corruption is left. Some runs then put that to the test.
fn demand_sound_disks(world: &mut World) -> Step {
    let mut doubtful = world.holders();
    world.demand("every disk is sound", |world| {
        doubtful = (doubtful & world.holders()).filter(|node| !world.could_recover(node));
        doubtful.is_empty()
    })?;
    if world.rng.one_in(4) {
        world.grid().processes().iter().for_each(|node| world.stop(node, Death::PowerCut));
        world.heal();
        demand_all_serve(world)?;
    }
    Ok(())
}

/// Gateways keep to the routers that they like, and routers to the replicas, so each process is also asked directly.
fn demand_every_sequencer_decides(world: &mut World) -> Step {
    let grid = world.grid();
    let (mut proven, mut seen) = (NodeSet::EMPTY, world.checker.at_nodes.attempts().len());
    let proven_by = |attempt: &Attempt| {
        let sequencer =
            grid.node(ReplicaId((attempt.position.place >> Position::INDEX_BITS) as u8), attempt.shard);
        attempt.node.filter(|&process| attempt.is_decided() && (process.is_router() || process == sequencer))
    };
    world.demand("every node and router decides a request", |world| {
        if world.owes_answers() {
            return false;
        }
        let attempts = world.checker.at_nodes.attempts();
        (proven, seen) = (proven | attempts[seen..].iter().filter_map(proven_by).collect(), attempts.len());
        // A node that was asked to drain may still leave, and be replaced.
        let unproven = (world.holders() | grid.router_ids()) - proven;
        unproven.iter().for_each(|node| world.examine(node));
        unproven.is_empty()
    })
}

/// Whether all replicas of each shard have a ledger, and show the same of it.
fn agree<T: PartialEq>(world: &World, show: impl Fn(&ledger::Ledger) -> T) -> bool {
    world.shards().iter().all(|shard| {
        let replicas = world.roles(shard).holders.iter();
        // The last answers leave before their record, which a ledger may be in the middle of.
        let ledger_of = |replica| world.node(replica)?.ledger().filter(|it| !it.is_within_entry());
        let shown: Vec<_> = replicas.map(|replica| ledger_of(replica).map(&show)).collect();
        shown.iter().all(|replica| replica.is_some() && *replica == shown[0])
    })
}
