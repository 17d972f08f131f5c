//! `clockwork move` and `clockwork replica`. They change the cluster file and the certificates on this machine.
//! Running processes follow both, once the operator has copied them to their hosts.
//!
//! A drain may take minutes, in which somebody may edit the file. So it is read again just before it is written.

use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use config::{Cluster, Draft, NodeConfig, Override, Size};
use protocol::change::Change::{AddReplicaSet, RemoveReplicaSet};
use serde_json::json;
use server::admin::{self, Lineup};
use tls::{Authority, DEFAULT_LIFETIME, Identity, Role, TrustError};
use types::{Grid, NodeId, NodeSet, ReplicaId};

use super::drain::{drain, expect_dispensable, is_gone, read_configurations, wait_until_drained};
use super::feed::OlderFeed;
use super::harm::expect_harmless;
use super::output_mode::{OutputMode, name_list};
use super::successor::{hand_over, is_counted, is_needed_as_copy, is_retired_replica};
use super::wait::Timeout;
use crate::cluster_file::{ClusterFile, names};
use crate::hosts::{FIRST_PORT, addresses_on, first_free_port, free_addresses_on};
use crate::output::table;
use crate::placement::Placement;
use crate::survey::survey;

/// Processes that read this very file have taken it up by then, even on a busy machine.
const TIME_TO_FOLLOW_FILE: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct MoveArgs {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Such as r1s0 or router2. It may be running, or gone for good
    node: String,
    #[command(flatten)]
    host: NewHost,
    // This saves one of a move's two copies, and needs no spare with room. The time was not measured. It is off because
    // the shard then has a replica fewer until the copy ends. Turn it on if no spare has room, and keep the old disk.
    // See journal/bugs/move-drains-before-it-copies.md.
    /// Do not have a spare copy the shard first. The old disk is then needed, should a replica fail before the new host has its copy
    #[arg(long)]
    drain_first: bool,
    /// The first of its five ports there [default: the first of 7400, 7410, ... that no other process has]
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    older_feed: OlderFeed,
    #[command(flatten)]
    output_mode: OutputMode,
}

#[derive(Debug, clap::Args)]
pub struct NewHost {
    /// Its new host
    #[arg(long)]
    pub host: String,
    /// The name of the new host's machine, if the host's own does not tell it [default: that of the other processes there]
    #[arg(long)]
    machine: Option<String>,
    /// The new host's zone [default: that of the other processes there, or else its usual one]
    #[arg(long)]
    zone: Option<String>,
    #[command(flatten)]
    site: NewSite,
}

#[derive(Debug, clap::Args)]
pub struct NewSite {
    /// In a cluster with sites: the site of the new hosts, or one for each of them
    #[arg(long, value_name = "SITE,...", value_delimiter = ',')]
    site: Vec<String>,
}

impl NewSite {
    /// Puts the processes with these `names` in their sites.
    pub fn place(&self, names: impl IntoIterator<Item = String>, draft: Draft) -> anyhow::Result<Draft> {
        let (names, sites) = (Vec::from_iter(names), &self.site);
        ensure!(sites.len() <= 1 || sites.len() == names.len(), "give --site one site, or one for each host");
        let key = |(name, site): (&String, &String)| {
            Override::new(&format!("{}.site", config::table_of(name)), toml::Value::from(&**site))
        };
        Ok(draft.with(&Vec::from_iter(names.iter().zip(sites.iter().cycle()).map(key))))
    }
}

impl NewHost {
    /// The old `machine` and `zone` say nothing of the new host.
    pub fn place(&self, cluster: &Cluster, process: &str, draft: Draft) -> anyhow::Result<Draft> {
        let there = cluster.processes().filter(|it| it.frames.host() == self.host);
        // The process itself is among them if only its ports change.
        let neighbour = there.max_by_key(|it| (it.name == process, it.machine.is_some()));
        let given =
            [("machine", &self.machine), ("zone", &self.zone)].into_iter().filter_map(|(key, name)| {
                let key = format!("{}.{key}", config::table_of(process));
                Some(Override::new(&key, format_args!("{:?}", name.as_ref()?)))
            });
        let draft = draft.with_place_like(process, neighbour.map(|it| &*it.name));
        self.site.place([process.to_owned()], draft.with(&given.collect::<Vec<_>>()))
    }
}

