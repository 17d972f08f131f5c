//! `clockwork status`. It prints whatever it finds, and succeeds only if every shard serves, gateways have a router, the
//! voters have a quorum, and every process can use its revocation list.

mod archivers;
mod backups;
mod copies;
mod edges;
mod extremes;
mod refusals;
mod revocations;
mod sites;
mod versions;
mod voters;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use arbiter::{VoterState, VoterStatus};
use config::Cluster;
use protocol::{Holdup, Progress, State, Status, Unhealthy};
use serde_json::{Value, json};
use server::admin::{self, AdminError, Lineup, ProcessReport, Shards};
use tls::{Credentials, Role};
use types::{MemberId, NodeId, NodeSet, ShardId, ShardSet};

use self::archivers::Archiving;
use self::edges::Edge;
pub use self::edges::edge_release;
use self::refusals::Refusals;
use crate::cluster_file::{ClusterFile, names};
use crate::output::{MOST_LISTED, count, say, size, table};
use crate::survey::survey_patiently;

const COLUMNS: usize = 10;
const MOST_SHARDS_NAMED: usize = 5;
/// A summary has at most so many notes, and so many shards and routers in its table.
const MOST_IN_A_SUMMARY: usize = 10;

/// What a node or a router says of itself, or why it does not.
type Found = Result<ProcessReport, AdminError>;

const AFTER_HELP: &str = "\
The fields of --json:
  serving        Whether every shard and some router serves
  quorum         Whether the voters have a quorum
  nodes, spares, routers, voters, edges, archivers
                 The processes, by what they do now. Archivers are read from the archive, which
                 for a bucket takes AWS_ACCESS_KEY_ID
  shards         Each shard's epoch, members, witnesses, retired, recruits, replacements,
                 standbys, parent, buckets and splitting
  epoch          The sum of the shards' epochs
  fullest_shard  The shard that has the least memory left for accounts";

#[derive(Debug, clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
    /// List every process and every note, even in a cluster of over 32 processes
    #[arg(long)]
    all: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let overview = Overview::gather(&cluster, cluster.credentials_for(Role::Operator)?);
    if args.json {
        say!("{}", overview.to_json());
    } else if cluster.grid.processes().len() > MOST_LISTED && !args.all {
        say!("{}", overview.summary());
    } else {
        say!("{}\n\n{}", overview.heading(), overview.table(cluster.grid.processes()));
        let extremes = (overview.ids.len() > 1).then(|| overview.extremes()).filter(|it| !it.is_empty());
        let notes =
            [overview.notes(), overview.notes_on_unreached_voters(), extremes.into_iter().collect()].concat();
        if !notes.is_empty() {
            say!("\n{}", notes.join("\n"));
        }
    }
    let is_well =
        overview.is_serving() && overview.has_quorum() && overview.notes_on_revocations().is_empty();
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

struct Overview<'a> {
    cluster: &'a Cluster,
    known: Shards,
    /// Every shard that it has now.
    ids: ShardSet,
    voters: Vec<VoterStatus>,
    edges: Vec<Edge<'a>>,
    archiving: Option<Archiving>,
    refusals: Refusals,
    /// The processes that have a replica, or should have.
    nodes: Vec<(NodeId, Found)>,
    routers: Vec<(NodeId, Found)>,
    /// The others that have a disk. A node that has been replaced is one of them.
    spares: Vec<(NodeId, Found)>,
    /// Each shard's newest epoch that anyone knows, as the arbiter may be down.
    lineups: BTreeMap<ShardId, Lineup>,
    /// The shard of each of `nodes`.
    shards: BTreeMap<NodeId, ShardId>,
}

