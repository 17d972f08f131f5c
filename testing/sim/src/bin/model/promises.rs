//! What must hold in every state, and what must happen in some, lest the search prove nothing.

use stateright::{Checker, Expectation, Property};
use types::{Configuration, Epoch, NodeSet};

use crate::model::Protocol;
use crate::steps::{NodeStep, Step};
use crate::tree::{Entry, Log};
use crate::world::{Arbiter, Node, Role, World};

pub fn all() -> Vec<Property<Protocol>> {
    vec![
        Property::always("no two replicas apply different entries", replicas_agree),
        Property::always("every later member's log has each answered command", answers_last),
        Property::always("a command sent after an answer has a later position", |_, world: &World| {
            answered(world).all(|(_, entry)| !entry.is_out_of_order)
        }),
        Property::always("a ledger is at a beginning of its replica's log", |_, world: &World| {
            world.nodes.iter().all(|node| world.tree.begins_with(node.memory.log, node.ledger))
        }),
        Property::always(
            "a node stops as forked only if it has what the operator gave up",
            forks_are_accepted,
        ),
        Property::always("nodes never have two records of one epoch", |_, world: &World| {
            world.nodes.iter().all(|node| world.records.contains(&node.memory.configuration))
        }),
        Property::always("nodes that lost no disk can always agree on another epoch", has_a_way_on),
        Property::sometimes("failover", |_, world| {
            serves_on(world, |replicas, old, _| {
                !(old.member_set() - replicas).is_empty() && replicas.len() == 1
            })
        }),
        Property::sometimes("rejoin", |_, world| {
            serves_on(world, |replicas, old, _| !(replicas - old.member_set()).is_empty())
        }),
        Property::sometimes("cold start", |protocol: &Protocol, world| {
            serves_on(world, |replicas, old, new| {
                let grid = protocol.bounds.grid;
                let has_stayed = |node| new.members.get(&node).is_some_and(|&life| old.names(node, life));
                replicas.len() == usize::from(grid.replicas) && replicas.filter(has_stayed).is_empty()
            })
        }),
        Property::sometimes("rebuild", |_, world: &World| {
            world
                .nodes
                .iter()
                .any(|it| it.role == Role::Open && it.born_in > Epoch(0) && it.disk.log != Log::EMPTY)
        }),
        Property::sometimes("trim", |_, world| trimmed(world).any(|entry| !entry.is_answered())),
        Property::sometimes("forgotten cut", |_, world| {
            trimmed(world).any(|it| it.is_answered() && !it.is_given_up)
        }),
        Property::sometimes("accepted loss", |_, world: &World| {
            let is_lost = |(_, entry): (_, &Entry)| entry.is_given_up && entry.is_answered();
            let is_later = |entry: &Entry| world.consent.is_some_and(|consent| entry.epoch > consent.epoch);
            world.tree.iter().any(is_lost) && answered(world).any(|(_, entry)| is_later(entry))
        }),
        Property::sometimes("forgotten record", |_, world: &World| {
            let Arbiter::Rebuilt(forgotten) = &world.arbiter else { return false };
            forgotten
                .first()
                .is_some_and(|first| answered(world).any(|(_, entry)| entry.epoch >= first.epoch))
        }),
    ]
}

fn answered(world: &World) -> impl Iterator<Item = (Log, &Entry)> {
    world.tree.iter().filter(|(_, entry)| entry.is_answered() && !entry.is_given_up)
}

/// All that was ever applied or answered for a shard lies in one log.
fn replicas_agree(_: &Protocol, world: &World) -> bool {
    let decided = world.tree.iter().filter(|(_, it)| (it.was_applied || it.is_answered()) && !it.is_given_up);
    decided.clone().all(|(log, entry)| {
        let mut older = decided.clone().filter(|(other, it)| *other < log && it.shard == entry.shard);
        older.all(|(other, _)| world.tree.begins_with(log, other))
    })
}