#[derive(Debug, clap::Subcommand)]
pub enum ReplicaCommand {
    /// Put one more replica set (a node of every shard) in the cluster file, and issue its certificates
    Add {
        #[command(flatten)]
        cluster: ClusterFile,
        /// A host for each shard. A host may repeat
        #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
        hosts: Vec<String>,
        #[command(flatten)]
        site: NewSite,
        /// The first port on each host, unless the cluster file uses it. A node takes five
        #[arg(long, default_value_t = FIRST_PORT)]
        port: u16,
        #[command(flatten)]
        output_mode: OutputMode,
    },
    /// Drain the replica set with the highest number, take it out of the cluster file, and revoke its certificates
    Remove {
        #[command(flatten)]
        cluster: ClusterFile,
        #[command(flatten)]
        timeout: Timeout,
        #[command(flatten)]
        older_feed: OlderFeed,
        #[command(flatten)]
        output_mode: OutputMode,
    },
}

pub fn move_node(args: &MoveArgs) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(&args.cluster)?;
    let path = &args.cluster.path;
    let process = before.find(&args.node)?;
    let moved = NodeSet::only(process);
    let port = args.port.unwrap_or_else(|| first_free_port(&before, &args.host.host, Some(&args.node)));
    let addresses = addresses_on([&*args.host.host], port)?;
    let draft = || {
        anyhow::Ok(
            args.host.place(&before, &args.node, Draft::read(path)?)?.with_node(&args.node, &addresses[0]),
        )
    };
    draft()?.check(path)?;
    let holder = before.certificates.folder.holder(before.identity_of(process).name());
    expect_writable_certificates(&before, Some(holder))?;
    let mut successor = None;
    if is_gone(&before, process)? {
        args.older_feed.expect_no_member_short(&before, moved)?;
        args.output_mode.say(format!(
            "{} is down, and its shard still counts on its disk. If that disk is sound, put its folder on the new host before you start it.",
            args.node
        ));
    } else {
        expect_dispensable(&before, moved)?;
        if (moved & before.grid.router_ids()).is_empty() {
            args.older_feed.expect_kept_without(&before, moved)?;
        }
        successor = args.take_out(&before, process)?;
        // A copy may take minutes, in which another disk may have been lost.
        args.older_feed
            .expect_members_have_it(&before, moved)
            .with_context(|| format!("nothing was moved, so start {} again", args.node))?;
    }
    // Two processes with one name would keep taking each other's keys for frames.
    let revoked = revoke(&before, moved, args.output_mode)?;
    let after = write(&draft()?, &args.cluster, args.output_mode)?;
    args.tell_place(before.node(process), after.node(process));
    let issued = issue(&after, moved, args.output_mode)?;
    Change { drained: moved, revoked, new: moved, issued }.tell(&after, &args.cluster, args.output_mode);
    if let Some(heir) = successor.map(|it| after.grid.name(it)) {
        args.output_mode.say(format!(
            "{} will be a spare. To give it its replica back, then run `clockwork drain {heir} --hand-over`, and start {heir} again.",
            args.node
        ));
    }
    Ok(())
}

impl MoveArgs {
    /// Drains the process. Returns the spare that has its place, if the shard needed one.
    fn take_out(&self, cluster: &Cluster, process: NodeId) -> anyhow::Result<Option<NodeId>> {
        if is_needed_as_copy(cluster, process)? && !self.drain_first {
            let successor = hand_over(cluster, process, self.timeout, self.output_mode);
            return successor
                .map(Some)
                .context("nothing was moved (--drain-first does without a spare's copy)");
        }
        ensure!(
            self.drain_first
                || !is_retired_replica(cluster, process)?
                || admin::process_status(cluster, process).is_err(),
            "nothing was moved, as {} has yet to catch up and its shard counts on its disk; run `clockwork wait` first, \
             or add --drain-first and keep that disk",
            self.node
        );
        drain(cluster, NodeSet::only(process), self.timeout, self.output_mode)?;
        if is_counted(cluster, process)? {
            self.output_mode.say(format!(
                "KEEP the old disk of {}. It counts as a copy until `clockwork wait` ends.",
                self.node
            ));
        }
        Ok(None)
    }

