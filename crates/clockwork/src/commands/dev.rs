//! `clockwork dev`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};
use std::{env, thread};

use anyhow::{Context, bail, ensure};
use config::{Address, Cluster, Override};
use edge::http::Key;
use harness::{Layout, LocalCluster, LocalEdge, Process};
use tls::Role;
use types::{NodeId, RequestId, ShardId};

use super::init::{CARD_KEY, create_card_key};
use crate::output::{MOST_LISTED, say, say_budgets, table};
use crate::stop::Stop;

/// The archive's folder, beside the cluster file.
const ARCHIVE: &str = "archive";
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder for the cluster file, the data and the logs. A cluster that is there is resumed
    #[arg(long)]
    dir: PathBuf,
    /// The replicas of each shard [default: 2]
    #[arg(long, value_name = "R")]
    replicas: Option<u8>,
    /// The parts into which accounts are divided [default: one for each 16 cores, up to 4]
    #[arg(long, value_name = "P")]
    shards: Option<u16>,
    // This lets one node be killed or stopped alone. It is off because one process for a replica set is faster. Turn it on to try
    // such faults. See journal/decisions/one-process-for-a-machine.md.
    /// Give each node a process. Otherwise each replica set has one
    #[arg(long)]
    process_per_node: bool,
    /// Routers that run on their own, in front of the nodes [default: none, so gateways connect to the nodes]
    #[arg(long, value_name = "N")]
    routers: Option<u16>,
    /// Spares, which stand in for a replica that fails and later replace it. With 0, a lone survivor answers from one disk
    /// [default: one fewer than the replicas]
    #[arg(long, value_name = "N")]
    spares: Option<u16>,
    /// Play three sites with this round trip between them, such as 2ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    sites_apart: Option<Duration>,
    /// How many missed frames mark a node as crashed [default: 50]
    #[arg(long, value_name = "SLOTS")]
    crash_after: Option<u32>,
    // This saves the archive's disk, which grows by about 65 bytes a payment, and about 1 ms of the median at the peak. It
    // is off because lookups, late requests and `clear` need an archive. Turn it on for a long load test. See
    // journal/decisions/archive.md.
    /// Start no archiver. Otherwise the feed is archived in DIR/archive, or where the cluster file says, and that grows for ever
    #[arg(long, overrides_with = "archive")]
    no_archive: bool,
    /// Start an archiver, as is done anyway
    #[arg(long, hide = true)]
    archive: bool,
    /// Set any key of the cluster file, such as `id_memory=2GiB`. Sizes otherwise fit this machine
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let stop = Stop::on_signals()?;
    let binary = env::current_exe()?;
    let file = LocalCluster::file_in(&args.dir);
    let before = file.exists().then(|| Cluster::load(&file)).transpose()?;
    let is_new = before.is_none();
    let mut edge = LocalEdge::new()?;
    let overrides = args.overrides(before.as_ref(), &edge);
    let mut local = if is_new { args.create(&binary, &overrides) } else { args.resume(&binary, &overrides) }?;
    edge.archive =
        local.cluster().archive.as_ref().filter(|_| args.archives(before.as_ref())).map(PathBuf::from);
    // The nodes have kept the feed for nobody so far, so no other archive can have what they have dropped.
    let is_absent = edge.archive.as_ref().is_some_and(|folder| !folder.exists());
    edge.begins_archive_late = is_absent && before.is_some_and(|it| it.archiver.is_none());
    let (http, iso8583) = (edge.http.clone(), edge.iso8583.clone());
    local.add_edge(edge);
    local.set_neighbours(!args.process_per_node);
    local.start_all()?;
    describe(&local, is_new);

    let (mut has_served, mut follower) = (false, local.cluster().follow());
    loop {
        start_added_spares(&mut local, follower.look())?;
        let ended = local.reap();
        // Ctrl-C reaches the children too, and their ends need no report then.
        if stop.is_asked() {
            break;
        }
        for (process, exit) in ended {
            let ending = local.ending(process, exit);
            // A resumed cluster is left running, as its other nodes may be what an operator needs to repair it.
            if is_new && !has_served && exit.code().is_some() {
                bail!(ending);
            }
            say!("{ending}");
        }
        if !has_served
            && local.is_serving(local.cluster().grid.processes())
            && !local.is_edge_starting()
            && !local.has_joining_voter()
        {
            has_served = true;
            // A cluster for development is often stopped for days, and its clocks are taken as they are.
            if !is_new && let Err(error) = crate::time_gaps::accept_after_start(local.cluster()) {
                say!("{error:#}");
            }
            suggest(&binary, &local.file());
            suggest_page(local.cluster());
            suggest_curl(local.cluster(), &http, &iso8583);
        }
        thread::sleep(BETWEEN_LOOKS);
    }
    local.kill_all();
    say!("Stopped. The same command resumes this cluster.");
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// A cluster without a feed has nothing to archive.
    fn archives(&self, before: Option<&Cluster>) -> bool {
        let has_feed = match self.overrides.iter().rfind(|it| it.sets("feed_bytes")) {
            Some(chosen) => *chosen != Override::new("feed_bytes", 0),
            None => before.is_none_or(|it| it.tuning.feed_bytes > 0),
        };
        has_feed && !self.no_archive
    }

    /// An archive and an archiver that the cluster file names `before` stay as they are.
    fn overrides(&self, before: Option<&Cluster>, edge: &LocalEdge) -> Vec<Override> {
        let archives = self.archives(before);
        // A restored cluster has none until the operator has brought the old one.
        let has_key = before.is_none_or(|it| it.card_key.is_none() && self.dir.join(CARD_KEY).exists());
        let usual = [
            has_key.then(|| Override::new("card_key", CARD_KEY)),
            (archives && before.is_none_or(|it| it.archiver.is_none()))
                .then(|| Override::new("archiver", Role::Settlement.name())),
            (archives && before.is_none_or(|it| it.archive.is_none()))
                .then(|| Override::new("archive", ARCHIVE)),
            self.sites_apart.map(|it| Override::new("site_round_trip_micros", it.as_micros())),
            Some(Override::new("edges.edge.metrics", &edge.metrics)),
        ];
        let crash_after = self.crash_after.map(|slots| Override::new("crash_after", slots));
        usual.into_iter().flatten().chain(self.overrides.iter().cloned()).chain(crash_after).collect()
    }

    fn create(&self, binary: &Path, overrides: &[Override]) -> anyhow::Result<LocalCluster> {
        let cores = net::host::usable_cores();
        let replicas = self.replicas.unwrap_or(2);
        let grid = config::grid(
            replicas,
            self.shards.unwrap_or(Layout::shards_for(cores)),
            self.routers.unwrap_or(0).into(),
            self.spares.unwrap_or(replicas.saturating_sub(1).into()).into(),
        )?;
        durable::create_folder(&self.dir, 0o777)
            .with_context(|| format!("cannot create {}", self.dir.display()))?;
        let layout = Layout::for_development(grid, &self.dir, overrides)?.with_sites(self.sites_apart);
        let local = LocalCluster::create(binary, &self.dir, &layout.with(overrides))?;
        create_card_key(local.cluster())?;
        Ok(local)
    }

    fn resume(&self, binary: &Path, overrides: &[Override]) -> anyhow::Result<LocalCluster> {
        let local = LocalCluster::resume(binary, &self.dir, overrides)?;
        let types::Grid { replicas, shards, routers, spares } = local.cluster().grid;
        ensure!(
            self.replicas.is_none_or(|asked| asked == replicas)
                && self.shards.is_none_or(|asked| asked == shards)
                && self.routers.is_none_or(|asked| asked == routers)
                && self.spares.is_none_or(|asked| asked <= spares),
            "the cluster in {} has --replicas {replicas} --shards {shards} --routers {routers} --spares {spares}; \
             use a new folder for another grid",
            self.dir.display()
        );
        Ok(local)
    }
}