impl<'a> Overview<'a> {
    fn gather(cluster: &'a Cluster, operator: Credentials) -> Self {
        thread::scope(|scope| {
            let arbiter = scope.spawn(|| voters::ask(cluster, &operator));
            let edges: Vec<_> = cluster.edges.iter().map(|edge| scope.spawn(|| Edge::ask(edge))).collect();
            let archiving = scope.spawn(|| Archiving::look(cluster));
            let found = survey_patiently(cluster.grid.processes(), |process, timeout| {
                admin::Line::with_timeout(cluster, process, timeout)?.process_status()
            });
            let refusals = Refusals::since(cluster, &found);
            let (known, voters) = arbiter.join().expect("asking the arbiter does not panic");
            let (ids, lineups) = (known.ids(), newest_lineups(&known, &found));
            let shards = shards_of_replicas(cluster, ids, &lineups, &found);
            let (nodes, others): (Vec<_>, Vec<_>) =
                found.into_iter().partition(|(it, _)| shards.contains_key(it));
            let (routers, spares) = others.into_iter().partition(|(process, _)| process.is_router());
            let edges =
                edges.into_iter().map(|it| it.join().expect("asking an edge does not panic")).collect();
            let archiving = archiving.join().expect("reading the archive does not panic");
            Self {
                cluster,
                known,
                ids,
                voters,
                archiving,
                refusals,
                edges,
                nodes,
                routers,
                spares,
                lineups,
                shards,
            }
        })
    }

    fn report_of(&self, process: NodeId) -> Option<&ProcessReport> {
        [&self.nodes, &self.spares]
            .into_iter()
            .find_map(|list| list[list.binary_search_by_key(&process, |(it, _)| *it).ok()?].1.as_ref().ok())
    }

    fn status_of(&self, node: NodeId) -> Option<&Status> {
        self.report_of(node)?.status.as_ref()
    }

    fn replicas_of(&self, shard: ShardId) -> NodeSet {
        self.shards.iter().filter(|&(_, &of)| of == shard).map(|(&node, _)| node).collect()
    }

    fn is_serving(&self) -> bool {
        self.ids.iter().all(|shard| self.serves(shard)) && !self.lacks_router()
    }

    /// Whether a replica of the shard takes requests, with enough replicas to decide them, and none of those refuses payments.
    /// A router does not try another replica after such a refusal.
    fn serves(&self, shard: ShardId) -> bool {
        let can_decide = |status: &Status| {
            status.members.len() >= status.min_copies.into()
                && !matches!(status.state, State::Diverged | State::ReplayDiffers)
        };
        let reports = self.replicas_of(shard).iter().filter_map(|node| self.report_of(node));
        let serving: Vec<_> =
            reports.filter(|it| it.is_serving).filter_map(|it| it.status.as_ref()).collect();
        serving.iter().any(|status| can_decide(status))
            && !serving.iter().any(|status| status.refuses_payments())
    }

    /// Whether gateways connect to routers that run on their own, and none of those serves.
    fn lacks_router(&self) -> bool {
        !self.routers.is_empty() && !self.routers.iter().any(|(_, found)| takes_requests(found))
    }

    /// The sum of the shards' epochs, which rises whenever any does. Without one of them it would seem to fall.
    fn epoch(&self) -> Option<u64> {
        self.ids.iter().map(|shard| Some(self.lineups.get(&shard)?.epoch.0)).sum()
    }

    /// The folder of the process's replica, which is below its `data_dir` if it has another's place.
    fn replica_dir(&self, process: NodeId) -> Option<PathBuf> {
        let shard = *self.shards.get(&process)?;
        let replica = self.cluster.grid.replica_id(process, shard)?;
        Some(self.cluster.folder_of(process, MemberId { shard, replica }))
    }