fn answers_last(protocol: &Protocol, world: &World) -> bool {
    answered(world).all(|(log, entry)| {
        let later = world.records.iter().filter(|configuration| configuration.epoch > entry.epoch);
        let cuts = later.map(|configuration| Log::at(configuration.last_cut(entry.shard)));
        let replicas =
            protocol.bounds.grid.replicas_of(entry.shard).iter().map(|node| &world.nodes[node.index()]);
        let members = replicas.filter(|node| {
            matches!(node.role, Role::Open | Role::Sealed) && node.memory.configuration.epoch >= entry.epoch
        });
        let logs = members.flat_map(|node| [node.memory.log, node.disk.log]);
        cuts.chain(logs).all(|later| world.tree.begins_with(later, log))
    })
}

fn forks_are_accepted(_: &Protocol, world: &World) -> bool {
    world.forked.iter().all(|node| {
        let log = world.tree.beginnings(world.nodes[node.index()].memory.log);
        log.filter_map(|log| world.tree.last_of(log)).any(|entry| entry.is_given_up)
    })
}

/// A protocol that refused to go on would keep every other promise.
fn has_a_way_on(protocol: &Protocol, world: &World) -> bool {
    let (configuration, nodes) = (world.configuration(), protocol.bounds.grid.nodes());
    let has_stopped = |node: &Node| node.memory.configuration == configuration && node.role != Role::Open;
    let words = nodes.iter().filter_map(|node| protocol.word_of(world, node));
    world.bad_disks > 0
        || !world.forked.is_empty()
        || !world.nodes.iter().all(has_stopped)
        || !protocol.proposals(configuration, words.collect(), None).is_empty()
}

/// Whether a command is answered behind an earlier one, by replicas that pass a test of their record and the last.
fn serves_on(world: &World, test: impl Fn(NodeSet, &Configuration, &Configuration) -> bool) -> bool {
    answered(world).filter(|(_, entry)| entry.follows != Log::EMPTY).any(|(_, entry)| {
        world
            .records
            .windows(2)
            .any(|pair| pair[1].epoch == entry.epoch && test(entry.replicas, &pair[0], &pair[1]))
    })
}

/// Entries that a node has dropped, and still has on its disk.
fn trimmed(world: &World) -> impl Iterator<Item = &Entry> {
    world
        .nodes
        .iter()
        .filter(|node| node.disk.log != node.memory.log)
        .filter_map(|it| world.tree.last_of(it.disk.log))
}

/// The names of the things that happened in some state.
pub fn witnessed(checker: &impl Checker<Protocol>) -> Vec<&'static str> {
    let (found, hoped) = (checker.discoveries(), all().into_iter());
    let hoped = hoped.filter(|it| it.expectation == Expectation::Sometimes).map(|it| it.name);
    hoped.filter(|name| found.contains_key(name)).collect()
}

/// A promise that was broken, and the steps that led there.
pub fn broken(checker: &impl Checker<Protocol>) -> Option<(&'static str, String)> {
    let mut found = checker.discoveries();
    let mut promises = all().into_iter().filter(|it| it.expectation == Expectation::Always);
    let (name, path) = promises.find_map(|promise| found.remove_entry(promise.name))?;
    let grid = checker.model().bounds.grid;
    let describe = |configuration: &Configuration| {
        let cuts: Vec<_> = grid.shard_ids().map(|shard| Log::at(configuration.last_cut(shard))).collect();
        let members =
            configuration.members.iter().map(|(&node, life)| format!("{}#{}", grid.name(node), life.0));
        format!("epoch {} of {} after {cuts:?}", configuration.epoch, members.collect::<Vec<_>>().join(" "))
    };
    let lines = path.into_actions().into_iter().map(|step| match step {
        Step::Swap(configuration) => format!("  the arbiter stores {}\n", describe(&configuration)),
        Step::By(node, NodeStep::Learn(configuration)) => {
            format!("  {} learns of {}\n", grid.name(node), describe(&configuration))
        }
        Step::Operator(step) => format!("  {step:?}\n"),
        Step::By(node, node_step) => format!("  {} {node_step:?}\n", grid.name(node)),
    });
    Some((name, lines.collect()))
}
