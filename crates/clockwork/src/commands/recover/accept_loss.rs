//! `clockwork recover accept-loss` (Rule 10). [`protocol::recover::accept_loss`] decides.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use config::Cluster;
use protocol::Stuck;
use protocol::recover::{Consent, LossRefusal, Testimonies, accept_loss, why_waiting};
use server::admin;
use types::{ShardId, Slot};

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
    let answers = survey(cluster.grid.nodes(), |node| admin::testify(cluster, node));
    let testimonies: Testimonies =
        answers.into_iter().filter_map(|(node, it)| Some((node, it.ok()?))).collect();
    let (consent, stuck) = accept_loss(shard, cluster.grid.replicas_of(shard), &testimonies)
        .map_err(|why| explain_refusal(cluster, shard, why))?;
    explain_loss(cluster, consent, stuck, &testimonies);
    ensure!(
        args.lose_acknowledged_answers,
        "nothing was changed; if no better replica can be brought back, add --lose-acknowledged-answers"
    );

    let running = testimonies.keys().copied().collect();
    for (_, outcome) in survey(running, |node| admin::accept_loss(cluster, node, consent)) {
        outcome.context("not every node was told, so run this again if the shard still waits")?;
    }
    let deadline = Instant::now() + PATIENCE;
    while let Some(stuck) = still_waiting(cluster, shard) {
        ensure!(Instant::now() < deadline, "the nodes were told, but still {stuck}; see their logs");
        thread::sleep(Duration::from_millis(50));
    }
    say!("Shard {} waits no longer. `clockwork status` shows whether anything else does.", shard.0);
    Ok(())
}

/// It asks for no testimony, as each would cost the node a reply from the arbiter.
fn still_waiting(cluster: &Cluster, shard: ShardId) -> Option<Stuck> {
    let reports = survey(cluster.grid.nodes(), |node| admin::status(cluster, node));
    let statuses = reports.iter().filter_map(|(_, report)| Some(&report.as_ref().ok()?.status));
    why_waiting(shard, statuses.map(|status| (status.epoch, status.stuck))).ok().map(|(_, stuck)| stuck)
}

fn explain_refusal(cluster: &Cluster, shard: ShardId, refusal: LossRefusal) -> anyhow::Error {
    let number = shard.0;
    match refusal {
        LossRefusal::NoAnswer => {
            anyhow!("no node answers; start every node that can be started, and try again")
        }
        LossRefusal::NotWaiting => {
            anyhow!("shard {number} is not waiting for a lost replica, so there is no loss to accept")
        }
        LossRefusal::WaitingForOther(other) => {
            anyhow!("the cluster is not waiting for shard {number}; deal with this first: {other}")
        }
        LossRefusal::NotReady(nodes) => anyhow!(
            "{} is still reading its disk or the arbiter's configuration, and may have everything; wait for it",
            names(cluster, nodes)
        ),
        LossRefusal::NotLost(nodes) => anyhow!(
            "{} is not lost: it runs, but another node does not hear it; nothing was changed, so repair the network \
             between them, at the `frames` and `transfer` ports",
            names(cluster, nodes)
        ),
        LossRefusal::NoLog => anyhow!(
            "shard {number} has nothing to go on from; start one of {} with an intact data folder, however old",
            names(cluster, cluster.grid.replicas_of(shard))
        ),
    }
}

fn explain_loss(cluster: &Cluster, consent: Consent, stuck: Stuck, testimonies: &Testimonies) {
    let Consent { shard, epoch, keep_through } = consent;
    say!("In epoch {epoch}, {stuck}.");
    for (&node, testimony) in testimonies.iter().filter(|(node, _)| cluster.grid.shard_of(**node) == shard) {
        let name = cluster.grid.name(node);
        match testimony.standing.durable() {
            Some(end) => say!("  {name} has the log up to slot {}.", end.slot),
            None => say!("  {name} has an empty or damaged folder."),
        }
    }
    if keep_through == Slot(0) {
        say!("Going on LOSES THE WHOLE SHARD: every one of its accounts, and every answer given about them.");
    } else {
        say!(
            "Going on MAY LOSE every answer for this shard's accounts with a position after slot {keep_through}, \
             acknowledged or not.\nTheir debits and credits are then undone, and a retry of one is applied afresh."
        );
    }
    if let Stuck::Missing { missing, .. } = stuck {
        say!(
            "Nothing is lost if {missing} can be started again with the old data. Keep those disks in any case.\n\
             Make sure that {missing} is off, and not only out of reach."
        );
    }
}