/// Starts the spares that `clockwork spares add` has put in the `latest` file, once it has issued their certificates.
fn start_added_spares(local: &mut LocalCluster, latest: &Cluster) -> anyhow::Result<()> {
    let added = latest.grid.spare_ids() - local.cluster().grid.spare_ids();
    for spare in added.iter().take_while(|&it| latest.credentials_of(&latest.identity_of(it)).is_ok()) {
        local.add_spare(latest.node(spare).clone());
        local.start(spare)?;
        say!("Started {}, whose log is {}", local.name(spare), local.log_file(spare).display());
    }
    Ok(())
}

fn describe(local: &LocalCluster, is_new: bool) {
    say!("{} the cluster of {}", if is_new { "Starting" } else { "Resuming" }, local.file().display());
    say_budgets(local.cluster());
    let cluster = local.cluster();
    if cluster.card_key.is_none() {
        let path = local.file().with_file_name(CARD_KEY);
        say!(
            "It has no card key, so any linked cards are refused. To serve them, copy their key to {}, and start again.",
            path.display()
        );
    }
    if cluster.grid.processes().len() > MOST_LISTED {
        return say!(
            "It has {} processes, and slots of {:?}. Each has a log like {}, and `clockwork status --all` gives their PIDs.\n",
            local.processes().count(),
            cluster.settings.slot(),
            local.log_file(Process::Node(NodeId(0))).display()
        );
    }
    let rows = local.processes().map(|process| {
        let pid = local.pid(process).map(|pid| pid.to_string()).unwrap_or_default();
        [local.name(process).to_owned(), pid, local.log_file(process).display().to_string()]
    });
    say!("\n{}\n", table(["PROCESS", "PID", "LOG"], rows));
}

