//! The check before a change. [`protocol::change::weigh`] decides, and this asks the cluster and words the refusal.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use arbiter::VoterState;
use config::{Cluster, voter_name};
use protocol::change::{Change, Harm, Outlook, Voters, weigh};
use server::admin::{self, Shards};
use tls::Role;
use types::{NodeId, NodeSet};

use super::drain::read_configurations;
use crate::cluster_file::names;
use crate::survey::survey;

/// A spare that has just begun to stand by counts once its paths have been tried, which is given this long.
const TIME_FOR_TRIALS: Duration = Duration::from_secs(1);

/// Fails if `change` would stop a shard, or leave it less able to fail over. Returns the members among those that leave.
pub fn expect_harmless(cluster: &Cluster, change: Change) -> anyhow::Result<NodeSet> {
    let started = Instant::now();
    loop {
        let (outlook, touched, members) = look(cluster, change)?;
        match weigh(&outlook, change) {
            Ok(()) => return Ok(members & touched),
            Err(Harm::TooFewCopies { .. }) if started.elapsed() < TIME_FOR_TRIALS => {
                thread::sleep(TIME_FOR_TRIALS / 4)
            }
            Err(harm) => return Err(explain(cluster, touched, harm)),
        }
    }
}

/// Also returns the processes that leave, and the members of their shards.
fn look(cluster: &Cluster, change: Change) -> anyhow::Result<(Outlook, NodeSet, NodeSet)> {
    let grid = cluster.grid;
    let (touched, stops_voter) = match change {
        Change::Drain(leaving) | Change::RemoveReplicaSet(leaving) => (leaving, false),
        Change::AddReplicaSet => (NodeSet::EMPTY, false),
        Change::ReplaceVoter(_) | Change::RemoveVoter(_) => (NodeSet::EMPTY, true),
    };
    let configurations = match change {
        Change::AddReplicaSet if grid.spares > 0 => {
            Shards::learn(cluster)?.configurations().cloned().collect()
        }
        _ => read_configurations(cluster, touched)?,
    };
    let of_each_shard = configurations.iter().map(|it| grid.nodes_of(it.shard, it.member_set()));
    let members =
        of_each_shard.filter(|&it| !(it & touched).is_empty()).fold(NodeSet::EMPTY, |all, it| all | it);
    let loses_member = matches!(change, Change::Drain(_)) && !members.is_empty();
    let asked = (((members & grid.with_disks()) | grid.entry_points()) - touched).filter(|_| loses_member);
    let reports = survey(asked, |process| admin::process_status(cluster, process).ok());
    let reports = || reports.iter().filter_map(|(process, report)| Some((*process, report.as_ref()?)));
    let callers = if stops_voter {
        grid.with_disks()
    } else {
        reports().map(|(process, _)| process).collect::<NodeSet>() & members
    };
    let outlook = Outlook {
        grid,
        spans_sites: cluster.tuning.spans_sites(),
        places: grid.with_disks().iter().map(|it| (it, cluster.place_of(it))).collect(),
        spares_with_room: grid.spare_ids().filter(|it: NodeId| !cluster.node(it).is_witness_only),
        configurations,
        standbys: reports()
            .filter_map(|(process, it)| Some((process, it.status.as_ref()?.standbys)))
            .collect(),
        unheard: reports()
            .filter(|(process, it)| it.is_serving && grid.entry_points().contains(*process))
            .map(|(process, it)| (process, it.forwarder.unheard_replicas))
            .collect(),
        voters: voters_of(cluster, callers, stops_voter)?,
    };
    Ok((outlook, touched, members))
}

/// `callers` are the processes whose reach matters.
fn voters_of(cluster: &Cluster, callers: NodeSet, stops_voter: bool) -> anyhow::Result<Voters> {
    let unreached = admin::unreached_voters(cluster, callers);
    if unreached.is_empty() && !stops_voter {
        return Ok(Voters::default());
    }
    let all = &arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?).survey();
    let answering = || all.iter().filter(|it| it.state != VoterState::Down);
    let named = all.iter().filter(|it| matches!(it.state, VoterState::Serving | VoterState::CutOff));
    Ok(Voters {
        unreached,
        // A voter that has been dropped still has the seats of its own day.
        seated: all.iter().filter(|it| it.named > 0).flat_map(|it| it.roll.seated.iter().copied()).collect(),
        seats: cluster.voters.iter().map(|it| it.number).chain(arbiter::unlisted_voters(all)).collect(),
        running: answering().flat_map(|it| it.roll.heard.iter().copied().chain([it.number])).collect(),
        named: named.map(|it| (it.number, it.missed_by.iter().copied().collect())).collect(),
    })
}

fn explain(cluster: &Cluster, leaving: NodeSet, harm: Harm) -> anyhow::Error {
    let without = names(cluster, leaving);
    match harm {
        Harm::NoReplica(shard) => anyhow!(
            "without {without}, shard {} would have 0 replicas and needs 1; nothing was changed, so bring back another replica first, \
             or add a replica",
            shard.0
        ),
        Harm::TooFewCopies { shard, left, needed } => anyhow!(
            "without {without}, shard {} would have {left} replicas or witnesses and needs {needed}, each on a machine of its own \
             and not all in one site; nothing was changed, so bring back another replica or a spare first, or add one",
            shard.0
        ),
        Harm::Unreached { router, replicas } => anyhow!(
            "{} does not reach {}; nothing was changed, so first check its cluster file and the network",
            cluster.grid.name(router),
            names(cluster, *replicas)
        ),
        Harm::TooFewReplicas { shard, needed, away } => anyhow!(
            "nothing was removed, as shard {} needs {needed} other replicas and is without {}; run `clockwork wait` first",
            shard.0,
            names(cluster, *away)
        ),
        Harm::TooFewSpares(lacking) => anyhow!(
            "nothing was changed, as each shard that comes from a split needs a spare for its new replica, and must keep its witnesses; \
             add {lacking} on further machines with `clockwork spares add` first"
        ),
        Harm::CutOff(process) => anyhow!(
            "nothing was changed, as {} would not reach a quorum of the voters; first check its cluster file and the network",
            cluster.grid.name(process)
        ),
        Harm::NoQuorum { voter, serving, seats } => anyhow!(
            "nothing was changed, as only {serving} of {seats} voters would serve without {}; see `clockwork status`",
            voter_name(voter)
        ),
        Harm::NoVoterToSpare { voter, serving, seats } => anyhow!(
            "nothing was changed, as only {serving} of {seats} voters would serve without {}, and the next failure would end their \
             quorum; first mend, replace or remove the voter that `clockwork status` finds fault with",
            voter_name(voter)
        ),
    }
}
