//! `clockwork routers`. Routers store nothing, and a gateway trusts any that the cluster's authority has certified. So
//! adding or removing one changes only the cluster file and that router's own certificate.

use anyhow::ensure;
use config::Draft;
use types::Grid;

use super::drain::drain;
use super::layout::{
    Change, NewSite, add_processes, expect_writable_certificates, load_alone, revoke, write,
};
use super::output_mode::OutputMode;
use super::wait::Timeout;
use crate::cluster_file::ClusterFile;
use crate::hosts::{FIRST_PORT, free_addresses_on};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Put more routers in the cluster file, and issue their certificates
    Add(AddArgs),
    /// Drain the routers with the highest numbers, take them out of the cluster file, and revoke their certificates
    Remove(RemoveArgs),
}

#[derive(Debug, clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    cluster: ClusterFile,
    /// A host for each new router. A host may repeat
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    #[command(flatten)]
    site: NewSite,
    /// The first port on each host, unless the cluster file uses it. A router takes five
    #[arg(long, default_value_t = FIRST_PORT)]
    port: u16,
    #[command(flatten)]
    output_mode: OutputMode,
}

#[derive(Debug, clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    cluster: ClusterFile,
    /// How many to remove
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    count: u16,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(command: &Command) -> anyhow::Result<()> {
    match command {
        Command::Add(args) => add(args),
        Command::Remove(args) => remove(args),
    }
}

fn add(AddArgs { cluster: file, hosts, site, port, output_mode }: &AddArgs) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(file)?;
    let Grid { replicas, shards, routers, .. } = before.grid;
    let routers = config::grid(replicas, shards, usize::from(routers) + hosts.len(), 0)?.routers;
    let grid = Grid { routers, ..before.grid };
    let added = grid.router_ids() - before.grid.router_ids();
    let mut draft = site.place(added.iter().map(|it| grid.name(it)), Draft::read(&file.path)?)?;
    for (router, addresses) in added.iter().zip(free_addresses_on(&before, hosts, *port)?) {
        draft = draft.with_node(&grid.name(router), &addresses);
    }
    add_processes(&draft, added, file, *output_mode)
}

fn remove(RemoveArgs { cluster: file, count, timeout, output_mode }: &RemoveArgs) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(file)?;
    let routers = before.grid.routers;
    ensure!(*count < routers, "the cluster has {routers} routers, and gateways need one to stay");
    let grid = Grid { routers: routers - count, ..before.grid };
    let removed = before.grid.router_ids() - grid.router_ids();
    let without =
        |draft| removed.iter().fold(draft, |draft: Draft, router| draft.without_node(&grid.name(router)));
    let draft = || Draft::read(&file.path).map(without);
    draft()?.check(&file.path)?;
    expect_writable_certificates(&before, None)?;
    drain(&before, removed, *timeout, *output_mode)?;
    let revoked = revoke(&before, removed, *output_mode)?;
    let after = write(&draft()?, file, *output_mode)?;
    Change { drained: removed, revoked, ..Change::default() }.tell(&after, file, *output_mode);
    Ok(())
}