    fn process_to_json(&self, (process, found): &(NodeId, Found)) -> Value {
        let (config, report) = (self.cluster.node(*process), found.as_ref().ok());
        let status = report.and_then(|report| report.status.as_ref());
        json!({
            "name": config.name,
            "shard": self.shards.get(process),
            "pid": report.map(|report| report.pid),
            "data_dir": (!process.is_router()).then(|| config.data_dir.to_string_lossy()),
            "replica_dir": self.replica_dir(*process).map(|it| it.to_string_lossy().into_owned()),
            "state": state(found),
            "version": version(found),
            "slot": status.map(|status| status.applied.slot),
            "digest": status.map(|status| status.applied.digest.to_string()),
            "metrics_url": config.metrics_url(),
            "epoch": status.map(|status| status.epoch),
            "progress": status.and_then(|status| status.progress),
            "report": report,
        })
    }

    fn to_json(&self) -> Value {
        let [nodes, routers, spares] = [&self.nodes, &self.routers, &self.spares]
            .map(|processes| processes.iter().map(|it| self.process_to_json(it)).collect::<Vec<_>>());
        let shards = self.ids.iter().map(|shard| self.shard_to_json(shard));
        json!({
            "cluster": self.cluster.id.to_string(),
            "serving": self.is_serving(),
            "epoch": self.epoch(),
            "version_in_use": self.versions().map(|it| it.version_in_use),
            "raising_to": self.versions().and_then(|it| it.raising_to),
            "quorum": self.has_quorum(),
            "arbiter_pid": self.voters.iter().find_map(|voter| voter.pid),
            "arbiter_state": self.arbiter_state(),
            "shards": shards.collect::<Vec<_>>(),
            "fullest_shard": self.fullest_shard(),
            "nodes": nodes,
            "routers": routers,
            "spares": spares,
            "sites": self.sites_to_json(),
            "voters": self.voters_to_json(),
            "edges": self.edges.iter().map(Edge::to_json).collect::<Vec<_>>(),
            "archivers": self.archiving.as_ref().map(Archiving::to_json).unwrap_or_default(),
            "backup": self.backup_to_json(),
            "notes": self.notes(),
        })
    }

    fn heading(&self) -> String {
        let grid = self.cluster.grid;
        let share = |processes: &[(NodeId, Found)]| {
            let reports = processes.iter().filter_map(|(_, found)| found.as_ref().ok());
            let serving = reports.filter(|report| report.state_name() == State::Serving.name());
            format!("{} of {}", serving.count(), processes.len())
        };
        let parts = [
            (self.ids.len() > 1).then(|| {
                format!("{} of {} shards", self.ids.filter(|it| self.serves(it)).len(), self.ids.len())
            }),
            (grid.routers > 0).then(|| format!("{} routers", share(&self.routers))),
            Some(format!("{} nodes", share(&self.nodes))),
            Some(format!(
                "{} of {} voters",
                self.voters.iter().filter(|it| it.state == VoterState::Serving).count(),
                self.voters.len()
            )),
        ];
        let ready =
            self.spares.iter().filter(|(_, found)| found.as_ref().is_ok_and(|it| it.is_standing_by()));
        let in_children = (self.ids.len() - usize::from(grid.shards)) * usize::from(grid.replicas);
        let unused = usize::from(grid.spares).saturating_sub(in_children);
        let spares = (grid.spares > 0).then(|| format!("; {} of {unused} spares standing by", ready.count()));
        format!(
            "Cluster {}: {} serving{}{}",
            self.cluster.id,
            parts.into_iter().flatten().collect::<Vec<_>>().join(", "),
            spares.unwrap_or_default(),
            self.line_on_backup()
        )
    }

