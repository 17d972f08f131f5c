//! `clockwork doctor`. It succeeds whatever it finds.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use admin::doctor::{Advice, Baseline, Examination, Findings, LinkFindings, Spread, millis};
use config::Cluster;
use serde_json::json;
use types::{Grid, NodeId, Settings, Tuning};

use crate::cluster_file::ClusterFile;
use crate::network;
use crate::output::{say, size, table};
use crate::placement::Placement;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "To measure links, start it with --name on every node's and router's host within a minute. It may run \
    beside a node, and takes a third of a core. Of the hosts' recommendations, take the largest."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The node, router or voter whose host this is. Without it no cluster file is read. A voter's links are not measured
    #[arg(long)]
    name: Option<String>,
    /// Where to measure syncs [default: the node's data folder, or else the current one]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// How long to measure. Rare stalls take longer to show
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// How long to wait for the doctors on the other hosts
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.name.as_ref().map(|_| args.cluster.load()).transpose()?;
    let place = cluster.as_ref().zip(args.name.as_ref());
    let voter = place.and_then(|(cluster, name)| cluster.find_voter(Some(name)).ok());
    let place = place.filter(|_| voter.is_none());
    let place = place.map(|(cluster, name)| cluster.find(name).map(|node| (cluster, node))).transpose()?;
    let data_dir = place
        .filter(|(_, node)| !node.is_router())
        .map(|(cluster, node)| cluster.node(node).data_dir.clone());
    let folder =
        args.dir.clone().or(data_dir).or(voter.map(|it| it.data_dir.clone())).unwrap_or_else(|| ".".into());
    let (address, peers) = match place {
        Some((cluster, node)) => (cluster.node(node).transfer.listen_on()?, peers_of(cluster, node)?),
        None => ((Ipv4Addr::LOCALHOST, 0).into(), Vec::new()),
    };
    let [timeout, length] = [args.wait, args.seconds].map(|seconds| Duration::from_secs(seconds.into()));
    if peers.is_empty() {
        eprintln!("Measuring for {length:?}.");
    } else {
        eprintln!(
            "Waiting up to {timeout:?} for the other hosts' doctors, and then measuring for {length:?}."
        );
    }
    let name = place.map_or("", |(cluster, node)| cluster.node(node).name.as_str());
    let findings = Examination { folder: &folder, name, address, peers, timeout, length }.run()?;
    let is_router = place.is_some_and(|(_, process)| process.is_router());
    let is_spare = place.is_some_and(|(_, process)| process.is_spare());
    let advice = Advice::new(&findings, &Baseline { is_router, is_spare, ..baseline(cluster.as_ref()) });
    if args.json {
        say!("{}", json!({ "findings": findings, "advice": advice }));
    } else {
        describe(&findings);
        say!(
            "\nRecommended: slot_micros = {}, crash_after = {}, skew_bound_micros = {}",
            advice.slot_micros,
            advice.crash_after,
            advice.skew_bound_micros
        );
        advice.reasons.iter().for_each(|reason| say!("  {reason}"));
        advice.warnings.iter().for_each(|warning| say!("\nwarning: {warning}"));
    }
    Ok(ExitCode::SUCCESS)
}

/// Doctors meet at the numbers of the `transfer` ports, which nodes use only for TCP.
fn peers_of(cluster: &Cluster, me: NodeId) -> anyhow::Result<Vec<(String, SocketAddr)>> {
    let grid = cluster.grid;
    let others = grid.processes().filter(|other| other != me && is_measured(grid, me, other));
    let others = others.iter().map(|node| cluster.node(node));
    others.map(|node| Ok((node.name.clone(), node.transfer.resolve()?))).collect()
}

