//! `clockwork fault`.

use std::process::ExitCode;

use anyhow::ensure;
use config::Cluster;
use server::admin;
use storage::DiskFault;
use types::fault_injection::{ClockFaults, Faults, NetworkFaults};
use types::{NodeId, NodeSet};

use crate::cluster_file::{ClusterFile, select, select_processes};
use crate::output::say;
use crate::survey::survey;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "NODES is a list such as `r0s0,router2`; `r1` is a whole replica set, `s1` a whole shard, \
                        `routers` every router on its own, and `all` everything. A process forgets its faults when it restarts."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(subcommand)]
    fault: Fault,
}

#[derive(Debug, clap::Subcommand)]
enum Fault {
    /// Replace the errors of the nodes' clocks
    #[command(allow_negative_numbers = true)]
    Clock {
        nodes: String,
        #[command(flatten)]
        errors: ClockErrors,
    },
    /// Replace what happens to the datagrams that the nodes send. Partitions stay
    Network {
        nodes: String,
        #[command(flatten)]
        quality: Quality,
    },
    /// Delay all of the nodes' traffic for a while, once
    Pause {
        nodes: String,
        /// For how long
        #[arg(long)]
        millis: u32,
    },
    /// Cut the links between two sides, on top of earlier cuts. A side may include `arbiter`
    Partition {
        #[arg(value_name = "NODES")]
        first: String,
        #[arg(value_name = "OTHER_NODES")]
        second: String,
        /// Lose only what the first side sends to the second
        #[arg(long)]
        one_way: bool,
    },
    /// Make the nodes' disks misbehave
    Disk {
        nodes: String,
        #[command(subcommand)]
        fault: Disk,
    },
    /// End every fault of the nodes
    Clear {
        #[arg(default_value = "all")]
        nodes: String,
    },
}

#[derive(Clone, Copy, Debug, clap::Args)]
struct ClockErrors {
    /// A constant error of the slot clock; positive is ahead
    #[arg(long, default_value_t = 0)]
    skew_micros: i64,
    /// Microseconds that the slot clock gains each second
    #[arg(long, default_value_t = 0)]
    drift_ppm: i32,
    /// Stop that drift once it adds up to this much
    #[arg(long)]
    drift_limit_micros: Option<u32>,
    /// A random error of the slot clock, of up to this much either way
    #[arg(long, default_value_t = 0)]
    jitter_micros: u32,
    /// Make the monotonic clock itself jump this far forward, once
    #[arg(long, default_value_t = 0)]
    monotonic_jump_millis: u64,
    /// Microseconds that the monotonic clock itself gains each second
    #[arg(long, default_value_t = 0)]
    monotonic_drift_ppm: i32,
    /// Make the wall clock jump and drift with the monotonic clock, as it does on Linux
    #[arg(long)]
    wall_follows: bool,
}

impl From<ClockErrors> for ClockFaults {
    fn from(errors: ClockErrors) -> Self {
        Self {
            skew_micros: errors.skew_micros,
            drift_ppm: errors.drift_ppm,
            drift_limit_micros: errors.drift_limit_micros,
            jitter_micros: errors.jitter_micros,
            monotonic_jump_millis: errors.monotonic_jump_millis,
            monotonic_drift_ppm: errors.monotonic_drift_ppm,
            wall_follows: errors.wall_follows,
        }
    }
}

#[derive(Debug, clap::Args)]
struct Quality {
    /// Every datagram leaves this much later
    #[arg(long, default_value_t = 0)]
    delay_micros: u32,
    /// And up to this much later again
    #[arg(long, default_value_t = 0)]
    jitter_micros: u32,
    /// The share that is lost at random
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// Lose exactly this many in a row on each link, again and again
    #[arg(long, default_value_t = 0)]
    burst_length: u32,
    /// The time between those bursts
    #[arg(long, default_value_t = 100)]
    burst_every_millis: u32,
    /// The share that is sent twice
    #[arg(long, default_value_t = 0.0)]
    duplicate_percent: f64,
    /// The share that is overtaken by later ones
    #[arg(long, default_value_t = 0.0)]
    reorder_percent: f64,
}

