//! `clockwork recover`: the two steps that only a person may take, because each can give up a promise.

mod accept_loss;
mod rebuild_configuration;

use std::process::ExitCode;

use anyhow::ensure;
use types::ShardId;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Let shards go on without replicas that will not come back. Shows first what may be lost
    AcceptLoss(accept_loss::Args),
    /// For each shard whose configuration the arbiter has lost, give it the newest one that the nodes have seen
    RebuildConfiguration(rebuild_configuration::Args),
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::AcceptLoss(args) => accept_loss::run(args)?,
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
