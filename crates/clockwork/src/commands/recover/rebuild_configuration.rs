//! `clockwork recover rebuild-configuration`, which begins new chains at the voters. [`protocol::recover::rebuild_configuration`] decides, and says why that
//! is safe.

use anyhow::{anyhow, bail};
use arbiter::Arbiter;
use archive::Notice;
use config::Cluster;
use protocol::recover::{RebuildRefusal, Testimonies, rebuild_configuration, settle_split, vouching};
use protocol::{Stage, Status};
use server::admin::{self, AdminError, Shards};
use tls::Role;
use types::{Configuration, Epoch, NodeId, NodeSet, ReplicaSet, ShardId};

use super::{each_shard, gather_testimonies, involved};
use crate::archive_notice::ArchiveNotice;
use crate::cluster_file::{ClusterFile, names, select};
use crate::output::say;
use crate::survey::survey;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Go on without the word of these nodes. If one has seen a later epoch, its answers may be lost
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    risk_lost_answers_without: Vec<String>,
    #[command(flatten)]
    notice: ArchiveNotice,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = &args.cluster.load()?;
    let excused = select(cluster, args.risk_lost_answers_without.iter().map(String::as_str))?;
    let mut arbiter = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?);
    let (known, lost) = lost_shards(cluster, &mut arbiter)?;
    if lost.is_empty() && !arbiter.cluster_record().is_ok_and(|it| it.is_some()) {
        arbiter.rebuild(&[])?;
        say!("The arbiter has the cluster's own record again. No shard's configuration was lost.");
    } else if lost.is_empty() {
        say!(
            "A quorum of the voters has the newest configuration of every shard, so there is nothing to rebuild."
        );
    }
    rebuild(args, cluster, &mut arbiter, &known, &lost, excused)?;
    // A parent's configuration may have a child that no replica has told of.
    let (known_now, mut lost) = lost_shards(cluster, &mut arbiter)?;
    lost.retain(|&shard| !known.shards.ids().contains(shard));
    rebuild(args, cluster, &mut arbiter, &known_now, &lost, excused)?;
    let blank = statuses(cluster).0.into_iter().filter(|it| !it.is_witness && it.epoch == Epoch(0));
    Ok(arbiter.rebuild_reservations(blank.map(|it| it.shard).collect())?)
}

/// The shards that the voters and the processes have told of.
struct Known {
    shards: Shards,
    /// These did not answer then, and may have a shard that nobody else knows.
    unasked: NodeSet,
}

/// Of every replica and witness that answers, and the processes that do not.
fn statuses(cluster: &Cluster) -> (Vec<Status>, NodeSet) {
    let reports = survey(cluster.grid.with_disks(), |process| admin::process_status(cluster, process));
    let silent = reports.iter().filter(|(_, report)| report.is_err()).map(|&(process, _)| process).collect();
    (reports.iter().flat_map(|(_, report)| report).flat_map(|it| it.statuses()).cloned().collect(), silent)
}

/// A parent comes before its children, whose numbers are higher.
fn rebuild(
    args: &Args,
    cluster: &Cluster,
    arbiter: &mut Arbiter,
    Known { shards: known, unasked }: &Known,
    lost: &[ShardId],
    excused: NodeSet,
) -> anyhow::Result<()> {
    // Only now that the voters are known to give out nothing new can no node come by a later configuration than it testifies to.
    each_shard(lost, |shard| {
        let parent = known.configuration(shard).and_then(|it| arbiter.last_shown(it.origin()?.parent));
        let first = parent.as_ref().and_then(|it| it.child(shard));
        let (newest, is_risk) = newest_at_nodes(cluster, shard, first, excused, *unasked)?;
        // One voter is no quorum, but what it has was stored once.
        let shown =
            arbiter.last_shown(shard).filter(|it| it.epoch >= newest.epoch && !it.is_at_odds_with(&newest));
        let (newest, is_split_risked) = with_split_settled(cluster, shown.unwrap_or(newest), excused)?;
        let is_risk = is_risk || is_split_risked;
        let mut splits = known.configurations().filter_map(Configuration::origin);
        if let Some(split) = splits.find(|it| it.parent == shard && !newest.splits.contains(it)) {
            bail!(
                "nothing was changed for shard {}, as its nodes know only of epochs before it gave half of its accounts to shard {}; \
                 start one that has a later folder, or restore a backup",
                shard.0,
                split.child.0
            );
        }
        if is_risk {
            args.notice.post(cluster, Notice::Risk)?;
        }
        let (epoch, is_rebuilt_at_risk) = (newest.epoch, is_risk || newest.is_rebuilt_at_risk);
        arbiter.rebuild(&[Configuration { is_rebuilt_at_risk, ..newest }])?;
        say!("The arbiter has the configuration of epoch {epoch} again, for shard {}.", shard.0);
        Ok(())
    })
}

/// Every shard, and those for which the voters have no quorum, no configuration, or an older one than some node had before they were asked.
fn lost_shards(cluster: &Cluster, arbiter: &mut Arbiter) -> anyhow::Result<(Known, Vec<ShardId>)> {
    let (statuses, unasked) = statuses(cluster);
    let is_current = |stored: &Configuration| {
        statuses.iter().all(|it| it.shard != stored.shard || it.epoch <= stored.epoch)
    };
    let known = Shards::learn_from(cluster, arbiter);
    let mut reading =
        statuses.iter().filter(|it| it.progress.is_some_and(|it| it.stage == Stage::Recovering));
    if let Some(status) = reading.find(|it| !known.ids().contains(it.shard)) {
        bail!(
            "a replica of shard {} is still reading its disk, and may know of a split; run this again",
            status.shard.0
        );
    }
    let stored = arbiter.report_each(known.ids().iter()).into_iter().map(|it| it.ok()?.configuration);
    let lost = known.ids().iter().zip(stored).filter(|(_, stored)| !stored.as_ref().is_some_and(is_current));
    let lost = lost.map(|(shard, _)| shard).collect();
    Ok((Known { shards: known, unasked }, lost))
}

