//! `clockwork recover`: the two steps that only a person may take, because each can give up a promise.

mod accept_loss;
mod rebuild_record;

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Let a shard go on without copies that will not come back. Shows first what may be lost
    AcceptLoss(accept_loss::Args),
    /// Give an arbiter that has lost its record the newest one that the nodes have seen
    RebuildRecord(rebuild_record::Args),
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::AcceptLoss(args) => accept_loss::run(args)?,
        Command::RebuildRecord(args) => rebuild_record::run(args)?,
    }
    Ok(ExitCode::SUCCESS)
}
