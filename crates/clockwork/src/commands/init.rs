//! `clockwork init`.

use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use config::{Address, Cluster, Draft, EtcdUrl, Override};
use tls::{Authority, DEFAULT_LIFETIME, Role};
use types::{Configuration, Epoch, HashKey};

use crate::cluster_file::ClusterFile;
use crate::hosts::{FIRST_PORT, addresses_on};
use crate::network;
use crate::output::{say, say_budgets, table};
use crate::placement::Placement;
use crate::sizing::{Demand, Spread};
use crate::survey::survey;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// A host for each node: all of replica set 0, then all of replica set 1, and so on. A host may repeat
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "arbiter_kind")]
    #[arg(required_unless_present_any = ["configuration", "accounts"])]
    hosts: Vec<String>,
    /// The arbiter's host. Give it a machine of its own
    #[arg(long, value_name = "HOST", requires = "hosts", group = "arbiter_kind")]
    arbiter: Option<String>,
    /// Keep the configuration in etcd instead, such as https://a:2379,https://b:2379,https://c:2379
    #[arg(long, value_name = "URL,...", value_delimiter = ',', requires = "hosts", group = "arbiter_kind")]
    etcd: Vec<EtcdUrl>,
    /// Replicas of each shard. The number of hosts, divided by this, is the number of shards
    #[arg(long, value_name = "R", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    replicas: u8,
    /// The first port on each host. A node takes five
    #[arg(long, default_value_t = FIRST_PORT)]
    port: u16,
    /// Where each process has its folder, such as /var/lib/clockwork for the systemd units [default: beside the file]
    #[arg(long, value_name = "DIR", requires = "hosts")]
    data_dir: Option<PathBuf>,
    /// Set any key of the cluster file, such as `disk_budget=20GiB`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Only write the file, so that it can be edited before the configuration fixes its settings, or for a restore
    #[arg(long)]
    no_configuration: bool,
    /// Make no certificates, because they will come from an authority of your own (see SECURITY.md)
    #[arg(long, conflicts_with = "configuration")]
    own_authority: bool,
    /// Only create the configuration, for an existing file, on its running arbiter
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
    let grid = config::grid(replicas, 1)?;
    let addresses = addresses_on(vec!["localhost"; grid.size() + 1], FIRST_PORT)?;
    let draft = Draft::new(grid, &addresses[grid.size()][0], |node| addresses[node.index()].clone());
    let trial = draft.with(&args.overrides).check(&args.cluster.path)?;
    let shards = demand.fewest_shards(replicas, Spread::of(&trial))?;
    let hosts = config::grid(replicas, shards)?.size();
    let shards = if shards == 1 { "one shard".to_owned() } else { format!("{shards} shards") };
    say!("This takes {replicas} replicas of {shards}: {hosts} machines, besides the arbiter's.");
    say!("To write the cluster file, run this again with --hosts, and --arbiter or --etcd.");
    Ok(())
}