/// Whether the doctors of two processes probe each other, which both must decide alike. Each link is probed in every
/// millisecond, so a large cluster gets a sample: all links within a shard, and those from each router and spare to a few shards.
fn is_measured(grid: Grid, one: NodeId, other: NodeId) -> bool {
    const SHARDS_OF_A_ROUTER: usize = 4;
    /// A node's own router is measured with this many shards on either side of its own.
    const NEIGHBOURS: usize = 2;
    let shards = usize::from(grid.shards);
    let steps = |from: usize, to: NodeId| (grid.shard_of(to).index() + shards - from % shards) % shards;
    if one.is_spare() != other.is_spare() {
        // A spare's links with routers matter only once it is a replica.
        let (spare, node) = if one.is_spare() { (one, other) } else { (other, one) };
        let served = grid.shards_served_by(spare, grid.first_shards());
        return node.is_node() && served.iter().take(SHARDS_OF_A_ROUTER).any(|it| it == grid.shard_of(node));
    }
    match (one.router_number(), other.router_number()) {
        // A split makes them replicas of one shard.
        _ if one.is_spare() => one.index().abs_diff(other.index()) <= NEIGHBOURS,
        (Some(_), Some(_)) => false,
        (Some(router), None) => steps(usize::from(router) * SHARDS_OF_A_ROUTER, other) < SHARDS_OF_A_ROUTER,
        (None, Some(_)) => is_measured(grid, other, one),
        (None, None) => {
            let ahead = steps(grid.shard_of(one).index(), other);
            ahead.min(shards - ahead) <= if grid.routers == 0 { NEIGHBOURS } else { 0 }
        }
    }
}

fn baseline(cluster: Option<&Cluster>) -> Baseline {
    let (slot, tuning) = (Settings::default().slot(), Tuning::default());
    let usual = Baseline {
        slot,
        crashed_after: slot * tuning.crash_after,
        present_slot: slot,
        tuning,
        mtu: None,
        is_router: false,
        is_spare: false,
    };
    let Some(cluster) = cluster else { return usual };
    let (present_slot, tuning, mtu) = (cluster.settings.slot(), cluster.tuning, cluster.mtu);
    if Placement::of(cluster).spans_machines() {
        let (slot, crashed_after) = (network::slot(cluster.grid), network::CRASHED_AFTER);
        Baseline { slot, crashed_after, present_slot, tuning, mtu, ..usual }
    } else {
        Baseline { present_slot, tuning, mtu, ..usual }
    }
}

fn describe(findings: &Findings) {
    let row = |what: String, Spread { p50_micros, p99_micros, max_micros }, remark: String| {
        [what, millis(p50_micros), millis(p99_micros), millis(max_micros), remark]
    };
    let host = [("wake-up, late by", findings.wake_up), ("sync", findings.sync)];
    let host = host.map(|(what, spread)| row(what.into(), spread, String::new()));
    let links = findings.links.iter().filter_map(|LinkFindings { name, traffic, .. }| {
        let traffic = traffic.as_ref()?;
        let remark = format!(
            "{:.2}% lost, silent for up to {}, MTU {}",
            traffic.loss_percent,
            millis(traffic.longest_silence_micros),
            traffic.mtu
        );
        Some(row(format!("round trip to {name}"), traffic.round_trip, remark))
    });
    say!("{}", table(["", "P50", "P99", "MAX", ""], host.into_iter().chain(links)));
    say!("Socket buffers: {}", size(findings.socket_buffer_bytes as u64));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn links_of(grid: Grid, me: NodeId) -> usize {
        let others = grid.processes().filter(|other| other != me && is_measured(grid, me, other));
        assert!(others.iter().all(|other| is_measured(grid, other, me)), "a doctor would wait in vain");
        others.len()
    }

    #[test]
    fn a_small_cluster_has_every_link_measured_and_a_large_one_a_few_of_each_process() {
        for (shards, routers, of_a_node, of_a_router) in
            [(1, 0, 1, 0), (5, 0, 9, 0), (4, 16, 17, 8), (128, 0, 9, 0), (128, 64, 3, 8)]
        {
            let grid = Grid { routers, ..Grid::new(2, shards) };
            assert!(grid.nodes().iter().all(|node| links_of(grid, node) == of_a_node), "{grid:?}");
            assert!(grid.router_ids().iter().all(|router| links_of(grid, router) == of_a_router), "{grid:?}");
        }
        let grid = Grid { replicas: 2, shards: 128, routers: 8, spares: 8 };
        let links: Vec<_> = grid.spare_ids().iter().map(|spare| links_of(grid, spare)).collect();
        assert_eq!(links, [10, 11, 12, 12, 12, 12, 11, 10]);
    }
}