/// The newest configuration that the shard's processes have, and whether one that is `excused` may have seen a later one.
/// A child has a `first` configuration, from its parent.
fn newest_at_nodes(
    cluster: &Cluster,
    shard: ShardId,
    first: Option<&Configuration>,
    excused: NodeSet,
    unasked: NodeSet,
) -> anyhow::Result<(Configuration, bool)> {
    let (grid, (mut testimonies, silent)) = (cluster.grid, gather_testimonies(cluster, shard));
    let late = grid.nodes_of(shard, testimonies.keys().copied().collect()) & unasked;
    if grid.spares > 0 && !late.is_empty() {
        bail!(
            "nothing was changed for shard {}, as {} had not answered at first, and may know of a split; run this again",
            shard.0,
            names(cluster, late)
        );
    }
    // A replica that still follows the parent has seen no later epoch of the child than the first.
    for testimony in testimonies.values_mut() {
        testimony.configuration = testimony
            .configuration
            .take()
            .and_then(|it| if it.shard == shard { Some(it) } else { first.cloned() });
    }
    let sure = vouching(&testimonies);
    let mut asked = involved(cluster, shard, &testimonies) | sure;
    // Without the word of one that is involved, a later epoch may have had any other process as a member.
    if asked != sure {
        asked = asked | testimonies.keys().copied().collect();
    }
    // A process that is not involved needs no folder of this shard, but it must answer: it may have a child that nobody else remembers.
    asked = asked | silent.iter().filter_map(|&(process, _)| grid.replica_id(process, shard)).collect();
    tell_testimonies(cluster, shard, asked, &testimonies, &silent);
    let excused = asked.filter(|member| excused.contains(grid.node(member, shard)));
    let newest =
        rebuild_configuration(asked, excused, &testimonies).map_err(|why| explain(cluster, shard, why))?;
    Ok((newest.clone(), !(excused - sure).is_empty()))
}

/// Asks the recruits of a split that `parent` prepares whether it has happened. Also returns whether one that is `excused` may know
/// better.
fn with_split_settled(
    cluster: &Cluster,
    parent: Configuration,
    excused: NodeSet,
) -> anyhow::Result<(Configuration, bool)> {
    let Some(splitting) = &parent.splitting else { return Ok((parent, false)) };
    let (shard, (of_child, silent)) = (parent.shard, gather_testimonies(cluster, splitting.child));
    let (mut of_parent, _) = gather_testimonies(cluster, shard);
    of_parent.retain(|&member, _| silent.iter().all(|it| it.0 != cluster.grid.node(member, shard)));
    let excused = parent.split_recruits().filter(|it| excused.contains(cluster.grid.node(it, shard)));
    let settle = |excused| settle_split(&parent, excused, &of_parent, &of_child);
    Ok((settle(excused).map_err(|why| explain(cluster, shard, why))?, settle(ReplicaSet::EMPTY).is_err()))
}

/// Says what each of those that were `asked` has seen, or why it cannot tell.
fn tell_testimonies(
    cluster: &Cluster,
    shard: ShardId,
    asked: ReplicaSet,
    testimonies: &Testimonies,
    silent: &[(NodeId, AdminError)],
) {
    for (member, testimony) in testimonies.iter().filter(|(member, _)| asked.contains(**member)) {
        // One process may testify as a replica and as a witness.
        let (name, role) =
            (member.process_name(shard), if member.is_witness() { " as a witness" } else { "" });
        match testimony.vouched_configuration() {
            Ok(configuration) => say!("{name} has seen epoch {}{role}.", configuration.epoch),
            Err(_) if vouching(testimonies).contains(*member) => say!("{name} has yet to finish its copy."),
            Err(why) => say!("{name} cannot say what it has seen{role}: {why}"),
        }
    }
    for (process, error) in silent.iter().filter(|it| cluster.grid.nodes_of(shard, asked).contains(it.0)) {
        say!("{} cannot say what it has seen: {error}", cluster.grid.name(*process));
    }
}

fn explain(cluster: &Cluster, shard: ShardId, refusal: RebuildRefusal) -> anyhow::Error {
    let number = shard.0;
    match refusal {
        RebuildRefusal::NoConfiguration => anyhow!(
            "no node has a configuration of shard {number}; start the nodes, or for a new cluster run `clockwork init --configuration`"
        ),
        RebuildRefusal::Forked(epoch) => anyhow!(
            "the nodes of shard {number} have different configurations of epoch {epoch}; compare their folders with `clockwork inspect`, \
             and stop the nodes whose history is to be given up"
        ),
        RebuildRefusal::Unheard { nodes, newest }
            if !(cluster.grid.nodes_of(shard, nodes) - cluster.grid.with_disks()).is_empty() =>
        {
            anyhow!(
                "nothing was changed for shard {number}, as epoch {newest} has members that this cluster file lacks; use the file that \
             the nodes have"
            )
        }
        RebuildRefusal::Unheard { nodes, newest } => anyhow!(
            "nothing was changed for shard {number}, as {silent} may have answered in a later epoch than {newest}; start them with \
             their data, or make sure that nothing will run with that data and add --risk-lost-answers-without {silent}",
            silent = names(cluster, cluster.grid.nodes_of(shard, nodes))
        ),
    }
}
