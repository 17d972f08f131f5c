//! `clockwork recover rebuild-configuration`. [`protocol::recover::rebuild_configuration`] decides, and says why that
//! is safe.

use anyhow::anyhow;
use archive::Notice;
use config::Cluster;
use protocol::recover::{RebuildRefusal, Testimonies, may_have_served, rebuild_configuration};
use server::admin::AdminError;
use tls::Role;
use types::{Configuration, Epoch, NodeId, ReplicaSet, ShardId};

use super::{each_shard, gather_testimonies, involved};
use crate::archive_notice::ArchiveNotice;
use crate::cluster_file::{ClusterFile, names, select};
use crate::output::say;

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
    let reports = arbiter.report_each(cluster.grid.shard_ids());
    let in_doubt = cluster
        .grid
        .shards_where(|shard| !reports[shard.index()].as_ref().is_ok_and(|it| it.configuration.is_some()));
    if in_doubt.is_empty() {
        say!(
            "The arbiter has a configuration for every shard and is sure of it, so there is nothing to rebuild."
        );
    }

    // Only now that the arbiter is known to give out nothing can no node come by a later configuration than it testifies to.
    each_shard(&in_doubt.iter().collect::<Vec<_>>(), |shard| {
        let stored = reports[shard.index()].as_ref().ok().and_then(|it| it.configuration.clone());
        let (grid, (testimonies, silent)) = (cluster.grid, gather_testimonies(cluster, shard));
        let mut catch_up = |configuration| arbiter.rebuild(&[configuration]);
        let is_excused = |member| excused.contains(grid.node(member, shard));
        let unanswered = silent.iter().filter_map(|&(process, _)| grid.replica_id(process, shard));
        let everybody: ReplicaSet = unanswered.chain(testimonies.keys().copied()).collect();
        if let Some(first) = stored.as_ref().filter(|it| it.epoch == Epoch(0))
            && let Some(unheard) = may_have_served(everybody, &testimonies)
        {
            let nodes = unheard.filter(|it| !is_excused(it));
            if !nodes.is_empty() {
                return Err(explain(cluster, shard, RebuildRefusal::Unheard { nodes, newest: first.epoch }));
            }
            catch_up(first.clone())?;
            say!("Shard {} begins as a new one.", shard.0);
            return Ok(());
        }
        // A spare that is not involved need not answer, but one that does may have seen the newest epoch.
        let vouching = testimonies.iter().filter(|(_, it)| it.vouched_configuration().is_ok());
        let vouching: ReplicaSet = vouching.map(|(&member, _)| member).collect();
        let mut asked = involved(cluster, &testimonies) | vouching;
        // Without the word of one that is involved, a later epoch may have had any other process as a member.
        if !(asked - vouching).is_empty() {
            asked = asked | everybody;
        }
        tell_testimonies(cluster, shard, asked, &testimonies, &silent);
        let excused = asked.filter(is_excused);
        let newest = rebuild_configuration(asked, excused, &testimonies)
            .map_err(|why| explain(cluster, shard, why))?;
        let newest = stored.as_ref().filter(|it| it.epoch > newest.epoch).unwrap_or(newest);
        // One that comes back with an empty folder is not waited for, so no `accept-loss` need follow.
        let is_risk = !(excused - vouching).is_empty();
        if is_risk {
            args.notice.post(cluster, Notice::Risk)?;
        }
        let was_risk = stored.as_ref().is_some_and(|it| it.epoch == newest.epoch && it.is_rebuilt_at_risk);
        catch_up(Configuration { is_rebuilt_at_risk: is_risk || was_risk, ..newest.clone() })?;
        say!("The arbiter has the configuration of epoch {} again, for shard {}.", newest.epoch, shard.0);
        Ok(())
    })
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
