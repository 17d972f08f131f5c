//! `clockwork recover accept-loss` (Rule 10).

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use config::Cluster;
use node::admin;
use protocol::{Stage, Status, Stuck};
use wire::{Epoch, NodeId, NodeSet, ShardId, Slot};

use crate::cluster_file::{ClusterFile, names};
use crate::output::say;
use crate::survey::survey;

const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The shard that `clockwork status` says is waiting
    #[arg(long)]
    shard: u8,
    /// Go ahead. Without this, the command only says what may be lost
    #[arg(long)]
    lose_acknowledged_answers: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = &args.cluster.load()?;
    let (shard, shards) = (ShardId(args.shard), cluster.grid.shards);
    ensure!(shard.0 < shards, "there is no shard {}; give one from 0 to {}", shard.0, shards - 1);
    let statuses = gather(cluster);
    let (epoch, stuck) = why_stuck(shard, &statuses)?;
    expect_out_of_reach(cluster, stuck, &statuses)?;
    say!("In epoch {epoch}, {stuck}.");
    explain_loss(cluster, shard, stuck, &statuses)?;
    ensure!(
        args.lose_acknowledged_answers,
        "nothing was changed; if no better copy can be brought back, add --lose-acknowledged-answers"
    );

    // The consent names the epoch, so it does nothing if the cluster has gone on by itself in the meantime.
    let running = statuses.iter().map(|&(node, _)| node).collect();
    for (_, outcome) in survey(running, |node| admin::accept_loss(cluster, node, epoch, shard)) {
        outcome.context("not every node was told, so run this again if the shard still waits")?;
    }
    let deadline = Instant::now() + PATIENCE;
    while let Ok((_, stuck)) = why_stuck(shard, &gather(cluster)) {
        ensure!(Instant::now() < deadline, "the nodes were told, but still {stuck}; see their logs");
        thread::sleep(Duration::from_millis(50));
    }
    say!("Shard {} waits no longer. `clockwork status` shows whether anything else does.", shard.0);
    Ok(())
}

/// The status of each node that answers.
fn gather(cluster: &Cluster) -> Vec<(NodeId, Status)> {
    let reports = survey(cluster.grid.nodes(), |node| admin::status(cluster, node));
    reports.into_iter().filter_map(|(node, report)| Some((node, report.ok()?.status))).collect()
}

/// Only the newest epoch counts: a node that knows an older one may be waiting for something long settled.
fn why_stuck(shard: ShardId, statuses: &[(NodeId, Status)]) -> anyhow::Result<(Epoch, Stuck)> {
    let epoch = statuses.iter().map(|(_, status)| status.epoch).max();
    let epoch = epoch.context("no node answers; start every node that can be started, and try again")?;
    let current = statuses.iter().filter(|(_, status)| status.epoch == epoch);
    let reasons: Vec<_> = current.filter_map(|(_, status)| status.stuck).collect();
    let is_this_shard = |stuck: &&Stuck| match **stuck {
        Stuck::Missing { shard: theirs, .. } | Stuck::NoGoodDisk { shard: theirs } => theirs == shard,
        _ => false,
    };
    match (reasons.iter().find(is_this_shard), reasons.first()) {
        (Some(&stuck), _) => Ok((epoch, stuck)),
        (None, Some(other)) => {
            bail!("the cluster is not waiting for shard {}; deal with this first: {other}", shard.0)
        }
        (None, None) => {
            bail!("shard {} is not waiting for a lost copy, so there is no loss to accept", shard.0)
        }
    }
}

/// A node that is cut off waits for a copy that may well be serving. Going on would fork the shard, and lose all
/// that this copy has answered.
fn expect_out_of_reach(cluster: &Cluster, stuck: Stuck, statuses: &[(NodeId, Status)]) -> anyhow::Result<()> {
    let Stuck::Missing { missing, .. } = stuck else { return Ok(()) };
    let running = missing.nodes & statuses.iter().map(|&(node, _)| node).collect::<NodeSet>();
    ensure!(
        running.is_empty(),
        "{} is not lost: it runs, but another node does not hear it; nothing was changed, so mend the network \
         between them, at the `frames` and `transfer` ports",
        names(cluster, running)
    );
    Ok(())
}

fn explain_loss(
    cluster: &Cluster,
    shard: ShardId,
    stuck: Stuck,
    statuses: &[(NodeId, Status)],
) -> anyhow::Result<()> {
    let all_copies = cluster.grid.copies_of(shard);
    let mut best = None;
    for (node, status) in statuses.iter().filter(|&&(node, _)| all_copies.contains(node)) {
        let name = cluster.grid.name(*node);
        let is_reading = status.progress.is_some_and(|progress| progress.stage == Stage::Recovering);
        ensure!(!is_reading, "{name} is still reading its disk, which may have everything; wait for it");
        if status.ledger.is_some() {
            say!("  {name} has the log up to slot {}.", status.held.slot);
            best = best.max(Some(status.held.slot));
        } else {
            say!("  {name} has an empty or damaged folder.");
        }
    }
    let Some(best) = best else {
        bail!(
            "shard {} has nothing to go on from; start one of {} with an intact data folder, however old",
            shard.0,
            names(cluster, all_copies)
        );
    };

    if best == Slot(0) {
        say!("Going on LOSES THE WHOLE SHARD: every one of its accounts, and every answer given about them.");
    } else {
        say!(
            "Going on MAY LOSE every answer for this shard's accounts with a position after slot {best}, \
             acknowledged or not.\nTheir debits and credits are then undone, and a retry of one is applied afresh."
        );
    }
    if let Stuck::Missing { missing, .. } = stuck {
        say!(
            "Nothing is lost if {missing} can be started again with the old data. Keep those disks in any case.\n\
             Make sure that {missing} is off, and not only out of reach."
        );
    }
    Ok(())
}
