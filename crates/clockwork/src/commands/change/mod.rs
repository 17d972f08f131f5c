//! Changing a cluster while it serves: `drain`, `restart`, `upgrade`, `wait`, `move`, `replica`, `routers`, `spares`, `shard`,
//! `voter` and `raise-memory`.

mod drain;
mod feed;
mod harm;
mod last_router;
mod layout;
mod memory;
mod output_mode;
mod restart;
mod routers;
mod spares;
mod split;
mod successor;
mod upgrade;
mod voters;
mod wait;

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Have nodes or routers hand over and exit. Refuses if the cluster cannot spare them
    Drain(drain::Args),
    /// Restart voters, nodes and routers in place and in turn, each once the cluster is whole again
    Restart(restart::Args),
    /// Check that every process runs this release, and make that final
    Upgrade(upgrade::Args),
    /// Wait until every node, router and voter serves, and the older feed has been fetched
    Wait(wait::Args),
    /// Have a spare take over from a node, drain it, and give it another host in the cluster file. Also for a router
    Move(layout::MoveArgs),
    /// Add a replica set (a node of every shard), or remove the last one
    #[command(subcommand)]
    Replica(layout::ReplicaCommand),
    /// Add routers that run on their own, or remove the last ones
    #[command(subcommand)]
    Routers(routers::Command),
    /// Add spares
    #[command(subcommand)]
    Spares(spares::Command),
    /// Split a shard, or all of them, while they serve
    #[command(subcommand)]
    Shard(split::Command),
    /// Add, replace or remove a voter
    #[command(subcommand)]
    Voter(voters::Command),
    /// Give every shard more memory, up to four times what it was created with
    RaiseMemory(memory::Args),
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Drain(args) => drain::run(args)?,
        Command::Restart(args) => restart::run(args)?,
        Command::Upgrade(args) => upgrade::run(args)?,
        Command::Wait(args) => wait::run(args)?,
        Command::Move(args) => layout::move_node(args)?,
        Command::Replica(command) => layout::change_replicas(command)?,
        Command::Routers(command) => routers::run(command)?,
        Command::Spares(command) => spares::run(command)?,
        Command::Shard(command) => split::run(command)?,
        Command::Voter(command) => voters::run(command)?,
        Command::RaiseMemory(args) => memory::run(args)?,
    }
    Ok(ExitCode::SUCCESS)
}