    fn tell_place(&self, old: &NodeConfig, new: &NodeConfig) {
        if (&old.machine, &old.zone) != (&new.machine, &new.zone) {
            let machine = new.machine.as_deref().unwrap_or(new.frames.host());
            self.output_mode.say(format!(
                "{} now counts as on machine `{machine}` in zone `{}`. If that is wrong, correct its table before you copy the file.",
                new.name, new.zone
            ));
        }
    }
}

pub fn change_replicas(command: &ReplicaCommand) -> anyhow::Result<()> {
    match command {
        ReplicaCommand::Add { cluster, hosts, site, port, output_mode } => {
            add(cluster, hosts, site, *port, *output_mode)
        }
        ReplicaCommand::Remove { cluster, timeout, older_feed, output_mode } => {
            remove(cluster, *timeout, *older_feed, *output_mode)
        }
    }
}

fn add(
    file: &ClusterFile,
    hosts: &[String],
    site: &NewSite,
    port: u16,
    output_mode: OutputMode,
) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(file)?;
    let Grid { replicas, shards, routers, spares } = before.grid;
    ensure!(hosts.len() == usize::from(shards), "a replica has {shards} nodes; give --hosts one for each");
    ensure!(
        site.site.is_empty() == before.sites().is_empty(),
        "give --site if the cluster has sites, and only then"
    );
    let grid = config::grid(replicas + 1, shards, routers.into(), spares.into())?;
    expect_harmless(&before, AddReplicaSet)?;
    let added = grid.nodes() - before.grid.nodes();
    let mut draft =
        site.place(added.iter().map(|it| grid.name(it)), with_replicas(file, &before, grid.replicas)?)?;
    for (node, addresses) in added.iter().zip(free_addresses_on(&before, hosts, port)?) {
        let (name, peer) = (grid.name(node), grid.name(grid.node(ReplicaId(0), grid.shard_of(node))));
        draft = draft.with_node(&name, &addresses).with_folder_like(&name, &peer);
    }
    // A layout that is wrong for the sites gets its own advice, when it is written.
    let any_layout = before.tuning.min_sites.map(|_| Override::new("stops_with_site", true));
    draft.clone().with(any_layout.as_slice()).check(&file.path).with_context(|| {
        format!(
            "the fixed settings do not allow {} replicas; restore a backup into a new cluster",
            grid.replicas
        )
    })?;
    add_processes(&draft, added, file, output_mode)
}

/// The file is written last, so a command that was interrupted or has failed can be repeated.
pub fn add_processes(
    draft: &Draft,
    added: NodeSet,
    file: &ClusterFile,
    output_mode: OutputMode,
) -> anyhow::Result<()> {
    let issued = issue(&draft.check(&file.path)?, added, output_mode)?;
    let after = write(draft, file, output_mode)?;
    Change { new: added, issued, ..Change::default() }.tell(&after, file, output_mode);
    Ok(())
}