    /// For a cluster that is too large to list: the totals, the first notes, and the processes that need a look.
    fn summary(&self) -> String {
        let (notes, (shards, routers)) = (self.notes(), self.in_trouble());
        let of_shards = shards.iter().take(MOST_IN_A_SUMMARY).flat_map(|&it| self.replicas_of(it).iter());
        let spares = self.spares.iter().filter(|(_, found)| state(found) != State::Standby.name());
        let spares = spares.map(|(spare, _)| *spare).take(MOST_IN_A_SUMMARY);
        let listed = of_shards.chain(routers.iter().take(MOST_IN_A_SUMMARY)).chain(spares).collect();
        let mut first_notes = notes[..notes.len().min(MOST_IN_A_SUMMARY)].to_vec();
        first_notes.extend(
            (notes.len() > MOST_IN_A_SUMMARY)
                .then(|| format!("and {} more", notes.len() - MOST_IN_A_SUMMARY)),
        );
        let rest = match (shards.len(), routers.len()) {
            (0, 0) => "No node or router is in trouble.".into(),
            (shards, 0) => format!("Shards in trouble: {shards}."),
            (shards, routers) => format!("Shards in trouble: {shards}. Routers in trouble: {routers}."),
        };
        let parts = [
            [self.heading(), self.accounts(), self.extremes()].join("\n").trim_end().to_owned(),
            first_notes.join("\n"),
            self.table(listed),
            format!("{rest} `clockwork status --all` lists everything."),
        ];
        parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("\n\n")
    }

    /// The shards that have a node in trouble, those that do not serve first. And the routers in trouble.
    fn in_trouble(&self) -> (Vec<ShardId>, NodeSet) {
        let is_troubled = |(process, found): &&(NodeId, Found)| {
            state(found) != State::Serving.name()
                || found.as_ref().is_ok_and(|it| !self.remarks(*process, it).is_empty())
        };
        let nodes = self.nodes.iter().filter(is_troubled).map(|(node, _)| self.shards[node]);
        let mut shards: Vec<_> = (nodes.collect::<ShardSet>() | self.unserved()).iter().collect();
        shards.sort_by_key(|&shard| self.serves(shard));
        (shards, self.routers.iter().filter(is_troubled).map(|(router, _)| *router).collect())
    }

    fn unserved(&self) -> ShardSet {
        self.ids.filter(|shard| !self.serves(shard))
    }

    /// The accounts of the shards that answer.
    fn accounts(&self) -> String {
        let accounts_of = |node| Some(self.status_of(node)?.ledger.as_ref()?.accounts);
        let shards = self.ids.iter();
        let accounts = shards.filter_map(|it| self.replicas_of(it).iter().filter_map(accounts_of).max());
        format!("{} accounts.", count(accounts.sum()))
    }

