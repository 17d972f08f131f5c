//! `clockwork wait`, and the waits of the other changes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use config::Cluster;
use protocol::{State, Unhealthy};
use serde_json::json;
use server::admin::{self, AdminError, Lineup, ProcessReport, Shards};
use types::{NodeId, NodeSet};

use super::drain::read_configurations;
use super::feed::OlderFeed;
use super::output_mode::{OutputMode, name_list};
use super::voters;
use crate::cluster_file::{ClusterFile, names};
use crate::survey::survey;

/// Even the shortest wait gets this long for its first look.
const TIME_FOR_ONE_LOOK: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    older_feed: OlderFeed,
    #[command(flatten)]
    output_mode: OutputMode,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Timeout {
    /// Give up any one wait after this long, but let nodes read their feed for at least 10 s [default: 900, but a node that reads its feed may finish that]
    #[arg(long)]
    seconds: Option<u32>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    args.timeout.until_whole(&cluster)?;
    args.older_feed.wait_until_whole(&cluster, args.timeout)?;
    // The wait for the feed may have taken minutes, so this looks at everything again.
    args.timeout.until(|| {
        let reports = expect_whole_among(&cluster, cluster.grid.processes())?;
        expect_a_standby(&cluster, &reports)?;
        expect_every_standby(&cluster, &reports)?;
        voters::expect_all_serve(&cluster)?;
        expect_nothing_to_cure(&cluster)
    })?;
    let routers = if cluster.grid.routers == 0 { "" } else { " and every router" };
    let nodes = Shards::learn(&cluster)?.ids().len() * usize::from(cluster.grid.replicas);
    args.output_mode.say(format!("All {nodes} nodes{routers} serve."));
    args.output_mode.report(&json!({ "serving": name_list(&cluster, cluster.grid.processes()) }));
    Ok(())
}

impl Timeout {
    pub fn of(longest: Duration) -> Self {
        Self { seconds: Some(u32::MAX) }.at_most(longest)
    }

    pub fn duration(self) -> Duration {
        Duration::from_secs(self.seconds().into())
    }

    fn seconds(self) -> u32 {
        self.seconds.unwrap_or(900)
    }

    /// Does `work` that has no bound of its own, and leaves it behind if it outlasts a time that the operator has given.
    pub fn bound<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let Some(seconds) = self.seconds else { return Some(work()) };
        let (done, result) = std::sync::mpsc::channel();
        thread::spawn(move || done.send(work()));
        result.recv_timeout(TIME_FOR_ONE_LOOK.max(Duration::from_secs(seconds.into()))).ok()
    }

    pub fn until_whole(self, cluster: &Cluster) -> anyhow::Result<()> {
        self.until(|| expect_whole(cluster))
    }

    /// The same, for a wait that is hopeless after `longest`.
    pub fn at_most(self, longest: Duration) -> Self {
        Self { seconds: Some(self.seconds().min(longest.as_secs().try_into().unwrap_or(u32::MAX))) }
    }

    /// Repeats `look` until it finds nothing wrong. Waiting does not help with a node of another version.
    pub fn until<T>(self, mut look: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let started = Instant::now();
        loop {
            let found = look();
            let Err(obstacle) = found else { return found };
            if let Some(AdminError::OtherVersion { .. }) = obstacle.downcast_ref() {
                return Err(obstacle);
            }
            let waited = started.elapsed().as_secs();
            if waited >= self.seconds().into() {
                return Err(obstacle).context(format!("gave up after {waited} s"));
            }
            thread::sleep(BETWEEN_LOOKS);
        }
    }
}

/// These are no part of being whole, since a restart with another cluster file is one of the cures.
fn expect_nothing_to_cure(cluster: &Cluster) -> anyhow::Result<()> {
    if let Some((process, _)) = admin::unreached_voters(cluster, cluster.grid.with_disks()).pop_first() {
        anyhow::bail!(
            "{} does not reach every voter; check its cluster file and the network",
            cluster.grid.name(process)
        );
    }
    for (node, report) in survey(cluster.grid.with_disks(), |node| admin::process_status(cluster, node)) {
        let report = report?;
        ensure!(
            report.witnesses.iter().all(|it| it.unhealthy != Some(Unhealthy::Disk)),
            "{} cannot stand by, as its disk is hung; see ClockworkNodeUnhealthy in docs/operating/runbook.md",
            cluster.grid.name(node)
        );
        let Some(status) = report.status else { continue };
        // An operator lets go of old disks once the wait has ended.
        if cluster.tuning.spans_sites()
            && let Some(risk) = Lineup::site_risks(cluster, &status).iter().find(|it| it.harm.loses_answers())
        {
            anyhow::bail!("{risk}; see ClockworkSiteVital in docs/operating/runbook.md");
        }
        ensure!(
            !status.refuses_payments(),
            "{} refuses payments until the archive catches up; see ClockworkFeedUnarchived in docs/operating/runbook.md",
            cluster.grid.name(node)
        );
    }
    Ok(())
}

/// Whether every node and router serves and means to go on, every node is a member, every spare stands by, and gateways can reach every shard
/// wherever they connect.
fn expect_whole(cluster: &Cluster) -> anyhow::Result<()> {
    let reports = expect_whole_among(cluster, cluster.grid.processes())?;
    expect_a_standby(cluster, &reports)
}