#[derive(Clone, Copy, Debug, clap::Subcommand)]
enum Disk {
    /// Every sync fails, which stops the node
    FailSync,
    /// Every sync waits until the fault is cleared
    HangSync,
    /// Every write finds no space, which stops the node
    Full,
    /// Every sync takes longer
    Slow {
        /// By how much
        #[arg(long)]
        micros: u32,
    },
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = &args.cluster.load()?;
    ensure!(
        cluster.allow_faults,
        "this cluster takes no faults; that needs allow_faults = true in [testing] of its file"
    );
    let outcomes = inject(cluster, &args.fault)?;
    for (node, outcome) in &outcomes {
        match outcome {
            Ok(()) => say!("{}: done", cluster.grid.name(*node)),
            Err(error) => eprintln!("error: {error}"),
        }
    }
    Ok(if outcomes.iter().all(|(_, outcome)| outcome.is_ok()) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

type Outcomes = Vec<(NodeId, Result<(), admin::AdminError>)>;

fn inject(cluster: &Cluster, fault: &Fault) -> anyhow::Result<Outcomes> {
    let named = |list: &str| select_processes(cluster, list.split(','));
    Ok(match *fault {
        Fault::Clock { ref nodes, errors } => {
            let clock = errors.into();
            Faults { clock, ..Faults::default() }.validate()?;
            amend(cluster, named(nodes)?, |_, faults| faults.clock = clock)
        }
        Fault::Network { ref nodes, ref quality } => {
            Faults { network: quality.over(NetworkFaults::default()), ..Faults::default() }.validate()?;
            amend(cluster, named(nodes)?, |_, faults| faults.network = quality.over(faults.network))
        }
        Fault::Pause { ref nodes, millis } => {
            amend(cluster, named(nodes)?, |_, faults| faults.network.pause_millis = millis)
        }
        Fault::Partition { ref first, ref second, one_way } => {
            partition(cluster, Side::named(cluster, first)?, Side::named(cluster, second)?, one_way)?
        }
        Fault::Disk { ref nodes, fault } => survey(select(cluster, nodes.split(','))?, |node| {
            admin::set_disk_fault(cluster, node, fault.into())
        }),
        Fault::Clear { ref nodes } => survey(named(nodes)?, |node| {
            if !node.is_router() {
                admin::set_disk_fault(cluster, node, DiskFault::None)?;
            }
            admin::set_faults(cluster, node, Faults::default())
        }),
    })
}

/// Changes part of each node's faults, and keeps the rest.
fn amend(cluster: &Cluster, nodes: NodeSet, change: impl Fn(NodeId, &mut Faults) + Sync) -> Outcomes {
    survey(nodes, |node| {
        let mut faults = admin::process_status(cluster, node)?.faults;
        // Setting an old pause again would repeat it.
        faults.network.pause_millis = 0;
        change(node, &mut faults);
        admin::set_faults(cluster, node, faults)
    })
}

#[derive(Clone, Copy)]
struct Side {
    nodes: NodeSet,
    has_arbiter: bool,
}

impl Side {
    fn named(cluster: &Cluster, list: &str) -> anyhow::Result<Self> {
        let (arbiters, nodes): (Vec<_>, Vec<_>) = list.split(',').partition(|&name| name == "arbiter");
        Ok(Self { nodes: select_processes(cluster, nodes)?, has_arbiter: !arbiters.is_empty() })
    }
}

/// Both ends of a link are told, so that it stays cut when one of them restarts.
fn partition(cluster: &Cluster, first: Side, second: Side, one_way: bool) -> anyhow::Result<Outcomes> {
    ensure!(
        (first.nodes & second.nodes).is_empty() && !(first.has_arbiter && second.has_arbiter),
        "the two sides overlap; name each process on one side only"
    );
    // The nodes are not told at one instant. One that still had the arbiter when its links were cut could win
    // the next epoch from the wrong side. Whoever misses this first word is reported at the second.
    for (side, other) in [(first, second), (second, first)] {
        if other.has_arbiter {
            amend(cluster, side.nodes, |_, faults| faults.network.cut_arbiter = true);
        }
    }
    Ok(amend(cluster, first.nodes | second.nodes, |node, Faults { network, .. }| {
        let is_first = first.nodes.contains(node);
        let other = if is_first { second } else { first };
        if is_first || !one_way {
            network.cut_to = network.cut_to | other.nodes;
        }
        if !is_first || !one_way {
            network.cut_from = network.cut_from | other.nodes;
        }
        network.cut_arbiter |= other.has_arbiter;
    }))
}

impl Quality {
    fn over(&self, earlier: NetworkFaults) -> NetworkFaults {
        NetworkFaults {
            delay_micros: self.delay_micros,
            jitter_micros: self.jitter_micros,
            loss_percent: self.loss_percent,
            burst_length: self.burst_length,
            burst_every_millis: if self.burst_length == 0 { 0 } else { self.burst_every_millis },
            duplicate_percent: self.duplicate_percent,
            reorder_percent: self.reorder_percent,
            ..earlier
        }
    }
}

impl From<Disk> for DiskFault {
    fn from(fault: Disk) -> Self {
        match fault {
            Disk::FailSync => Self::FailSync,
            Disk::HangSync => Self::HangSync,
            Disk::Full => Self::Full,
            Disk::Slow { micros } => Self::Slow { micros },
        }
    }
}