fn write_file(args: &Args) -> anyhow::Result<()> {
    let path = &args.cluster.path;
    ensure!(
        !path.exists(),
        "{} exists and may name a live cluster; choose another --cluster",
        path.display()
    );
    let (draft, warnings) = args.fit(args.draft()?.with(&args.overrides))?;
    let cluster = draft.check(path)?;
    let has_configuration =
        !args.no_configuration && cluster.arbiter.built_in().is_some_and(is_on_this_machine);
    if !args.own_authority {
        let authority = Authority::create(&cluster.certificates.folder, cluster.id, cluster.grid)?;
        if let Some(etcd) = cluster.own_etcd() {
            authority.certify_etcd(&etcd.secure_hosts(), SystemTime::now() + DEFAULT_LIFETIME)?;
        }
    }
    draft.write(path)?;
    if has_configuration {
        arbiter::initialize(&cluster, HashKey::new(rand::random()))
            .with_context(|| format!("wrote {}, but no configuration", path.display()))?;
    }

    say!("Wrote {} for cluster {}.", path.display(), cluster.id);
    say_budgets(&cluster);
    if has_configuration {
        say!("Created the arbiter's configuration in {}.", cluster.arbiter.data_dir.display());
    }
    say_who_needs_which_files(&cluster, args.own_authority);
    say!("Then run:\n\n{}", table(["HOST", "COMMAND"], first_commands(&cluster, path, has_configuration)));
    if args.no_configuration {
        say!(
            "\nTo start from a backup, leave out `init --configuration` and follow `clockwork restore --help`."
        );
    }
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

fn say_who_needs_which_files(cluster: &Cluster, has_own_authority: bool) {
    let certificates = &cluster.certificates.folder;
    if has_own_authority {
        say!("Put the certificates in {}.", certificates.0.display());
    } else {
        say!("Made the certificates. Keep {} away from the hosts.", certificates.authority().display());
    }
    say!("Give every host the file, authorities.pem, revoked.pem and its own file from holders/.");
    if cluster.own_etcd().is_some() {
        say!(
            "From etcd/, all need authorities.pem, nodes and operators client.pem, and each member its host's file."
        );
    }
}

/// Each with the host to run it on.
fn first_commands(cluster: &Cluster, path: &Path, has_configuration: bool) -> Vec<[String; 2]> {
    let command =
        |host: &str, words: &str| [host.into(), format!("clockwork {words} --cluster {}", path.display())];
    let mut steps =
        Vec::from_iter(cluster.arbiter.built_in().map(|address| command(address.host(), "arbiter")));
    let members = cluster.own_etcd().into_iter().flat_map(|etcd| etcd.members.iter().enumerate());
    steps.extend(
        members.map(|(index, it)| command(it.url.address().host(), &format!("arbiter --member {index}"))),
    );
    steps.extend((!has_configuration).then(|| command("any, once", "init --configuration")));
    steps.extend(
        cluster.nodes.iter().map(|node| command(node.frames.host(), &format!("node --name {}", node.name))),
    );
    steps
}

impl Args {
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
            draft = draft.with(&network::tuning_for(slot)).with(&self.overrides);
        }
        let Some(demand) = &self.demand else { return Ok((draft, warnings)) };

        let spread =
            Spread { nodes_on_a_machine: placement.most_nodes_on_a_machine(), ..Spread::of(&cluster) };
        let budgets = demand.budgets(spread).or_else(|shortage| {
            let shards = demand.fewest_shards(self.replicas, spread)?;
            bail!("{shortage}; give each replica set {shards} hosts of its own")
        })?;
        warnings.extend(demand.lack_of_cores(spread));
        let slot = draft.check(path)?.settings.slot();
        let flows = [
            Override::new("frame_bytes", demand.frame_bytes(cluster.grid, slot)),
            Override::new("copy_bytes_per_s", budgets.copy_bytes_per_s()),
        ];
        Ok((draft.with(&budgets.overrides()).with(&flows).with(&self.overrides), warnings))
    }

    fn draft(&self) -> anyhow::Result<Draft> {
        let (hosts, replicas) = (self.hosts.len(), usize::from(self.replicas));
        ensure!(
            hosts.is_multiple_of(replicas),
            "{hosts} hosts cannot be shared evenly by {replicas} replica sets; change --hosts or --replicas"
        );
        let grid = config::grid(self.replicas, u8::try_from(hosts / replicas).unwrap_or(u8::MAX))?;

        let all = self.hosts.iter().map(String::as_str).chain(self.arbiter.as_deref());
        let by_process = addresses_on(all, self.port)?;
        let arbiter = self.etcd.first().map_or_else(|| &by_process[hosts][0], EtcdUrl::address);
        let draft = Draft::new(grid, arbiter, |node| by_process[node.index()].clone());
        let folders = self.data_dir.iter().flat_map(|folder| {
            let names = grid
                .nodes()
                .iter()
                .map(move |node| ("nodes.", grid.name(node)))
                .chain([("", "arbiter".into())]);
            names.map(|(table, name)| {
                Override::new(&format!("{table}{name}.data_dir"), folder.join(name).display())
            })
        });
        let draft = if self.etcd.is_empty() { draft } else { draft.with_etcd(&self.etcd) };
        Ok(draft.with(&folders.collect::<Vec<_>>()))
    }
}

fn is_on_this_machine(address: &Address) -> bool {
    address.resolve().is_ok_and(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
}

/// A new cluster's configuration, given to one that has run before, would let empty nodes start a second ledger.
fn create_configuration(cluster: &Cluster) -> anyhow::Result<()> {
    let mut arbiter = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?);
    if let Some(configuration) = arbiter.report()?.configuration {
        say!(
            "The arbiter already has a configuration, of epoch {}. Nothing was changed.",
            configuration.epoch
        );
        return Ok(());
    }
    ensure_no_node_is_past(cluster, Epoch(0))?;
    arbiter.create(&Configuration::genesis(cluster.id, cluster.settings, HashKey::new(rand::random())))?;
    say!("Created the configuration of cluster {}. Its nodes can now serve.", cluster.id);
    Ok(())
}

/// Fails if a node that answers has seen a later epoch than the `first`.
pub fn ensure_no_node_is_past(cluster: &Cluster, first: Epoch) -> anyhow::Result<()> {
    for (node, configuration) in
        survey(cluster.grid.nodes(), |node| server::admin::configuration(cluster, node))
    {
        if let Ok(Some(Configuration { epoch, .. })) = configuration {
            ensure!(
                epoch <= first,
                "this cluster is not new, as {} has seen epoch {epoch}; run `clockwork recover rebuild-configuration`",
                cluster.grid.name(node)
            );
        }
    }
    Ok(())
}
