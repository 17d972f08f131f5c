//! Changing a cluster while it serves: `drain`, `restart`, `wait`, `move` and `replica`.

mod drain;
mod feed;
mod layout;
mod output_mode;
mod restart;
mod wait;

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Have nodes hand over and exit. Refuses if a shard would be short of replicas
    Drain(drain::Args),
    /// Restart nodes in place, one at a time, each once the cluster is whole again
    Restart(restart::Args),
    /// Wait until every node serves, and has fetched the older feed
    Wait(wait::Args),
    /// Drain a node, and give it another host in the cluster file
    Move(layout::MoveArgs),
    /// Add a replica set (a node of every shard), or remove the last one
    #[command(subcommand)]
    Replica(layout::ReplicaCommand),
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Drain(args) => drain::run(args)?,
        Command::Restart(args) => restart::run(args)?,
        Command::Wait(args) => wait::run(args)?,
        Command::Move(args) => layout::move_node(args)?,
        Command::Replica(command) => layout::change_replicas(command)?,
    }
    Ok(ExitCode::SUCCESS)
}
