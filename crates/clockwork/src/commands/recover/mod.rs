//! `clockwork recover`: the two steps that only a person may take, because each can give up a promise.

mod accept_loss;
mod rebuild_configuration;

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Let a shard go on without replicas that will not come back. Shows first what may be lost
    AcceptLoss(accept_loss::Args),
    /// Give an arbiter that has lost its configuration the newest one that the nodes have seen
    RebuildConfiguration(rebuild_configuration::Args),
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::AcceptLoss(args) => accept_loss::run(args)?,
        Command::RebuildConfiguration(args) => rebuild_configuration::run(args)?,
    }
    Ok(ExitCode::SUCCESS)
}
