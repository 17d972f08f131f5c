//! `clockwork recover give-up` (Rule 18).

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use config::Cluster;
use protocol::Stuck;
use protocol::recover::{LossRefusal, accept_loss, holders};
use protocol::transport::datagram::Standing;
use server::admin::{self, Lineup};
use tls::Role;
use types::{Configuration, MemberId, NodeId, ReplicaSet};

use super::accept_loss::waiting;
use super::{each_shard, gather_testimonies};
use crate::cluster_file::{ClusterFile, names};
use crate::output::say;
use crate::survey::survey;

const TIMEOUT: Duration = Duration::from_secs(30);
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The node or spare whose disk is gone for good, such as r1s0
    node: String,
    // This stops a shard from waiting for a disk that will never return. It is off because one more failure may then
    // lose acknowledged answers. Nothing was measured. Turn it on only if that disk is gone for good and its machine
    // stays off. See journal/bugs/time-ends-a-copy.md.
    /// Go ahead. Without this, the command only says what is risked
    #[arg(long)]
    risk_acknowledged_answers: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = &args.cluster.load()?;
    let (name, mut arbiter) =
        (&args.node, arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?));
    let reports = arbiter.report_all()?;
    let counting =
        reports.into_iter().filter_map(|it| it.configuration).filter(|it| !counted(it, name).is_empty());
    let shards: Vec<_> = counting.map(|it| it.shard).collect();
    ensure!(!shards.is_empty(), "no shard counts on a disk of `{name}`, so there is nothing to give up");
    let mut read = |shard| arbiter.report(shard)?.configuration.context("the arbiter has no configuration");
    each_shard(&shards, |shard| {
        let configuration = read(shard)?;
        expect_gone(cluster, &configuration, name)?;
        expect_no_missing_member(cluster, &configuration, name)?;
        say!(
            "Shard {} counts on the disk of {name}. Without it the shard has a copy fewer until it has all its replicas again, \
             and one more failure meanwhile MAY LOSE acknowledged answers.",
            shard.0
        );
        if args.risk_acknowledged_answers {
            give_up(cluster, name, configuration, || read(shard))
        } else {
            Ok(())
        }
    })?;
    ensure!(
        args.risk_acknowledged_answers,
        "nothing was changed; if {name} cannot be started with its folder, add --risk-acknowledged-answers"
    );
    Ok(())
}

/// The parts of the process with this name that the shard relies on. It may have been taken out of the cluster file.
fn counted(configuration: &Configuration, name: &str) -> ReplicaSet {
    configuration.relied_on().filter(|it| it.process_name(configuration.shard) == name)
}

fn expect_gone(cluster: &Cluster, configuration: &Configuration, name: &str) -> anyhow::Result<()> {
    let testify = |process: NodeId| admin::testify(cluster, process, configuration.shard).ok();
    let testimonies = cluster.find(name).ok().and_then(testify).unwrap_or_default();
    let is_sound = |part| {
        let standing = testimonies.get(&part).map(|it| it.standing);
        // One that is still reading its disk may have everything.
        standing.is_some_and(|it| {
            it.is_member() || matches!(it, Standing::Recovering | Standing::Joining { trusted: true, .. })
        })
    };
    ensure!(
        !counted(configuration, name).iter().any(is_sound),
        "{name} runs with its data of shard {}; nothing was changed, so let it catch up, or stop it first",
        configuration.shard.0
    );
    Ok(())
}

/// A disk is given up by a change of epoch, and none comes while the members that may have the end of the log are missing (Rule 10),
/// or while no replica can reach the end of a witness's (Rule 17).
fn expect_no_missing_member(
    cluster: &Cluster,
    configuration: &Configuration,
    name: &str,
) -> anyhow::Result<()> {
    let lineup = Lineup::recorded(configuration, cluster.grid);
    let others = ((lineup.roster | lineup.members) & cluster.grid.with_disks())
        .filter(|it| cluster.grid.name(it) != name);
    for (shard, stuck) in waiting(cluster, others) {
        ensure!(
            shard != configuration.shard
                || (matches!(stuck, Stuck::NoReplica { .. }) && may_catch_up(cluster, configuration)),
            "nothing was changed, as {stuck}. Giving up a disk does not end that wait; if no better disk can be brought back, \
             run `clockwork recover accept-loss`"
        );
    }
    Ok(())
}

/// Whether a replica with a place is on its way to the end of the log, so that the shard needs no operator.
fn may_catch_up(cluster: &Cluster, configuration: &Configuration) -> bool {
    let (testimonies, _) = gather_testimonies(cluster, configuration.shard);
    matches!(
        accept_loss(configuration.shard, holders(configuration, cluster.grid.replicas), &testimonies),
        Err(LossRefusal::Fetching(_)
            | LossRefusal::NotReady(_)
            | LossRefusal::NotLost(_)
            | LossRefusal::NotWaiting)
    )
}

/// Each order is for one epoch, and a member leaves the lists only by way of the next. So it is repeated until they lack the node.
fn give_up(
    cluster: &Cluster,
    name: &str,
    mut configuration: Configuration,
    mut read: impl FnMut() -> anyhow::Result<Configuration>,
) -> anyhow::Result<()> {
    let (shard, deadline, mut told) = (configuration.shard, Instant::now() + TIMEOUT, None);
    while !counted(&configuration, name).is_empty() {
        let replicas = Lineup::recorded(&configuration, cluster.grid).roster & cluster.grid.with_disks();
        let replicas = replicas.filter(|it| cluster.grid.name(it) != name);
        ensure!(
            Instant::now() < deadline,
            "shard {} still counts on {name}, as it cannot change epoch; see what `clockwork status` says of {}",
            shard.0,
            names(cluster, replicas)
        );
        expect_no_missing_member(cluster, &configuration, name)?;
        if told != Some(configuration.epoch) {
            expect_gone(cluster, &configuration, name)?;
            let tell = |replica| {
                let mut parts =
                    counted(&configuration, name).iter().map(|replica| MemberId { shard, replica });
                parts.try_for_each(|lost| admin::give_up(cluster, replica, lost, configuration.epoch))
            };
            let is_taken = survey(replicas, tell).iter().any(|(_, outcome)| outcome.is_ok());
            told = is_taken.then_some(configuration.epoch);
        }
        thread::sleep(BETWEEN_LOOKS);
        configuration = read()?;
    }
    say!("Shard {} no longer counts on {name}.", shard.0);
    Ok(())
}
