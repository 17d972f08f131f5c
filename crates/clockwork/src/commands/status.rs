//! `clockwork status`. It prints whatever it finds, and succeeds only if every shard serves.

use std::process::ExitCode;
use std::thread;

use arbiter::etcd::{MemberError, MemberStatus};
use arbiter::{ArbiterError, Report};
use config::{Cluster, EtcdMember};
use protocol::{Progress, State, Status};
use serde_json::{Value, json};
use server::admin::{self, AdminError, NodeReport};
use tls::{Credentials, Role};
use types::{Epoch, NodeId, ShardId};

use crate::cluster_file::{ClusterFile, names};
use crate::output::{count, say, size, table};
use crate::survey::survey;

const COLUMNS: usize = 10;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let overview = Overview::gather(&cluster, cluster.credentials_for(Role::Operator)?);
    if args.json {
        say!("{}", overview.to_json());
    } else {
        say!("{}\n\n{}", overview.heading(), overview.table());
        let notes = overview.notes();
        if !notes.is_empty() {
            say!("\n{}", notes.join("\n"));
        }
    }
    Ok(if overview.is_serving() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

struct Overview<'a> {
    cluster: &'a Cluster,
    arbiter: Result<Report, ArbiterError>,
    etcd: Vec<(&'a EtcdMember, Result<MemberStatus, MemberError>)>,
    nodes: Vec<(NodeId, Result<NodeReport, AdminError>)>,
}

impl<'a> Overview<'a> {
    fn gather(cluster: &'a Cluster, operator: Credentials) -> Self {
        thread::scope(|scope| {
            let arbiter = scope.spawn(|| arbiter::connect(cluster, operator).report());
            let ask_members = |etcd: &'a config::Etcd| etcd.members.iter().zip(arbiter::etcd::survey(etcd));
            let etcd =
                scope.spawn(move || cluster.arbiter.etcd().into_iter().flat_map(ask_members).collect());
            let nodes = survey(cluster.grid.nodes(), |node| admin::status(cluster, node));
            let arbiter = arbiter.join().expect("asking the arbiter does not panic");
            Self { cluster, arbiter, etcd: etcd.join().expect("asking etcd does not panic"), nodes }
        })
    }

    fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.nodes.iter().filter_map(|(_, report)| Some(&report.as_ref().ok()?.status))
    }

    fn is_serving(&self) -> bool {
        self.cluster.grid.shard_ids().all(|shard| self.serves(shard))
    }

    /// Whether a replica of the shard takes requests, with enough replicas to decide them.
    fn serves(&self, shard: ShardId) -> bool {
        let replicas = self.cluster.grid.replicas_of(shard);
        let mut reports = replicas.iter().filter_map(|node| self.nodes[node.index()].1.as_ref().ok());
        reports.any(|NodeReport { is_serving, status, .. }| {
            let has_replicas = (status.members & replicas).len() >= self.cluster.settings.min_copies.into();
            *is_serving && has_replicas && status.state != State::Diverged
        })
    }

    fn recorded_epoch(&self) -> Option<Epoch> {
        Some(self.arbiter.as_ref().ok()?.configuration.as_ref()?.epoch)
    }

    /// The newest that anyone knows, as the arbiter may be down.
    fn epoch(&self) -> Option<Epoch> {
        self.statuses().map(|status| status.epoch).max().max(self.recorded_epoch())
    }

    fn arbiter_pid(&self) -> Option<u32> {
        self.arbiter.as_ref().ok()?.pid
    }

    fn arbiter_state(&self) -> &'static str {
        match &self.arbiter {
            Ok(Report { configuration: Some(_), .. }) => "serving",
            Ok(Report { configuration: None, .. }) => "no configuration",
            Err(ArbiterError::Unreachable(_, net::NetError::OtherVersion(_))) => "incompatible",
            Err(_) => "down",
        }
    }

    fn to_json(&self) -> Value {
        let nodes = self.nodes.iter().map(|(node, report)| {
            let (config, found) = (self.cluster.node(*node), report.as_ref().ok());
            json!({
                "name": config.name,
                "pid": found.map(|report| report.pid),
                "data_dir": config.data_dir.to_string_lossy(),
                "state": state(report),
                "version": version(report),
                "slot": found.map(|report| report.status.applied.slot),
                "digest": found.map(|report| report.status.applied.digest.to_string()),
                "metrics_url": config.metrics_url(),
                "epoch": found.map(|report| report.status.epoch),
                "progress": found.and_then(|report| report.status.progress),
                "report": found,
            })
        });
        let etcd = self.etcd.iter().map(|(member, status)| {
            json!({ "name": member.name, "url": member.url.to_string(), "state": member_state(status) })
        });
        json!({
            "cluster": self.cluster.id.to_string(),
            "serving": self.is_serving(),
            "epoch": self.epoch(),
            "arbiter_pid": self.arbiter_pid(),
            "arbiter_state": self.arbiter_state(),
            "etcd": etcd.collect::<Vec<_>>(),
            "nodes": nodes.collect::<Vec<_>>(),
            "notes": self.notes(),
        })
    }

    fn heading(&self) -> String {
        let serving = self.statuses().filter(|status| status.state == State::Serving).count();
        let epoch = self.epoch().map(|epoch| format!(", epoch {epoch}")).unwrap_or_default();
        format!("Cluster {}{epoch}: {serving} of {} nodes serving", self.cluster.id, self.nodes.len())
    }

    fn table(&self) -> String {
        let nodes = self.nodes.iter().map(|(node, report)| {
            let name = self.cluster.grid.name(*node);
            let (state, version) = (state(report).to_owned(), version(report).unwrap_or_default());
            let Ok(NodeReport { pid, status, .. }) = report else {
                let mut cells: [String; COLUMNS] = row([name, state]);
                cells[COLUMNS - 1] = version;
                return cells;
            };
            let ledger = status.ledger.as_ref();
            [
                name,
                state,
                pid.to_string(),
                status.epoch.to_string(),
                status.applied.slot.to_string(),
                status.applied.digest.to_string(),
                ledger.map(|ledger| count(ledger.accounts)).unwrap_or_default(),
                ledger.map(|ledger| count(ledger.idempotency_entries)).unwrap_or_default(),
                format!("{:.0}%", status.log_fullness * 100.0),
                version,
            ]
        });
        let arbiter = row([
            "arbiter".into(),
            self.arbiter_state().into(),
            self.arbiter_pid().map(|pid| pid.to_string()).unwrap_or_default(),
            self.recorded_epoch().map(|epoch| epoch.to_string()).unwrap_or_default(),
        ]);
        let header =
            ["NAME", "STATE", "PID", "EPOCH", "SLOT", "DIGEST", "ACCOUNTS", "REMEMBERED", "LOG", "VERSION"];
        let etcd =
            self.etcd.iter().map(|(member, status)| row([member.name.clone(), member_state(status).into()]));
        table(header, nodes.chain([arbiter]).chain(etcd))
    }

    /// A line for each thing that is out of the ordinary.
    fn notes(&self) -> Vec<String> {
        let unserved = self.cluster.grid.shard_ids().filter(|&shard| !self.serves(shard));
        let mut notes = Vec::from_iter(unserved.map(|shard| format!("shard {} does not serve", shard.0)));
        match &self.arbiter {
            Err(error) => notes.push(error.to_string()),
            Ok(_) if self.recorded_epoch().is_some() => {}
            Ok(_) => notes.push(
                "arbiter: for a new cluster run `clockwork init --configuration`, and for one that has run before \
                 `clockwork recover rebuild-configuration`"
                    .into(),
            ),
        }
        for (EtcdMember { name, url, .. }, status) in &self.etcd {
            notes.extend(status.as_ref().err().map(|error| format!("cannot reach {name} at {url}: {error}")));
        }
        for (node, report) in &self.nodes {
            let named = |remark| format!("{}: {remark}", self.cluster.grid.name(*node));
            match report {
                Ok(report) => notes.extend(self.remarks(*node, report).into_iter().map(named)),
                Err(error) => notes.push(error.to_string()),
            }
        }
        notes
    }

    fn remarks(&self, node: NodeId, report: &NodeReport) -> Vec<String> {
        let Status { state, progress, stuck, unhealthy, members, hears, applied, drain, replicas, .. } =
            report.status;
        let unheard = members.without(node) - hears;
        // Nodes that cannot hear each other cannot see this for themselves.
        let forked = self.cluster.grid.replicas_of(self.cluster.grid.shard_of(node)).filter(|peer| {
            let theirs = self.nodes[peer.index()].1.as_ref().map(|report| report.status.applied);
            theirs.is_ok_and(|theirs| theirs.slot == applied.slot && theirs != applied)
        });
        let remarks = [
            progress.map(|progress| self.describe(progress)),
            stuck.map(|stuck| format!("no epoch can begin: {stuck}")),
            drain.map(|stage| stage.to_string()),
            (replicas != self.cluster.grid.replicas)
                .then(|| format!("it knows of {replicas} replicas; give every host the same cluster file")),
            unhealthy.map(|unhealthy| unhealthy.to_string()),
            (state == State::Stalled)
                .then(|| format!("it misses {} and needs the arbiter", names(self.cluster, unheard))),
            (state == State::Diverged)
                .then(|| "replicas disagree; follow \"Replicas disagree\" in docs/runbook.md".into()),
            (!forked.is_empty()).then(|| {
                let forked = names(self.cluster, forked);
                format!("its log differs from that of {forked} at the same slot; stop the cluster at once")
            }),
            (!report.faults.is_none())
                .then(|| "faults are injected; `clockwork fault clear` ends them".into()),
        ];
        remarks.into_iter().flatten().collect()
    }

    fn describe(&self, progress: Progress) -> String {
        let Progress { stage, source, bytes_done, bytes_left, lag_slots, time_left } = progress;
        let source = source.map(|node| format!(" from {}", self.cluster.grid.name(node))).unwrap_or_default();
        let total = bytes_done.saturating_add(bytes_left);
        let parts = [
            Some(format!("{}{source}", stage.name())),
            (total > 0).then(|| format!("{} of {}", size(bytes_done), size(total))),
            (lag_slots > 0).then(|| format!("{} slots behind", count(lag_slots))),
            time_left.map(|left| format!("about {:.0} s left", left.as_secs_f64().ceil())),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
    }
}

fn state(report: &Result<NodeReport, AdminError>) -> &'static str {
    match report {
        Ok(report) if report.status.drain.is_some() => "draining",
        Ok(report) => report.status.state.name(),
        Err(AdminError::OtherVersion { .. }) => "incompatible",
        Err(_) => "down",
    }
}

/// A node that cannot be talked with has told only its version of the protocol.
fn version(report: &Result<NodeReport, AdminError>) -> Option<String> {
    match report {
        Ok(report) => Some(report.version.clone()),
        Err(AdminError::OtherVersion { version, .. }) => Some(format!("protocol {version}")),
        Err(_) => None,
    }
}

fn member_state(status: &Result<MemberStatus, MemberError>) -> &'static str {
    match status {
        Ok(MemberStatus { is_leader: true, .. }) => "leader",
        Ok(MemberStatus { has_leader: true, .. }) => "follower",
        Ok(_) => "no leader",
        Err(_) => "down",
    }
}

/// A row with only its first cells filled.
fn row<const FILLED: usize, const N: usize>(cells: [String; FILLED]) -> [String; N] {
    let mut cells = cells.into_iter();
    std::array::from_fn(|_| cells.next().unwrap_or_default())
}