fn remove(
    file: &ClusterFile,
    timeout: Timeout,
    older_feed: OlderFeed,
    output_mode: OutputMode,
) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(file)?;
    let grid = Grid { replicas: before.grid.replicas - 1, ..before.grid };
    let removed = before.grid.nodes() - grid.nodes();
    let without =
        |draft| removed.iter().fold(draft, |draft: Draft, node| draft.without_node(&grid.name(node)));
    let draft = || with_replicas(file, &before, grid.replicas).map(without);
    draft()?
        .check(&file.path)
        .with_context(|| format!("this cluster cannot have {} replicas", grid.replicas))?;
    expect_writable_certificates(&before, None)?;
    expect_own_places(&before, removed)?;
    let in_children = last_replicas_of_children(&before)?;
    let leaving = removed | in_children;
    expect_enough_replicas(&before, leaving)?;
    // With no witness to stand in, a replica can go only once the others' files have a lower `min_copies`.
    let needs_file = grid.spares == 0 && before.settings.min_copies > grid.replicas;
    if !needs_file {
        expect_dispensable(&before, removed)?;
    }
    older_feed.expect_kept_without(&before, leaving)?;
    if needs_file {
        return remove_by_file(&before, &draft()?, file, timeout, output_mode);
    }
    drain(&before, removed, timeout, output_mode)?;
    // A replica may have been left out during the drain, and the drained disks would then be counted on again.
    expect_enough_replicas(&before, leaving)
        .and_then(|()| older_feed.expect_members_have_it(&before, leaving))
        .with_context(|| format!("start {} again", names(&before, removed)))?;
    let revoked = revoke(&before, removed, output_mode)?;
    let after = write(&draft()?, file, output_mode)?;
    if !in_children.is_empty() {
        let spares = names(&before, in_children);
        output_mode.say(format!("{spares} will drain when the new file arrives, and be spares again."));
    }
    if grid.replicas == 1 {
        eprintln!(
            "warning: one replica of each shard is left, so any failure stops payments, and a lost disk loses accounts"
        );
    }
    Change { drained: removed, revoked, ..Change::default() }.tell(&after, file, output_mode);
    Ok(())
}

/// The spares that have the last replica set's places in the shards that come from splits.
fn last_replicas_of_children(cluster: &Cluster) -> anyhow::Result<NodeSet> {
    let (grid, configurations) = (cluster.grid, read_configurations(cluster, cluster.grid.spare_ids())?);
    let children = configurations.iter().filter(|it| grid.is_child(it.shard));
    Ok(children.filter_map(|it| grid.process(it.holder_of(grid.replicas - 1), it.shard)).collect())
}

/// The nodes drain by themselves when the file reaches their hosts. Until then they are members, and need their certificates.
fn remove_by_file(
    before: &Cluster,
    draft: &Draft,
    file: &ClusterFile,
    timeout: Timeout,
    output_mode: OutputMode,
) -> anyhow::Result<()> {
    let after = write(draft, file, output_mode)?;
    let removed = before.grid.nodes() - after.grid.nodes();
    thread::sleep(TIME_TO_FOLLOW_FILE);
    // A removed node that drains has the file. One that is dead cannot tell, and then only the rest of its shard can. Those keep
    // their old number of replicas until it has left, which may wait some seconds for the next epoch.
    let is_unaware = |node| match admin::process_status(before, node) {
        Ok(report) => !report.is_draining(),
        Err(_) => before.grid.home_nodes(before.grid.shard_of(node)).without(node).iter().any(|other| {
            let status = admin::process_status(before, other).ok().and_then(|report| report.status);
            status.is_some_and(|it| it.replicas != after.grid.replicas)
        }),
    };
    if survey(removed, is_unaware).iter().any(|&(_, is_unaware)| is_unaware) {
        Change::default().tell(&after, file, output_mode);
        let names = names(before, removed);
        output_mode.say(format!(
            "{names} will then drain. When `clockwork wait` has ended, run `clockwork certificate revoke {}`, and copy revoked.pem to every host.",
            names.replace(',', " ")
        ));
        return Ok(());
    }
    wait_until_drained(before, removed, timeout, output_mode)?;
    let revoked = revoke(before, removed, output_mode)?;
    Change { drained: removed, revoked, ..Change::default() }.tell(&after, file, output_mode);
    Ok(())
}

/// The replicas that stay must be members. They must be in two sites too, which the file does not show once a spare has replaced one.
fn expect_enough_replicas(cluster: &Cluster, removed: NodeSet) -> anyhow::Result<()> {
    expect_harmless(cluster, RemoveReplicaSet(removed))?;
    for configuration in read_configurations(cluster, removed)? {
        let lineup = Lineup::recorded(&configuration, cluster.grid);
        let staying = (lineup.replicas() - removed) & cluster.grid.with_disks();
        let risks = cluster.risks_with_replicas(configuration.shard, staying);
        if let Some(risk) = risks.iter().find(|it| it.harm.loses_answers() && !cluster.sites().is_empty()) {
            bail!(
                "nothing was removed, as with only {} {risk}; first give the place of one of them to another site, with \
                 `clockwork drain NAME --hand-over`",
                names(cluster, staying)
            );
        }
    }
    Ok(())
}

