//! `clockwork raise-memory`.
//!
//! Each shard's budgets are raised by a command in its log. The cluster file only notes them, so that a node which starts
//! later can tell whether its machine is large enough. It is written first, and the command can be run again.

use std::collections::BTreeMap;

use anyhow::ensure;
use config::{Cluster, Draft, Override, Size};
use serde_json::json;
use server::admin::{self, Room, Shards};
use types::{Budgets, NodeId, NodeSet, ShardSet};

use super::layout::{load_alone, write};
use super::output_mode::OutputMode;
use super::wait::Timeout;
use crate::cluster_file::{ClusterFile, names};
use crate::output::size;
use crate::survey::survey;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("budget").required(true).multiple(true))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Each node's memory for accounts, profiles and holds
    #[arg(long, value_name = "SIZE", group = "budget")]
    account_memory: Option<bytesize::ByteSize>,
    /// Each node's memory for the idempotency table
    #[arg(long, value_name = "SIZE", group = "budget")]
    id_memory: Option<bytesize::ByteSize>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(&args.cluster)?;
    let wanted = Budgets {
        account_memory: args.account_memory.map_or(before.budgets.account_memory, |size| size.0),
        id_memory: args.id_memory.map_or(before.budgets.id_memory, |size| size.0),
    };
    ensure!(wanted.raised_to(before.budgets) == wanted, "a budget cannot be lowered; nothing was changed");
    let draft = Draft::read(&args.cluster.path)?.with(&[
        Override::new("raised_account_memory", Size(wanted.account_memory)),
        Override::new("raised_id_memory", Size(wanted.id_memory)),
    ]);
    draft.check(&args.cluster.path)?;
    let replicas = expect_room(&before, wanted)?;
    let cluster = write(&draft, &args.cluster, args.output_mode)?;

    let mut done = ShardSet::EMPTY;
    args.timeout.until(|| {
        let raised = survey(replicas, |node| admin::raise_budgets(&cluster, node, wanted).ok());
        done = done | raised.into_iter().filter_map(|(_, shard)| shard).collect();
        // A shard that is split after this has passed its budgets on.
        let left = Shards::learn(&cluster)?.ids() - done;
        left.iter().next().map_or(Ok(()), |shard| {
            anyhow::bail!("shard {} has not decided it; run this again when that serves", shard.0)
        })
    })?;
    let Budgets { account_memory, id_memory } = wanted;
    args.output_mode.report(&json!({ "account_memory": account_memory, "id_memory": id_memory }));
    args.output_mode.say(format!(
        "Each node may now use {} for accounts and {} for the idempotency table. Copy the cluster file to every host.",
        size(account_memory),
        size(id_memory)
    ));
    Ok(())
}

/// The processes that have a replica, if each machine has the memory and the disk for all of its own.
fn expect_room(cluster: &Cluster, wanted: Budgets) -> anyhow::Result<NodeSet> {
    let grid = cluster.grid;
    let (mut by_host, mut silent) = (BTreeMap::<_, Vec<(NodeId, Room)>>::new(), NodeSet::EMPTY);
    for (process, room) in survey(grid.processes() - grid.router_ids(), |it| admin::room(cluster, it)) {
        match room {
            Ok(Some(room)) => {
                by_host.entry(cluster.node(process).frames.host()).or_default().push((process, room))
            }
            Ok(None) => {}
            Err(_) => silent = silent.with(process),
        }
    }
    for (host, replicas) in &by_host {
        let rooms: Vec<_> = replicas.iter().map(|&(_, room)| room).collect();
        if let Some(lack) = lack_of_room(&rooms, wanted) {
            anyhow::bail!("{host} {lack}; nothing was changed");
        }
    }
    if !silent.is_empty() {
        eprintln!("warning: {} did not answer, and may be on too small a machine", names(cluster, silent));
    }
    Ok(by_host.into_values().flatten().map(|(process, _)| process).collect::<NodeSet>() | silent)
}

/// What a machine lacks for replicas with these rooms. They are taken to share its memory and one disk.
fn lack_of_room(rooms: &[Room], wanted: Budgets) -> Option<String> {
    let on_disk = |it: Budgets| config::disk_for(Size(it.account_memory), Size(it.id_memory), Size(0)).0;
    let memory = wanted.most_bytes().saturating_mul(rooms.len() as u64);
    let disk = rooms.iter().map(|room| on_disk(wanted).saturating_sub(on_disk(room.taken))).sum();
    let needs = [
        ("memory", memory, rooms.iter().map(|room| room.memory).min()?),
        ("free disk", disk, rooms.iter().map(|room| room.free_disk).min()?),
    ];
    let (what, needed, present) = needs.into_iter().find(|&(_, needed, present)| needed > present)?;
    Some(format!("would need {} of {what}, and has {}", size(needed), size(present)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_on_one_machine_need_room_together_and_have_what_they_have_taken() {
        let budgets = |mib: u64| Budgets { account_memory: 0, id_memory: mib << 20 };
        let room = Room { memory: 125 << 20, free_disk: 50 << 20, taken: budgets(20) };
        assert_eq!(lack_of_room(&[room; 2], budgets(45)), None);
        assert!(lack_of_room(&[room; 2], budgets(46)).unwrap().contains("free disk"));
        assert!(lack_of_room(&[room; 2], budgets(51)).unwrap().contains("memory"));
    }
}
