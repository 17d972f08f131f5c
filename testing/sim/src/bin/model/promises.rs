//! What must hold in every state, and what must happen in some, lest the search prove nothing.

use stateright::Property;
use types::{Configuration, Epoch, ReplicaSet};

use crate::model::Protocol;
use crate::steps::{NodeStep, Step};
use crate::tree::{Entry, Log};
use crate::world::{Arbiter, Node, Reader, Role, World};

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
        Property::always("nodes never have two configurations of one epoch", |_, world: &World| {
            world.nodes.iter().all(|node| world.records.contains(&node.memory.configuration))
        }),
        Property::always("nodes that lost no disk can always agree on another epoch", has_a_way_on),
        Property::always("a reader of the feed misses no entry", reader_misses_nothing),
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
                let has_stayed = |node| new.members.get(&node).is_some_and(|&life| old.names(node, life));
                replicas.len() == usize::from(protocol.bounds.replicas)
                    && replicas.filter(has_stayed).is_empty()
            })
        }),
        Property::sometimes("rebuild", |_, world: &World| {
            world
                .nodes
                .iter()
                .any(|it| it.role == Role::Open && it.born_in > Epoch(0) && it.disk.log != Log::EMPTY)
        }),
        Property::sometimes("trim", |_, world| trimmed(world).any(|entry| !entry.is_answered())),
        Property::sometimes("reused slot", |_, world: &World| {
            answered(world).any(|(_, new)| {
                world.tree.iter().any(|(_, old)| old.slot == new.slot && old.epoch < new.epoch)
            })
        }),
        Property::sometimes("reader", |_, world: &World| {
            world.reader.is_some_and(|reader| answered(world).any(|(_, entry)| entry.epoch > reader.epoch))
        }),
        Property::sometimes("forgotten cut", |_, world| {
            trimmed(world).any(|it| it.is_answered() && !it.is_given_up)
        }),
        Property::sometimes("accepted loss", |_, world: &World| {
            let is_lost = |(_, entry): (_, &Entry)| entry.is_given_up && entry.is_answered();
            let is_later = |entry: &Entry| world.consent.is_some_and(|consent| entry.epoch > consent.epoch);
            world.tree.iter().any(is_lost) && answered(world).any(|(_, entry)| is_later(entry))
        }),
        Property::sometimes("forgotten configuration", |_, world: &World| {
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

/// Rule 15: whatever is decided up to the slot that a reader has passed, then or later, is what the reader has.
fn reader_misses_nothing(_: &Protocol, world: &World) -> bool {
    let Some(Reader { log: read, through, .. }) = world.reader else { return true };
    let mut decided =
        world.tree.iter().filter(|(_, it)| (it.was_applied || it.is_answered()) && !it.is_given_up);
    decided.all(|(log, entry)| {
        if entry.slot <= through {
            world.tree.begins_with(read, log)
        } else {
            world.tree.begins_with(log, read)
        }
    })
}

/// All that was ever applied or answered lies in one log.
fn replicas_agree(_: &Protocol, world: &World) -> bool {
    let decided = world.tree.iter().filter(|(_, it)| (it.was_applied || it.is_answered()) && !it.is_given_up);
    decided.clone().all(|(log, _)| {
        let mut older = decided.clone().filter(|(other, _)| *other < log);
        older.all(|(other, _)| world.tree.begins_with(log, other))
    })
}

fn answers_last(_: &Protocol, world: &World) -> bool {
    answered(world).all(|(log, entry)| {
        let later = world.records.iter().filter(|configuration| configuration.epoch > entry.epoch);
        let cuts = later.map(|configuration| Log::at(configuration.last_cut()));
        let members = world.nodes.iter().filter(|node| {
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
    let (configuration, nodes) = (world.configuration(), protocol.bounds.replicas());
    let has_stopped = |node: &Node| node.memory.configuration == configuration && node.role != Role::Open;
    let words = nodes.iter().filter_map(|node| protocol.word_of(world, node));
    world.bad_disks > 0
        || !world.forked.is_empty()
        || !world.nodes.iter().all(has_stopped)
        || !protocol.proposals(configuration, words.collect(), None).is_empty()
}

/// Whether a command is answered behind an earlier one, by replicas that pass a test of their configuration and the last.
fn serves_on(world: &World, test: impl Fn(ReplicaSet, &Configuration, &Configuration) -> bool) -> bool {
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

/// One step of a failing run, for people.
pub fn describe(step: Step) -> String {
    let describe = |configuration: &Configuration| {
        let members = configuration.members.iter().map(|(node, life)| format!("r{}#{}", node.0, life.0));
        let (members, cut) = (members.collect::<Vec<_>>().join(" "), Log::at(configuration.last_cut()));
        format!("epoch {} of {members} after {cut:?}", configuration.epoch)
    };
    match step {
        Step::Swap(configuration) => format!("the arbiter stores {}", describe(&configuration)),
        Step::By(node, NodeStep::Learn(configuration)) => {
            format!("r{} learns of {}", node.0, describe(&configuration))
        }
        Step::Operator(step) => format!("{step:?}"),
        Step::By(node, node_step) => format!("r{} {node_step:?}", node.0),
    }
}
