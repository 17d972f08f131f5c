//! `clockwork recover`: the steps that only a person may take, because each can give up a promise.

mod accept_loss;
mod accept_time;
mod give_up;
mod rebuild_configuration;

use std::process::ExitCode;

use anyhow::ensure;
use config::Cluster;
use protocol::recover::{Testimonies, holders};
use server::admin::{self, AdminError};
use types::{NodeId, ReplicaSet, ShardId};

use crate::survey::survey;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Let shards go on without replicas that will not come back. Shows first what may be lost
    AcceptLoss(accept_loss::Args),
    /// Let ledger time catch up with the wall clocks now, and not only after half the gap. Shows first how far
    AcceptTime(accept_time::Args),
    /// Stop counting on a disk that is gone for good, before another copy exists. Shows first what is risked
    GiveUp(give_up::Args),
    /// Give the voters the newest configurations that the nodes have, after a quorum of voters is gone for good
    RebuildConfiguration(rebuild_configuration::Args),
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::AcceptLoss(args) => accept_loss::run(args)?,
        Command::AcceptTime(args) => accept_time::run(args)?,
        Command::GiveUp(args) => give_up::run(args)?,
        Command::RebuildConfiguration(args) => rebuild_configuration::run(args)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// A shard that cannot be recovered holds up no other. The error has a line for each such shard.
fn each_shard(
    shards: &[ShardId],
    mut recover: impl FnMut(ShardId) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let errors: Vec<_> =
        shards.iter().filter_map(|&shard| recover(shard).err()).map(|error| format!("{error:#}")).collect();
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}

/// Asks every process that may ever have served `shard`. Returns what its members say, and why the others do not answer.
fn gather_testimonies(cluster: &Cluster, shard: ShardId) -> (Testimonies, Vec<(NodeId, AdminError)>) {
    let (mut testimonies, mut silent) = (Testimonies::new(), Vec::new());
    let candidates = cluster.grid.search_order(shard).into_iter().collect();
    for (process, answer) in survey(candidates, |process| admin::testify(cluster, process, shard)) {
        match answer {
            Ok(own) => testimonies.extend(own),
            Err(error) => silent.push((process, error)),
        }
    }
    (testimonies, silent)
}

/// Those whose word counts: the replicas, members and retired of the newest configuration that anybody has.
fn involved(cluster: &Cluster, shard: ShardId, testimonies: &Testimonies) -> ReplicaSet {
    let newest = testimonies.values().filter_map(|it| it.configuration.as_ref()).max_by_key(|it| it.epoch);
    newest.map_or(cluster.grid.homes(shard), |it| holders(it, cluster.grid.replicas))
}