    /// A row for each of the `listed` processes, and for each voter, edge and archiver.
    fn table(&self, listed: NodeSet) -> String {
        // A shard's replicas stand together, as their epochs, slots and digests are to be compared.
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        nodes.sort_by_key(|(node, _)| (self.shards[node], *node));
        let processes = nodes
            .into_iter()
            .chain(&self.spares)
            .chain(&self.routers)
            .filter(|(process, _)| listed.contains(*process));
        let nodes = processes.map(|(node, report)| {
            let child = self.shards.get(node).filter(|&&shard| self.cluster.grid.is_child(shard));
            let name =
                self.cluster.grid.name(*node) + &child.map(|it| format!(" (s{})", it.0)).unwrap_or_default();
            let (state, version) = (state(report).to_owned(), version(report).unwrap_or_default());
            let Ok(ProcessReport { pid, status: Some(status), .. }) = report else {
                let pid = report.as_ref().map(|report| report.pid.to_string()).unwrap_or_default();
                return row([name, state, pid], version);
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
        let voters = self.each_voter().map(|(config, status)| {
            row(
                [
                    config.name.clone(),
                    status.state.name().into(),
                    status.pid.map(|pid| pid.to_string()).unwrap_or_default(),
                ],
                status.release.clone().unwrap_or_default(),
            )
        });
        let header =
            ["NAME", "STATE", "PID", "EPOCH", "SLOT", "DIGEST", "ACCOUNTS", "REMEMBERED", "LOG", "VERSION"];
        let edges = self.edges.iter().map(|edge| {
            row([edge.config.name.clone(), edge.state.into()], edge.release.clone().unwrap_or_default())
        });
        let archivers = self.archiving.iter().flat_map(Archiving::archivers);
        let archivers = archivers
            .map(|(it, state)| row([format!("archiver {}", it.name), state.into()], it.release.clone()));
        table(header, nodes.chain(voters).chain(edges).chain(archivers))
    }

    /// A line for each thing that is out of the ordinary.
    fn notes(&self) -> Vec<String> {
        let unserved = self.unserved();
        let mut notes = if unserved.len() > MOST_SHARDS_NAMED {
            vec![format!("{} do not serve", shards_named(unserved))]
        } else {
            unserved.iter().map(|shard| format!("shard {} does not serve", shard.0)).collect()
        };
        notes.extend(self.lacks_router().then(|| "no router serves, so no gateway is served".into()));
        notes.extend(self.refusals.note());
        notes.extend(self.notes_on_voters());
        notes.extend(self.notes_on_sites());
        notes.extend(self.notes_on_copies());
        notes.extend(self.notes_on_versions());
        notes.extend(self.notes_on_revocations());
        for (node, report) in self.nodes.iter().chain(&self.spares).chain(&self.routers) {
            let named = |remark| format!("{}: {remark}", self.cluster.grid.name(*node));
            match report {
                Ok(report) => notes.extend(self.remarks(*node, report).into_iter().map(named)),
                Err(error) => notes.push(error.to_string()),
            }
        }
        notes.extend(
            self.edges.iter().filter_map(|it| Some(format!("{}: {}", it.config.name, it.trouble.as_ref()?))),
        );
        notes.extend(self.notes_on_backup());
        notes.extend(self.archiving.iter().flat_map(Archiving::notes));
        notes
    }

    fn remarks(&self, process: NodeId, report: &ProcessReport) -> Vec<String> {
        let mut remarks =
            report.status.as_ref().map_or_else(Vec::new, |it| self.remarks_on_replica(process, it));
        // A shard that does not serve has a note of its own.
        let cut_off = report.forwarder.unreachable_shards.iter().filter(|&&shard| self.serves(shard));
        let cut_off: ShardSet = cut_off.copied().collect();
        if !cut_off.is_empty() && (report.status.is_some() || process.is_router()) {
            remarks.push(format!(
                "it reaches no serving replica of {}; check the network",
                shards_named(cut_off)
            ));
        }
        // A replica that is down has a note of its own.
        let is_up = |replica| self.status_of(replica).is_some_and(|it| it.state == State::Serving);
        let unheard =
            report.forwarder.unheard_replicas.filter(|it| is_up(it) && !cut_off.contains(self.shards[&it]));
        if !unheard.is_empty() && self.cluster.grid.is_entry_point(process) {
            remarks.push(format!(
                "it does not reach {}; check its cluster file and the network",
                names(self.cluster, unheard)
            ));
        }
        for Status { shard, stuck, unhealthy, .. } in &report.witnesses {
            let troubles = [
                stuck.map(|it| format!("no epoch can begin: {it}")),
                unhealthy.map(|it| self.explain(it, *shard)),
            ];
            remarks.extend(
                troubles.into_iter().flatten().map(|it| format!("as a witness of shard {}, {it}", shard.0)),
            );
        }
        if !report.faults.is_none() {
            remarks.push("faults are injected; `clockwork fault clear` ends them".into());
        }
        remarks
    }

    fn remarks_on_replica(&self, node: NodeId, status: &Status) -> Vec<String> {
        let Status { state, progress, stuck, unhealthy, members, hears, applied, drain, replicas, .. } =
            *status;
        let unheard = members.without(node) - hears;
        // Nodes that cannot hear each other cannot see this for themselves.
        let forked = self.replicas_of(status.shard).filter(|peer| {
            self.status_of(peer).is_some_and(|it| it.applied.slot == applied.slot && it.applied != applied)
        });
        let remarks = [
            progress.map(|progress| describe_progress(self.cluster, progress)),
            stuck.map(|stuck| format!("no epoch can begin: {stuck}")),
            drain.map(|stage| stage.to_string()),
            status.feed_is_short.then(|| "it has yet to fetch the older feed, so its shard is short of a copy; erase no disk".into()),
            status.feed_has_gap.then(|| "its feed has a gap; see ClockworkFeedHasGap in docs/operating/runbook.md".into()),
            status.can_remake_feed.then(|| "it can make a part of its feed again; if this lasts, restart it".into()),
            (status.feed_unarchived > 0.25).then(|| {
                let when = if status.refuses_payments() { "refuses" } else { "will come to refuse" };
                format!("the archive is behind, so it {when} payments; see ClockworkFeedUnarchived in docs/operating/runbook.md")
            }),
            status.keeps_feed_for_members.then(|| "it has lost its place, and keeps its disk until the members have its feed".into()),
            (replicas != self.cluster.grid.replicas)
                .then(|| format!("it knows of {replicas} replicas; give every host the same cluster file")),
            // To its peers a full log is a hung disk, but the cure is another.
            unhealthy
                .filter(|_| status.holdup != Some(Holdup::FullLog))
                .map(|unhealthy| self.explain(unhealthy, status.shard)),
            status.holdup.map(|holdup| holdup.to_string()),
            status.time_gap().map(|gap| {
                let (side, cure) = match gap.wall_ahead_nanos > 0 {
                    true => ("behind", "if they are right, `clockwork recover accept-time` closes the gap now"),
                    false => ("ahead of", "see ClockworkTimeGap in docs/operating/runbook.md"),
                };
                let (gap, wait) = (gap.wall_ahead_nanos.unsigned_abs() / 1_000_000_000, gap.closes_in.as_secs());
                format!("ledger time is {gap} s {side} most wall clocks, and meets them in {wait} s; {cure}")
            }),
            status.ledger.as_ref().and_then(|it| Some((it.holes.first()?.start, it.holes.last()?.end))).map(|(first, last)| {
                let [first, last] = [first, last].map(|it| crate::output::date(types::UnixTime(it.saturating_mul(1_000_000))));
                format!("it has forgotten IDs that were dated ahead, so some made from {first} to {last} will be too_old")
            }),
            status.contradictor.map(|clock| {
                let or_else = match clock {
                    protocol::Contradictor::Monotonic => ", or if they are right, see `clockwork recover accept-time`",
                    _ => "",
                };
                format!("most clocks would make ledger time leap, but {clock} contradicts them; set the wrong ones right{or_else}")
            }),
            (state == State::Stalled && unheard.is_empty() && status.contradictor.is_none() && status.holdup.is_none()).then(|| {
                "it waits for the wall clock of a second machine; check the arbiter"
                    .into()
            }),
            (state == State::Stalled && !unheard.is_empty())
                .then(|| format!("it misses {} and needs the arbiter", names(self.cluster, unheard))),
            (state == State::ReplayDiffers)
                .then(|| "its replay differs; follow \"A replay differs\" in docs/operating/runbook.md".into()),
            (state == State::Diverged)
                .then(|| "replicas disagree; follow \"Replicas disagree\" in docs/operating/runbook.md".into()),
            (!forked.is_empty()).then(|| {
                let forked = names(self.cluster, forked);
                format!("its log differs from that of {forked} at the same slot; stop the cluster at once")
            }),
        ];
        remarks.into_iter().flatten().collect()
    }

    /// A node reports an arbiter that has no configuration just as it does one that it cannot reach.
    fn explain(&self, unhealthy: Unhealthy, shard: ShardId) -> String {
        let report = self.ids.iter().zip(self.known.recorded.iter().flatten()).find(|&(it, _)| it == shard);
        if unhealthy == Unhealthy::Arbiter && report.is_some_and(|(_, it)| it.configuration.is_none()) {
            return "it waits for the arbiter to serve again, or cannot reach it".into();
        }
        unhealthy.to_string()
    }
}

/// Such as `copying from r0s0, 1 GiB of 4 GiB`.
pub fn describe_progress(cluster: &Cluster, progress: Progress) -> String {
    let Progress { stage, source, bytes_done, bytes_left, lag_slots, time_left } = progress;
    let source = source.map(|node| format!(" from {}", cluster.grid.name(node))).unwrap_or_default();
    let total = bytes_done.saturating_add(bytes_left);
    let parts = [
        Some(format!("{}{source}", stage.name())),
        (total > 0).then(|| format!("{} of {}", size(bytes_done), size(total))),
        (lag_slots > 0).then(|| format!("{} slots behind", count(lag_slots))),
        time_left.map(|left| format!("about {:.0} s left", left.as_secs_f64().ceil())),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

fn newest_lineups(shards: &Shards, found: &[(NodeId, Found)]) -> BTreeMap<ShardId, Lineup> {
    let reports = found.iter().filter_map(|(_, found)| found.as_ref().ok());
    let told = reports.flat_map(ProcessReport::statuses).map(|it| (it.shard, Lineup::known_to(it)));
    let mut newest = BTreeMap::<_, Lineup>::new();
    for (shard, lineup) in told.chain(shards.ids().iter().filter_map(|it| Some((it, shards.lineup(it)?)))) {
        if newest.get(&shard).is_none_or(|other| other.epoch <= lineup.epoch) {
            newest.insert(shard, lineup);
        }
    }
    newest
}

/// A process that answers says which replica it has. For the others, the shards' rosters do.
fn shards_of_replicas(
    cluster: &Cluster,
    ids: ShardSet,
    lineups: &BTreeMap<ShardId, Lineup>,
    found: &[(NodeId, Found)],
) -> BTreeMap<NodeId, ShardId> {
    let mut shards = BTreeMap::new();
    for shard in ids.iter() {
        let roster = lineups.get(&shard).map(|it| it.roster).filter(|roster| !roster.is_empty());
        let roster = roster.unwrap_or_else(|| cluster.grid.home_nodes(shard)) & cluster.grid.with_disks();
        shards.extend(roster.iter().map(|node| (node, shard)));
    }
    let told =
        found.iter().filter_map(|(node, found)| Some((*node, found.as_ref().ok()?.status.as_ref()?.shard)));
    shards.extend(told);
    shards
}

/// Such as `s1,s4`, or `40 shards (s0,s1,s2,s3,s4,...)`.
fn shards_named(shards: ShardSet) -> String {
    let first: Vec<_> = shards.iter().take(MOST_SHARDS_NAMED).map(|shard| format!("s{}", shard.0)).collect();
    let (count, first) = (shards.len(), first.join(","));
    if count > MOST_SHARDS_NAMED { format!("{count} shards ({first},...)") } else { first }
}

fn takes_requests(found: &Found) -> bool {
    found.as_ref().is_ok_and(|report| report.is_serving)
}

fn state(report: &Found) -> &'static str {
    match report {
        Ok(report) if report.is_draining() => "draining",
        Ok(report) => report.state_name(),
        Err(AdminError::OtherVersion { .. }) => "incompatible",
        Err(_) => "down",
    }
}

/// A node that cannot be talked with has told only its version of the protocol.
fn version(report: &Found) -> Option<String> {
    match report {
        Ok(report) => Some(report.version.clone()),
        Err(AdminError::OtherVersion { mismatch, .. }) => {
            Some(format!("protocol {}", mismatch.theirs.newest))
        }
        Err(_) => None,
    }
}

/// A row with only its first cells and its last filled.
fn row<const FILLED: usize>(cells: [String; FILLED], version: String) -> [String; COLUMNS] {
    let mut cells = cells.into_iter();
    let mut row = std::array::from_fn(|_| cells.next().unwrap_or_default());
    row[COLUMNS - 1] = version;
    row
}