/// The same of `process` and of those that do its work while it is away, but for their standbys.
pub fn expect_whole_around(cluster: &Cluster, process: NodeId) -> anyhow::Result<()> {
    expect_whole_among(cluster, around(cluster, process)?).map(drop)
}

/// Whether they are whole, and their shards have standbys too.
pub fn expect_standbys_around(cluster: &Cluster, process: NodeId) -> anyhow::Result<()> {
    expect_a_standby(cluster, &expect_whole_among(cluster, around(cluster, process)?)?)
}

fn expect_a_standby(cluster: &Cluster, reports: &[(NodeId, ProcessReport)]) -> anyhow::Result<()> {
    for status in reports.iter().filter_map(|(_, it)| it.status.as_ref()) {
        let lacks_spare = cluster.grid.spares > 0 && status.standbys.is_empty();
        ensure!(!lacks_spare, "no spare stands by for shard {}", status.shard.0);
    }
    Ok(())
}

/// Whether each replica can count on every spare that says it stands by for its shard.
fn expect_every_standby(cluster: &Cluster, reports: &[(NodeId, ProcessReport)]) -> anyhow::Result<()> {
    for (node, status) in reports.iter().filter_map(|(node, it)| Some((*node, it.status.as_ref()?))) {
        let idle = reports.iter().filter(|(_, it)| it.stands_by_for(status.shard)).map(|(spare, _)| *spare);
        let unheard = idle.collect::<NodeSet>() - status.standbys;
        ensure!(
            unheard.is_empty(),
            "{} cannot count on {} as a standby; check the network between them",
            cluster.grid.name(node),
            names(cluster, unheard)
        );
    }
    Ok(())
}

/// A replica's peers, or the other routers. A spare without a replica needs the idle spares, and the replicas of each shard that
/// relies on it or is short of members.
fn around(cluster: &Cluster, process: NodeId) -> anyhow::Result<NodeSet> {
    let grid = cluster.grid;
    Ok(match admin::process_status(cluster, process)?.status {
        Some(status) => status.roster | NodeSet::only(process),
        None if process.is_router() => grid.router_ids(),
        None => {
            let configurations = read_configurations(cluster, grid.with_disks())?;
            let does_without = |it: &Lineup| {
                !(it.members | it.retired | it.roster).contains(process)
                    && it.members.len() >= it.min_copies.into()
            };
            let lineups = configurations.iter().map(|it| Lineup::recorded(it, grid));
            lineups.filter(does_without).fold(grid.with_disks(), |around, it| around - it.roster - it.members)
        }
    })
}

/// Returns the reports of those.
fn expect_whole_among(cluster: &Cluster, among: NodeSet) -> anyhow::Result<Vec<(NodeId, ProcessReport)>> {
    let grid = cluster.grid;
    let reports = survey(grid.processes(), |process| admin::process_status(cluster, process));
    let reports = reports.into_iter().filter(|(id, it)| among.contains(*id) || it.is_ok());
    let reports: Vec<_> = reports.map(|(id, it)| Ok((id, it?))).collect::<Result<_, AdminError>>()?;
    let inside = || reports.iter().filter(|(process, _)| among.contains(*process));
    let shards: Vec<_> = inside().filter_map(|(_, it)| Some(it.status.as_ref()?.shard)).collect();
    for (process, report) in inside() {
        let (name, state) = (grid.name(*process), report.state_name());
        let replicas = report.status.as_ref().map_or(grid.replicas, |status| status.replicas);
        ensure!(replicas == grid.replicas, "{name} has {replicas} replicas in its file");
        ensure!(!report.is_draining(), "{name} is draining");
        // `OlderFeed` sees to the feed, unless the operator gives that up.
        ensure!(
            [State::Serving.name(), ProcessReport::FETCHING].contains(&state) || report.is_standing_by(),
            "{name} is {state}; see `clockwork status`"
        );
    }
    for (process, ProcessReport { status, forwarder, is_serving, .. }) in &reports {
        let is_inside = among.contains(*process);
        if let Some(status) = status.as_ref().filter(|_| is_inside) {
            let missing = status.roster - Lineup::known_to(status).replicas();
            ensure!(missing.is_empty(), "{} has yet to be admitted", names(cluster, missing));
            ensure!(
                status.roster.len() >= grid.replicas.into(),
                "shard {} has a place for one more replica; add a spare with `clockwork spares add`",
                status.shard.0
            );
            let extra = Lineup::known_to(status).replicas() - grid.with_disks();
            ensure!(
                extra.is_empty(),
                "shard {} still has a replica that the cluster file lacks",
                status.shard.0
            );
        }
        let takes_gateways = grid.is_entry_point(*process) && (status.is_some() || !process.is_spare());
        if !takes_gateways || !(is_inside || *is_serving) {
            continue;
        }
        if let Some(shard) = forwarder.unreachable_shards.iter().find(|it| is_inside || shards.contains(it)) {
            anyhow::bail!("{} does not reach shard {}", grid.name(*process), shard.0);
        }
        let unheard = forwarder.unheard_replicas & among;
        ensure!(
            unheard.is_empty(),
            "{} does not reach {}; check its cluster file and the network",
            grid.name(*process),
            names(cluster, unheard)
        );
    }
    Ok(reports.into_iter().filter(|(process, _)| among.contains(*process)).collect())
}