/// A replica set is removed by its nodes' names, so those must still be the ones that have its places, and no others.
fn expect_own_places(cluster: &Cluster, removed: NodeSet) -> anyhow::Result<()> {
    for configuration in read_configurations(cluster, removed)? {
        let (shard, roster) = (configuration.shard, Lineup::recorded(&configuration, cluster.grid).roster);
        let last = cluster.grid.replicas - 1;
        ensure!(
            !configuration.recruits.contains_key(&last),
            "nothing was changed, as a replica of shard {} is being replaced; run `clockwork wait` first",
            shard.0
        );
        if cluster.grid.is_child(shard) {
            let in_the_way = names(cluster, roster & removed);
            ensure!(
                in_the_way.is_empty(),
                "nothing was changed, as {in_the_way} has a place in shard {}; run `clockwork drain {in_the_way} --hand-over`, and \
                 repeat this",
                shard.0
            );
            continue;
        }
        let [home, holder] =
            [ReplicaId(last), configuration.holder_of(last)].map(|it| cluster.grid.node(it, shard));
        // A node that has another place must leave that before it can take its own.
        let in_the_way =
            (roster & removed).without(holder).iter().next().or((holder != home).then_some(holder));
        if let Some(in_the_way) = in_the_way {
            bail!(
                "nothing was changed, as replacements have moved the replicas of shard {} to {}; {} must have its own place back, \
                 so see that it runs, run `clockwork drain {name} --hand-over`, start {name} again, and repeat this",
                shard.0,
                names(cluster, roster),
                cluster.grid.name(home),
                name = cluster.grid.name(in_the_way)
            );
        }
    }
    Ok(())
}

/// The cluster, and a lock that keeps other changes away from its file.
pub fn load_alone(file: &ClusterFile) -> anyhow::Result<(File, Cluster)> {
    let path = file.path.display();
    // This is for the better message if there is no such file. Only what is read under the lock counts.
    file.load()?;
    // The file is written last, after processes have been stopped.
    durable::expect_replaceable(&file.path)
        .with_context(|| format!("nothing was changed, as {path} cannot be replaced"))?;
    match durable::try_lock(&file.path) {
        Ok(lock) => Ok((lock, file.load()?)),
        Err(TryLockError::WouldBlock) => {
            anyhow::bail!("another command is changing {path}; run this again when it has ended")
        }
        Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {path}")),
    }
}

/// `frame_bytes` is fixed, and its default depends on the number of replicas, so it is written down. `min_copies` follows the
/// replicas, unless a test cluster has set it lower. It never falls to one by itself.
fn with_replicas(file: &ClusterFile, cluster: &Cluster, replicas: u8) -> anyhow::Result<Draft> {
    let frame_bytes = Override::new("frame_bytes", Size(cluster.settings.frame_bytes.into()));
    let follows = cluster.settings.min_copies == cluster.grid.replicas && replicas > 1;
    let min_copies =
        Override::new("min_copies", if follows { replicas } else { cluster.settings.min_copies });
    Ok(Draft::read(&file.path)?.with(&[Override::new("replicas", replicas), frame_bytes, min_copies]))
}

pub fn write(draft: &Draft, file: &ClusterFile, output_mode: OutputMode) -> anyhow::Result<Cluster> {
    let cluster = file.write(draft)?;
    output_mode.say(format!("Wrote {}.", file.path.display()));
    let placement = Placement::of(&cluster);
    placement.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
    // A change may take several steps, so a layout that `init` would refuse gets only a warning here.
    for weakness in placement.weaknesses().into_iter().filter(|_| !cluster.allow_faults) {
        eprintln!("warning: {}", weakness.advice());
    }
    Ok(cluster)
}

/// `None` if the authority is the operator's own, or is kept on another machine.
fn authority(cluster: &Cluster) -> Result<Option<Authority>, TrustError> {
    match Authority::open(&cluster.certificates.folder, cluster.id) {
        Err(TrustError::NoAuthority(_)) => Ok(None),
        opened => opened.map(Some),
    }
}

