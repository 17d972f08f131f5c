//! `clockwork spares`. A new spare changes only the cluster file, and gets a certificate of its own.

use anyhow::ensure;
use config::{Draft, Override};
use types::{Grid, NodeId};

use super::layout::{NewSite, add_processes, load_alone};
use super::output_mode::OutputMode;
use crate::cluster_file::ClusterFile;
use crate::hosts::{FIRST_PORT, free_addresses_on};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Put more spares in the cluster file, and issue their certificates
    Add(AddArgs),
}

#[derive(Debug, clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    cluster: ClusterFile,
    /// A host for each new spare. A host may repeat
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    #[command(flatten)]
    site: NewSite,
    /// The first port on each host, unless the cluster file uses it. A spare takes five
    #[arg(long, default_value_t = FIRST_PORT)]
    port: u16,
    /// They only stand in as witnesses, so small machines will do
    #[arg(long)]
    witness_only: bool,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(Command::Add(args): &Command) -> anyhow::Result<()> {
    let AddArgs { cluster: file, hosts, site, port, witness_only, output_mode } = args;
    let (_lock, before) = load_alone(file)?;
    let spares = usize::from(before.grid.spares) + hosts.len();
    ensure!(
        spares <= Grid::MAX_SPARES,
        "nothing was changed, as a cluster can have only {} spares",
        Grid::MAX_SPARES
    );
    let grid = Grid { spares: spares as u16, ..before.grid };
    let added = grid.spare_ids() - before.grid.spare_ids();
    let model = grid.name(before.grid.spare_ids().iter().next().unwrap_or(NodeId(0)));
    let mut draft = Draft::read(&file.path)?;
    for (spare, addresses) in added.iter().zip(free_addresses_on(&before, hosts, *port)?) {
        let name = grid.name(spare);
        // On loopback each process stands for a machine of its own.
        let neighbour =
            before.processes().find(|it| it.frames.host() == addresses[0].host() && !it.frames.is_loopback());
        let role =
            witness_only.then(|| Override::new(&format!("{}.witness_only", config::table_of(&name)), true));
        draft = draft.with_node(&name, &addresses).with_folder_like(&name, &model);
        draft = draft.with_place_like(&name, neighbour.map(|it| &*it.name)).with(role.as_slice());
    }
    add_processes(&site.place(added.iter().map(|it| grid.name(it)), draft)?, added, file, *output_mode)
}