fn suggest(binary: &Path, file: &Path) {
    const LOAD: &str = "
  clockwork load --accounts 100000 --opening-balance 10000 --limit 0 --gateways 20 --rate 50000 --seconds 5";
    let load = if cfg!(feature = "rigs") { LOAD } else { "" };
    say!(
        "Every node is serving. Ctrl-C stops them. In another terminal, try:

  export CLOCKWORK_CLUSTER='{}' PATH=\"{}:$PATH\"
  clockwork open --account 1001 --balance 10000
  clockwork authorize --account 1001 --amount 1250
  clockwork feed --from start --until-now{load}
  clockwork status
",
        file.display(),
        binary.parent().unwrap_or(binary).display()
    );
}

/// Every node serves the same page. One of each replica set is named, as the first may be what gets killed.
fn suggest_page(cluster: &Cluster) {
    let url = |node| format!("http://{}/", cluster.node(node).metrics);
    let urls: Vec<_> = cluster.grid.home_nodes(ShardId(0)).iter().map(url).collect();
    say!("The status page is at {}\n", urls.join(" and at "));
}

/// The keys are spelled out, so that a line run twice shows a retry. After the retry window they are `too_old`.
fn suggest_curl(cluster: &Cluster, http: &Address, iso8583: &Address) {
    let window = cluster.settings.retry_window().as_secs();
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let headers = || {
        let key = Key(RequestId::new(now, rand::random()));
        format!("-H 'Idempotency-Key: {key}' -H 'Content-Type: application/json'")
    };
    let account = format!("http://{http}/v1/accounts/1002");
    say!(
        r#"The edge serves HTTP at http://{http} (see /openapi.json) and ISO 8583 at {iso8583}. Try:

  curl -X PUT {account} {} -d '{{"balance":"10000"}}'
  curl {account}/authorizations {} -d '{{"amount":"1250"}}'
  curl {account}

These idempotency keys are good for {window} s, the retry window. Later requests need new ones: see docs/gateways/http.md.
"#,
        headers(),
        headers()
    );
}
