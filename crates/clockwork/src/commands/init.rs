//! `clockwork init`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use client::CardKey;
use config::{Address, Cluster, Draft, NodeConfig, Override};
use tls::{Authority, DEFAULT_LIFETIME, Identity, Role};
use types::{Epoch, Grid, NodeSet, ShardSet};

use crate::cluster_file::{ClusterFile, names};
use crate::hosts::{FIRST_PORT, Zone, addresses_on, for_voter, hosts_for_voters};
use crate::network;
use crate::output::{count, say, say_budgets, size, table};
use crate::placement::{Placement, Weakness, any_machines};
use crate::sizing::{
    ASSUMED_SHARD_RATE, Demand, LEAST_FEED, ROUTER_CORES, Spread, USUAL_ARCHIVE_OUTAGE, feed_for_any_load,
    reach_of_feed, spares_for, witness_bytes_for_any_load,
};
use crate::survey::survey;

/// The archiver has a certificate of its own, so that no other reader can let the nodes drop a change.
const ARCHIVER: &str = "archiver";
/// A new cluster's card key, beside its cluster file.
pub const CARD_KEY: &str = "card.key";
/// Where the systemd unit has an edge serve its metrics.
const EDGE_METRICS_PORT: u16 = 7405;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// A host for each node: all of replica set 0, then all of replica set 1, and so on. A host may repeat
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    #[arg(required_unless_present_any = ["configuration", "accounts"])]
    hosts: Vec<String>,
    /// A host for each router that runs on its own. List them in rotation from the zones of replica set 0, replica set 1, ...
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "hosts")]
    routers: Vec<String>,
    /// A host for each spare, best in a zone that has no replica. To do without, set min_copies to the number of replicas
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "hosts")]
    spares: Vec<String>,
    // This sets each spare's `witness_only`. Its comment in crates/config/src/file.rs says what it gains, why it is off
    // and when to turn it on. See also journal/decisions/witnesses.md.
    /// The spares' machines are small: they stand in for a replica as witnesses, but never replace it
    #[arg(long, requires = "spares")]
    witness_only: bool,
    /// Write the file although the layout does not go on through as many failures as its replicas are meant for
    #[arg(long, value_name = "WEAKNESS,...", value_delimiter = ',', requires = "hosts")]
    accept_weaker: Vec<Weakness>,
    /// The hosts of one zone, which may fail together [default: a zone for each replica set, and one for the spares]
    #[arg(long = "zone", value_name = "NAME=HOST,...", requires = "hosts")]
    zones: Vec<Zone>,
    /// The hosts of one site, whose loss the cluster must survive. Give it for each site, with every host in one: see docs/operating/sites.md
    #[arg(long = "site", value_name = "NAME=HOST,...", requires = "hosts", conflicts_with = "zones")]
    sites: Vec<Zone>,
    /// A host for each voter: at least 2f+1 for f+1 replicas [default: up to 4f+1 of the other hosts, evenly from every zone]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "hosts")]
    arbiter: Vec<String>,
    /// The replicas of each shard. The number of hosts, divided by this, is the number of shards
    #[arg(long, value_name = "R", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    replicas: u8,
    /// The first port on each host. A node, a router or a spare takes five
    #[arg(long, default_value_t = FIRST_PORT)]
    port: u16,
    /// Where each process has its folder, such as /var/lib/clockwork for the systemd units [default: beside the file]
    #[arg(long, value_name = "DIR", requires = "hosts")]
    data_dir: Option<PathBuf>,
    /// The cluster will have an archive. Nodes then keep the feed until `clockwork archive` has it, and refuse payments rather than drop it.
    /// Give its folder or bucket too, so that `recover accept-loss` and `restore` can stop its readers until it is repaired
    #[arg(long, value_name = "DIR", requires = "hosts")]
    archive: Option<Option<String>>,
    /// How long the archive may be away at the peak before payments are refused, such as 2h. It sizes the feed [default: 30m]
    #[arg(long, value_name = "TIME", conflicts_with_all = ["no_archive", "configuration"], value_parser = humantime::parse_duration)]
    archive_outage: Option<Duration>,
    /// The cluster will have no archive. Changes are then lost once they leave the feed, and `clear` and ISO 8583 are refused
    #[arg(long, conflicts_with_all = ["archive", "configuration"])]
    no_archive: bool,
    /// The host of each edge, so that `status` and the status page show them. Their metrics are taken to be on port 7405
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "hosts")]
    edges: Vec<String>,
    /// Set any key of the cluster file, such as `disk_budget=20GiB`, or `feed_bytes=0` for no feed
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Only write the file, so that it can be edited before the configurations fix its settings, or for a restore
    #[arg(long)]
    no_configuration: bool,
    // This lets a company's own authority issue the certificates. It is off because the cluster cannot start until that
    // has done so. Nothing was measured. Turn it on where such an authority is the rule. See journal/runs/new-user.md, which
    // tried it with OpenSSL.
    /// Make no certificates, because they will come from an authority of your own (see SECURITY.md)
    #[arg(long, conflicts_with = "configuration")]
    own_authority: bool,
    /// Only begin the cluster of an existing file, once all its voters run
    #[arg(long, conflicts_with_all = ["hosts", "arbiter", "replicas", "port", "overrides", "no_configuration", "accounts"])]
    configuration: bool,
    #[command(flatten)]
    demand: Option<Demand>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    match &args.demand {
        _ if !args.hosts.is_empty() => write_file(args)?,
        Some(demand) => count_machines(args, demand)?,
        None => create_configuration(&args.cluster.load()?)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn count_machines(args: &Args, demand: &Demand) -> anyhow::Result<()> {
    // What --set means is known only of a whole cluster, so one is drafted for this machine.
    let replicas = args.replicas;
    let does_without = args.overrides.iter().any(|it| it.sets("min_copies"));
    let spares = |shards| if does_without { 0 } else { spares_for(replicas, shards).into() };
    let grid = config::grid(replicas, 1, 0, spares(1))?;
    let processes = grid.processes().len() + usize::from(config::fewest_voters(replicas));
    let trial = draft_with(grid, &addresses_on(vec!["localhost"; processes], FIRST_PORT)?);
    let trial = trial.with(&args.overrides).check(&args.cluster.path)?;
    let shards = demand.fewest_shards(replicas, args.spread(&trial))?;
    let grid = config::grid(replicas, shards, 0, spares(shards))?;
    let nodes = |shards| {
        let counted = if shards == 1 { "one shard".to_owned() } else { format!("{shards} shards") };
        format!("{replicas} replicas of {counted}: {} machines", Grid::new(replicas, shards).size())
    };
    say!("This takes {}. The voters share those machines and the spares'.", nodes(shards));
    if grid.spares > 0 {
        let spread = args.spread(&trial).with_grid(grid);
        say!(
            "Add {} more for spares (--spares), in a zone of their own. With --witness-only those need only {} of disk each.",
            grid.spares,
            size(demand.disk_for_witnesses(spread))
        );
    }
    let spread = args.spread(&trial);
    if spread.feed_bytes.is_none() && spread.feed_lasts > LEAST_FEED {
        let outage = humantime::format_duration(spread.feed_lasts);
        say!("That lets the archive be away for {outage} at the peak (--archive-outage).");
    }
    if let Some((shards, disk)) = demand.with_more_disk(replicas, args.spread(&trial)) {
        say!("The disks are scarcest. With {} of disk each, it takes only {}.", size(disk.0), nodes(shards));
    }
    if demand.lack_of_routers(grid).is_some() {
        let shards = demand.fewest_shards(replicas, Spread { has_routers: true, ..args.spread(&trial) })?;
        say!(
            "For lower latency, put {} routers of {ROUTER_CORES} cores each (--routers) in front of {}.",
            demand.routers(replicas),
            nodes(shards)
        );
    }
    say!("To write the cluster file, run this again with --hosts.");
    Ok(())
}

fn write_file(args: &Args) -> anyhow::Result<()> {
    let path = &args.cluster.path;
    ensure!(
        !path.exists(),
        "{} exists and may name a live cluster; choose another --cluster",
        path.display()
    );
    let draft = args
        .draft()?
        .with(&[Override::new("feed_bytes", feed_for_any_load(args.archive_outage.unwrap_or_default()))]);
    let draft = draft.with(args.archive.as_ref().map(|_| Override::new("archiver", ARCHIVER)).as_slice());
    let draft = draft.with(args.archive.clone().flatten().map(|it| Override::new("archive", it)).as_slice());
    let is_test = draft.clone().with(&args.overrides).check(path)?.allow_faults;
    let draft = draft.with((!is_test).then(|| Override::new("card_key", CARD_KEY)).as_slice());
    let (draft, warnings) = args.fit(draft.with(&args.overrides))?;
    let cluster = draft.check(path)?;
    args.expect_promise_kept(&cluster)?;
    args.expect_history_chosen(&cluster)?;
    let has_configuration =
        !args.no_configuration && cluster.voters.iter().all(|voter| voter.address.is_on_this_machine());
    if !args.own_authority {
        let mut authority = Authority::create(&cluster.certificates.folder, cluster.id, cluster.grid)?;
        if cluster.archiver.as_deref() == Some(ARCHIVER) {
            let archiver = Identity::new(cluster.id, Role::Settlement, ARCHIVER)?;
            authority.issue(&[archiver], SystemTime::now() + DEFAULT_LIFETIME)?;
        }
    }
    create_card_key(&cluster)?;
    draft.write(path)?;
    if has_configuration {
        arbiter::initialize(&cluster, harness::new_hash_key())
            .with_context(|| format!("wrote {}, but no configuration", path.display()))?;
    }

    say!("Wrote {} for cluster {}.", path.display(), cluster.id);
    say_budgets(&cluster);
    say_feed(&cluster, args.demand.as_ref());
    say!("{}", Placement::of(&cluster).what_it_survives());
    if has_configuration {
        say!("Began the cluster in its voters' folders.");
    }
    say_who_needs_which_files(&cluster, args.own_authority);
    say!("Then run:\n\n{}", table(["HOST", "COMMAND"], first_commands(&cluster, path, has_configuration)));
    if cluster.neighbourhoods().len() < cluster.grid.size() {
        say!(
            "\nWith systemd, `clockwork-nodes@r0` runs all of a host's nodes of replica set 0 in one process."
        );
    }
    if args.no_configuration {
        say!(
            "\nTo start from a backup, leave out `init --configuration` and follow `clockwork restore --help`. \
             Put the old cluster's card key in place of the new one."
        );
    }
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

/// Makes the key that the cluster file names, unless the operator has brought one.
pub fn create_card_key(cluster: &Cluster) -> anyhow::Result<()> {
    let Some(path) = cluster.card_key.as_ref().filter(|path| !path.exists()) else { return Ok(()) };
    CardKey::create(path).with_context(|| format!("cannot create the card key {}", path.display()))
}

fn say_feed(cluster: &Cluster, demand: Option<&Demand>) {
    if cluster.tuning.feed_bytes == 0 {
        return;
    }
    let (rate, load) = match demand {
        Some(demand) => (demand.busiest_rate(cluster.grid.shards), "the peak".to_owned()),
        None => (
            ASSUMED_SHARD_RATE,
            format!("{} requests a second for each shard", count(ASSUMED_SHARD_RATE as u64)),
        ),
    };
    let (kept, reach) = (size(cluster.tuning.feed_bytes), reach_of_feed(cluster, rate));
    let reach = format!("{} ({} s)", humantime::format_duration(reach), count(reach.as_secs()));
    match &cluster.archiver {
        Some(name) => say!(
            "Each keeps {kept} of the feed, so the archive may be away for {reach} at {load}. After that, payments are refused.\n\
             Run `clockwork archive` on two hosts or more, with holders/{name}.pem."
        ),
        None => say!(
            "Each keeps the last {kept} of the feed, which is {reach} at {load}. Older changes are lost, as there is no archive."
        ),
    }
}

fn say_who_needs_which_files(cluster: &Cluster, has_own_authority: bool) {
    let certificates = &cluster.certificates.folder;
    if has_own_authority {
        say!("Put the certificates in {}.", certificates.0.display());
    } else {
        say!("Made the certificates. Keep {} away from the hosts.", certificates.authority().display());
    }
    say!("Give every host the file, authorities.pem, revoked.pem and its own file from holders/.");
    if let Some(key) = &cluster.card_key {
        say!(
            "Give the edges {} too, and keep a copy apart from the backups: no card works without it.",
            key.display()
        );
    }
}

/// Each with the host to run it on.
fn first_commands(cluster: &Cluster, path: &Path, has_configuration: bool) -> Vec<[String; 2]> {
    let command =
        |host: &str, words: &str| [host.into(), format!("clockwork {words} --cluster {}", path.display())];
    let voters =
        cluster.voters.iter().map(|it| command(it.address.host(), &format!("arbiter --name {}", it.name)));
    let mut steps = Vec::from_iter(voters);
    steps.extend((!has_configuration).then(|| command("any, once", "init --configuration")));
    let others = (cluster.grid.processes() - cluster.grid.nodes()).iter().map(NodeSet::only);
    steps.extend(cluster.neighbourhoods().into_iter().chain(others).map(|process| {
        let first = process.iter().next().expect("a process has something to run");
        command(
            cluster.node(first).frames.host(),
            &format!("{} --name {}", Role::of(first), names(cluster, process)),
        )
    }));
    steps
}

impl Args {
    /// R replicas promise to go on through any R - 1 failures. A test cluster promises nothing.
    fn expect_promise_kept(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let (voters, fewest) = (cluster.voters.len(), config::fewest_voters(cluster.grid.replicas));
        ensure!(
            voters >= fewest.into() || cluster.allow_faults,
            "nothing was written, as {} replicas need {fewest} voters; give --arbiter that many hosts, or leave it out",
            cluster.grid.replicas
        );
        let found = Placement::of(cluster).weaknesses();
        let refused = found.iter().filter(|it| !self.accept_weaker.contains(it));
        let advice: Vec<_> = refused.map(|it| it.advice()).collect();
        let names: Vec<_> = found.iter().map(Weakness::to_string).collect();
        let replicas = cluster.grid.replicas;
        ensure!(
            advice.is_empty() || cluster.allow_faults,
            "nothing was written, as {replicas} replicas should go on after losing {}, and this layout does not: {}. \
             To have the weaker guarantee instead, add --accept-weaker {}",
            any_machines(usize::from(replicas) - 1),
            advice.join("; "),
            names.join(",")
        );
        Ok(())
    }

    /// Nothing shows later that history is being lost, so that must be somebody's choice. A test cluster needs none.
    fn expect_history_chosen(&self, cluster: &Cluster) -> anyhow::Result<()> {
        ensure!(
            cluster.archiver.is_some()
                || cluster.allow_faults
                || self.no_archive
                || cluster.tuning.feed_bytes == 0,
            "nothing was written, as the nodes keep only the latest changes; add --archive DIR to keep every change for \
             settlement and disputes, or --no-archive to lose the older ones"
        );
        let Some(outage) = self.archive_outage else { return Ok(()) };
        ensure!(cluster.archiver.is_some(), "nothing was written, as --archive-outage needs --archive DIR");
        let rate = self.demand.map_or(ASSUMED_SHARD_RATE, |it| it.busiest_rate(cluster.grid.shards));
        ensure!(
            reach_of_feed(cluster, rate) >= outage,
            "nothing was written, as feed_bytes is too small for --archive-outage; leave one of them out"
        );
        Ok(())
    }

    /// Only a test cluster is taken to have no archive without saying so.
    fn spread(&self, cluster: &Cluster) -> Spread {
        let has_archive = cluster.archiver.is_some() || !(self.no_archive || cluster.allow_faults);
        let usual = if has_archive { USUAL_ARCHIVE_OUTAGE } else { LEAST_FEED };
        Spread::of(cluster, &self.overrides, self.archive_outage.unwrap_or(usual))
    }

    /// Gives the draft the timing and the budgets that its hosts and the demand call for, and says what is unwise.
    fn fit(&self, mut draft: Draft) -> anyhow::Result<(Draft, Vec<String>)> {
        let path = &self.cluster.path;
        let cluster = draft.check(path)?;
        let placement = Placement::of(&cluster);
        let mut warnings = placement.warnings();
        if placement.spans_machines() {
            let slot = Override::new("slot_micros", network::slot(cluster.grid).as_micros());
            draft = draft.with(&[slot]).with(&self.overrides);
            let slot = draft.check(path)?.settings.slot();
            draft = draft.with(&network::tuning_for(cluster.grid, slot)).with(&self.overrides);
        }
        warnings.extend(crate::spare_load::warnings_of_layout(&draft.check(path)?));
        let Some(demand) = &self.demand else {
            // A test cluster may slow its copies down on purpose, and its disk is small.
            let cluster = draft.check(path)?;
            if cluster.grid.spares > 0 && !cluster.allow_faults {
                let witness_bytes = Override::new("witness_bytes", witness_bytes_for_any_load(&cluster));
                draft = draft.with(&[witness_bytes]).with(&self.overrides);
            }
            return Ok((draft, warnings));
        };

        let spread = Spread {
            nodes_on_a_machine: placement.most_nodes_on_a_machine(),
            ..self.spread(&draft.check(path)?)
        };
        if cluster.grid.spares > 0 {
            draft = draft.with(&[Override::new("witness_bytes", demand.witness_bytes(spread))]);
        }
        let budgets = demand.budgets(spread).or_else(|shortage| {
            let shards = demand.fewest_shards(self.replicas, spread).context(shortage.to_string())?;
            match demand.with_more_disk(self.replicas, spread) {
                Some((fewer, disk)) => bail!(
                    "{shortage}; give each replica set {shards} hosts of its own, or {fewer} with {} of disk",
                    size(disk.0)
                ),
                None => bail!("{shortage}; give each replica set {shards} hosts of its own"),
            }
        })?;
        warnings.extend(demand.lack_of_cores(spread));
        warnings.extend(demand.lack_of_routers(cluster.grid));
        let slot = draft.check(path)?.settings.slot();
        let frames = Override::new("frame_bytes", demand.frame_bytes(cluster.grid, slot));
        let draft = draft.with(&budgets.overrides()).with(&[frames]).with(&self.overrides);
        let log = crate::sizing::log_for(&draft.check(path)?);
        let draft = draft.with(&[log]).with(&self.overrides);
        warnings.extend(demand.lack_of_log(&draft.check(path)?));
        warnings.extend(demand.lack_of_witness_log(&draft.check(path)?, spread));
        Ok((draft, warnings))
    }

    fn draft(&self) -> anyhow::Result<Draft> {
        let (hosts, replicas) = (self.hosts.len(), usize::from(self.replicas));
        ensure!(
            hosts.is_multiple_of(replicas),
            "{hosts} hosts cannot be shared evenly by {replicas} replica sets; change --hosts or --replicas"
        );
        let grid = config::grid(
            self.replicas,
            u16::try_from(hosts / replicas).unwrap_or(u16::MAX),
            self.routers.len(),
            self.spares.len(),
        )?;

        let hosts = || self.hosts.iter().chain(&self.routers).chain(&self.spares).map(String::as_str);
        let voters = self.voter_hosts(grid);
        ensure!(voters.len() <= u8::MAX.into(), "--arbiter names over {} hosts; 4f+1 are enough", u8::MAX);
        let mut draft = draft_with(grid, &addresses_on(hosts().chain(voters.iter().copied()), self.port)?);
        let mut seen = BTreeSet::new();
        for (name, host) in self.named_zones().flat_map(|zone| zone.hosts.iter().map(|it| (&zone.name, it))) {
            ensure!(
                hosts().any(|it| it == host) || voters.contains(&&**host),
                "{name} has the host {host}, where nothing runs; write each host in one way"
            );
            ensure!(seen.insert(host) || self.sites.is_empty(), "--site names {host} twice; name it once");
        }
        let accepted = self.accept_weaker.iter().filter_map(|it| it.setting());
        draft = draft.with(&accepted.collect::<Vec<_>>());
        for (process, host) in grid.processes().iter().zip(hosts()) {
            let name = grid.name(process);
            let folder = (!process.is_router()).then_some(&*name);
            draft = draft.with(&self.keys_of(&config::table_of(&name), folder, host));
            if process.is_spare() && self.witness_only {
                draft = draft.with(&[Override::new(&format!("spares.{name}.witness_only"), true)]);
            }
        }
        for (number, host) in (0..).zip(&voters) {
            let name = config::voter_name(number);
            draft = draft.with(&self.keys_of(&config::table_of(&name), Some(&name), host));
        }
        for (number, host) in self.edges.iter().enumerate() {
            let metrics = Address::new(host, EDGE_METRICS_PORT)?;
            draft = draft.with(&[Override::new(&format!("edges.edge{number}.metrics"), metrics)]);
        }
        // A lone voter runs without a name, and its folder has none either.
        let is_lone = voters.len() == 1 && self.data_dir.is_none();
        Ok(draft.with(is_lone.then(|| Override::new("voters.arbiter0.data_dir", "arbiter")).as_slice()))
    }

    /// The hosts that the operator has named for the voters, or else some of the nodes' and the spares'.
    fn voter_hosts(&self, grid: Grid) -> Vec<&str> {
        if !self.arbiter.is_empty() {
            return self.arbiter.iter().map(String::as_str).collect();
        }
        let usual_zones = [&self.spares[..]].into_iter().chain(self.hosts.chunks(grid.shards.into()));
        // A site that has no node and no spare is there for its voters.
        let has_disk = |host| self.hosts.contains(host) || self.spares.contains(host);
        let for_voters = self.sites.iter().filter(|site| !site.hosts.iter().any(has_disk));
        let usual_zones = usual_zones.chain(for_voters.map(|site| &site.hosts[..]));
        let (mut zones, mut seen) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (usual, hosts) in usual_zones.enumerate() {
            for host in hosts.iter().filter(|&host| seen.insert(host)) {
                let named = self.zone_of(host).map(|zone| &zone.name);
                zones.entry(named.ok_or(usual)).or_default().push(host.as_str());
            }
        }
        hosts_for_voters(&Vec::from_iter(zones.into_values()), usize::from(grid.replicas) - 1)
    }

    fn named_zones(&self) -> impl Iterator<Item = &Zone> {
        self.zones.iter().chain(&self.sites)
    }

    fn zone_of(&self, host: &str) -> Option<&Zone> {
        self.named_zones().find(|zone| zone.hosts.iter().any(|it| it == host))
    }

    /// What the flags put in the `table` of a process on `host`, besides its addresses.
    fn keys_of(&self, table: &str, folder: Option<&str>, host: &str) -> Vec<Override> {
        let folder = self.data_dir.as_ref().zip(folder).map(|(parent, name)| parent.join(name));
        let (zone, key) = (self.zone_of(host), if self.sites.is_empty() { "zone" } else { "site" });
        let folder = folder.map(|folder| Override::new(&format!("{table}.data_dir"), folder.display()));
        let zone = zone.map(|zone| Override::new(&format!("{table}.{key}"), format_args!("{:?}", zone.name)));
        folder.into_iter().chain(zone).collect()
    }
}

/// `addresses` are in the order of [`Grid::processes`], and the rest are the voters'.
fn draft_with(grid: Grid, addresses: &[[Address; NodeConfig::PORTS]]) -> Draft {
    let by_process: BTreeMap<_, _> = grid.processes().iter().zip(addresses).collect();
    let voters: Vec<_> = addresses[by_process.len()..].iter().map(for_voter).collect();
    Draft::new(grid, &voters, |process| by_process[&process].clone())
}

/// A new cluster's configuration, given to one that has run before, would let empty nodes start a second ledger.
fn create_configuration(cluster: &Cluster) -> anyhow::Result<()> {
    let mut arbiter = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?);
    let (grid, reports) = (cluster.grid, arbiter.report_all()?);
    let existing = || reports.iter().filter_map(|report| report.configuration.as_ref());
    let newest = existing().map(|configuration| configuration.epoch).max().unwrap_or_default();
    let lacking = grid.nodes().filter(|node| reports[grid.shard_of(node).index()].configuration.is_none());
    // The cluster's own chain is begun last.
    if lacking.is_empty() && arbiter.cluster_record()?.is_some() {
        say!(
            "The arbiter already has a configuration for every shard, the newest of epoch {newest}. Nothing was changed."
        );
        return Ok(());
    }
    ensure!(
        existing().all(|configuration| configuration.slot_offset == 0),
        "this cluster is a restored one; run `clockwork restore --configuration` again"
    );
    if newest > Epoch(0) {
        // Other shards have run, so this is either an interrupted `init` or a loss, and only the nodes can tell which.
        for (_, answer) in survey(lacking, |node| server::admin::configuration(cluster, node)) {
            answer.context(
                "other shards have run before, so every node of the rest must say that it has not",
            )?;
        }
    }
    ensure_no_node_is_past(cluster, lacking, Epoch(0))?;
    arbiter.create_missing(cluster, harness::new_hash_key())?;
    say!("Created the configuration of cluster {}. Its nodes can now serve.", cluster.id);
    Ok(())
}

/// Fails if a process answers that has seen a later epoch than the `first` in the home shard of one of `nodes`. All are asked, as
/// spares may have replaced those nodes.
pub fn ensure_no_node_is_past(cluster: &Cluster, nodes: NodeSet, first: Epoch) -> anyhow::Result<()> {
    let grid = cluster.grid;
    let shards: ShardSet = nodes.iter().map(|node| grid.shard_of(node)).collect();
    let asked = if grid.spares == 0 { nodes } else { grid.with_disks() };
    for (process, report) in survey(asked, |process| server::admin::process_status(cluster, process)) {
        let statuses = report.iter().flat_map(|it| it.statuses()).filter(|it| shards.contains(it.shard));
        if let Some(epoch) = statuses.map(|it| it.epoch).max() {
            ensure!(
                epoch <= first,
                "this cluster is not new, as {} has seen epoch {epoch}; run `clockwork recover rebuild-configuration`",
                grid.name(process)
            );
        }
    }
    Ok(())
}