/// A revocation, and the file of a new `holder`, are written only after processes have been stopped.
pub fn expect_writable_certificates(cluster: &Cluster, holder: Option<PathBuf>) -> anyhow::Result<()> {
    let Some(_locked) = authority(cluster).context("nothing was changed")? else { return Ok(()) };
    let folder = &cluster.certificates.folder;
    let own = folder.authority().read_dir()?.flatten().map(|it| it.path());
    let own: Vec<_> = own.filter(|it| it.extension().is_some_and(|it| it == "pem")).collect();
    own.into_iter()
        .chain([folder.revoked()])
        .chain(holder)
        .filter(|it| it.parent().is_some_and(|it| it.exists()))
        .try_for_each(|path| {
            durable::expect_replaceable(&path)
                .with_context(|| format!("nothing was changed, as {} cannot be replaced", path.display()))
        })
}

fn identities(cluster: &Cluster, nodes: NodeSet) -> Vec<Identity> {
    nodes.iter().map(|node| cluster.identity_of(node)).collect()
}

/// Returns the nodes for which it could be done here.
pub fn revoke(cluster: &Cluster, nodes: NodeSet, output_mode: OutputMode) -> anyhow::Result<NodeSet> {
    let (holders, names) = (identities(cluster, nodes), names(cluster, nodes));
    let Some(mut authority) = authority(cluster)? else {
        output_mode
            .say(format!("The authority is not here. Have it revoke the certificates that {names} had."));
        return Ok(NodeSet::EMPTY);
    };
    authority.revoke(|issued| holders.contains(&issued.certificate.identity))?;
    output_mode.say(format!("Revoked the certificates that {names} had."));
    Ok(nodes)
}

/// Returns the nodes for which it could be done here.
fn issue(cluster: &Cluster, nodes: NodeSet, output_mode: OutputMode) -> anyhow::Result<NodeSet> {
    let holders = identities(cluster, nodes);
    let Some(mut authority) = authority(cluster)? else {
        output_mode.say(format!(
            "The authority is not here. Have it issue certificates for {}.",
            names(cluster, nodes)
        ));
        return Ok(NodeSet::EMPTY);
    };
    authority.issue(&holders, SystemTime::now() + DEFAULT_LIFETIME)?;
    for holder in holders {
        output_mode.say(format!("Wrote {}.", cluster.certificates.folder.holder(holder.name()).display()));
    }
    Ok(nodes)
}

/// What has been done, and so what is left to the operator.
#[derive(Default)]
pub struct Change {
    pub drained: NodeSet,
    pub revoked: NodeSet,
    /// Nodes that are yet to be started.
    pub new: NodeSet,
    pub issued: NodeSet,
}

impl Change {
    pub fn tell(&self, cluster: &Cluster, file: &ClusterFile, output_mode: OutputMode) {
        let new = || self.new.iter().map(|node| cluster.node(node));
        output_mode.report(&json!({
            "replicas": cluster.grid.replicas,
            "drained": name_list(cluster, self.drained),
            "revoked": name_list(cluster, self.revoked),
            "issued": name_list(cluster, self.issued),
            "start": new().map(|node| json!({ "name": node.name, "host": node.frames.host() })).collect::<Vec<_>>(),
        }));
        let list = if self.revoked.is_empty() { "" } else { " and revoked.pem" };
        output_mode.say(format!(
            "Copy the cluster file{list} to every host, gateways and edges too. Nothing needs a restart."
        ));
        if !self.new.is_empty() {
            let steps = self.new.iter().zip(new()).map(|(id, node)| {
                let command = format!(
                    "clockwork {} --name {} --cluster {}",
                    Role::of(id),
                    node.name,
                    file.path.display()
                );
                [node.frames.host().to_owned(), command]
            });
            output_mode.say("Give each new host authorities.pem, revoked.pem and its own file from holders/ as well. Then run:");
            output_mode.say(format!(
                "\n{}\n\n`clockwork wait` ends when they serve.",
                table(["HOST", "COMMAND"], steps)
            ));
        }
    }
}
