//! `clockwork recover accept-loss` (Rule 10). [`protocol::recover::accept_loss`] decides.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use archive::Notice;
use config::Cluster;
use protocol::recover::{Consent, LossRefusal, Testimonies, accept_loss, why_waiting, with_displaced};
use protocol::{Holdup, Stuck};
use server::admin::{self, Shards};
use tls::Role;
use types::{NodeSet, ReplicaId, ShardId, ShardSet, Slot};

use super::{each_shard, gather_testimonies, involved};
use crate::archive_notice::ArchiveNotice;
use crate::cluster_file::{ClusterFile, names};
use crate::output::say;
use crate::survey::survey;

const TIMEOUT: Duration = Duration::from_secs(30);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The shards that are to go on. Without them, the command lists every shard that waits for a lost replica
    #[arg(long, value_delimiter = ',')]
    shard: Vec<u16>,
    // This ends a stall that nothing else can end. It is off because acknowledged answers may be lost. Nothing was
    // measured. Turn it on only if the awaited disk is gone for good and its machine stays off. See journal/decisions/recover.md.
    /// Go ahead. Without this, the command only says what may be lost
    #[arg(long, requires = "shard")]
    lose_acknowledged_answers: bool,
    #[command(flatten)]
    notice: ArchiveNotice,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = &args.cluster.load()?;
    let (mut shards, known): (Vec<_>, _) =
        (args.shard.iter().copied().map(ShardId).collect(), Shards::learn(cluster)?.ids());
    for &shard in &shards {
        ensure!(known.contains(shard), "there is no shard {}; `clockwork status` lists them", shard.0);
    }
    if shards.is_empty() {
        shards = waiting(cluster, cluster.grid.with_disks()).into_iter().map(|(shard, _)| shard).collect();
        ensure!(
            !shards.is_empty(),
            "no shard that answers is waiting for a lost replica, so there is no loss to accept"
        );
    }
    let numbers: Vec<_> = shards.iter().map(|shard| shard.0.to_string()).collect();
    let outcome = each_shard(&shards, |shard| {
        let (consent, running) = examine(cluster, shard)?;
        if !args.lose_acknowledged_answers {
            return Ok(());
        }
        args.notice.post(cluster, Notice::Loss { shard, kept: consent.keep_through })?;
        go_on(cluster, consent, running)
    });
    if args.lose_acknowledged_answers {
        wait_out_fences(cluster, &shards);
    }
    outcome?;
    // Naming the shards keeps the second run from giving up one that has begun to wait since the first.
    ensure!(
        args.lose_acknowledged_answers,
        "nothing was changed; if no better replica can be brought back, add --shard {} --lose-acknowledged-answers",
        numbers.join(",")
    );
    crate::commands::request::cards::restore_fingerprints(cluster);
    say!(
        "A transfer may have lost one side. Once the archive has caught up, `clockwork reconcile` lists any that has."
    );
    Ok(())
}

/// Without a quorum of voters there is no swap. And a node that has just started knows only its disk's epoch, while a later one may
/// have answered, with other members.
fn expect_current(cluster: &Cluster, Consent { shard, epoch, .. }: Consent) -> anyhow::Result<()> {
    let mut arbiter = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?);
    let report = arbiter.report(shard).context("no shard can go on without the arbiter")?;
    let current = report.configuration.with_context(|| {
        format!(
            "nothing was changed, as the arbiter has no configuration of shard {}; run `clockwork recover rebuild-configuration` first",
            shard.0
        )
    })?;
    ensure!(
        current.epoch <= epoch,
        "nothing was changed, as shard {} is in epoch {}, and the nodes that answer know only epoch {epoch}; run this again once they \
         have reached the voters",
        shard.0,
        current.epoch
    );
    Ok(())
}

/// The names of those that gave no testimony, and whose disks may have more than the others'.
struct Unheard {
    /// Those that the newest configuration counts on, each with what it is known to have.
    holders: Vec<(String, String)>,
    /// Those that may have had a place earlier, and kept its folder.
    others: String,
}

impl Unheard {
    fn of(cluster: &Cluster, shard: ShardId, testimonies: &Testimonies, silent: NodeSet) -> Self {
        let newest =
            testimonies.values().filter_map(|it| it.configuration.as_ref()).max_by_key(|it| it.epoch);
        let unheard = involved(cluster, shard, testimonies).filter(|it| !testimonies.contains_key(&it));
        let describe = |holder: ReplicaId| {
            let part = if holder.is_witness() { "a witness's stretch of the log" } else { "the log" };
            let has = match newest.map(|it| (it.members.contains_key(&holder), it.retired.get(&holder))) {
                Some((true, _)) => format!("was a member to the end, and had {part}"),
                Some((_, Some(last))) => format!("had {part} up to slot {} at least", last.slot),
                _ => "has a place as a replica".to_owned(),
            };
            (holder.process_name(shard), has)
        };
        let were_replaced = newest.is_some_and(|it| !it.replacements.is_empty());
        let former =
            (cluster.grid.home_nodes(shard) | cluster.grid.spares_of(shard)).filter(|_| were_replaced);
        let others = (silent & former) - cluster.grid.nodes_of(shard, unheard);
        Self { holders: unheard.iter().map(describe).collect(), others: names(cluster, others) }
    }

    fn holder_names(&self) -> String {
        self.holders.iter().map(|(name, _)| &**name).collect::<Vec<_>>().join(",")
    }
}

/// Says what the shard may lose. Returns the consent to that, and the nodes to give it to.
fn examine(cluster: &Cluster, shard: ShardId) -> anyhow::Result<(Consent, NodeSet)> {
    let (mut testimonies, silent) = gather_testimonies(cluster, shard);
    let involved = with_displaced(involved(cluster, shard, &testimonies), &testimonies);
    let unheard = Unheard::of(cluster, shard, &testimonies, silent.into_iter().map(|(it, _)| it).collect());
    testimonies.retain(|&member, _| involved.contains(member));
    let (consent, stuck) = accept_loss(shard, involved, &testimonies)
        .map_err(|why| explain_refusal(cluster, shard, why, &unheard))?;
    expect_current(cluster, consent)?;
    explain_loss(cluster, consent, stuck, &testimonies, &unheard);
    Ok((consent, cluster.grid.nodes_of(shard, testimonies.keys().copied().collect())))
}

fn go_on(cluster: &Cluster, consent: Consent, running: NodeSet) -> anyhow::Result<()> {
    let shard = consent.shard;
    for (_, outcome) in survey(running, |node| admin::accept_loss(cluster, node, consent)) {
        outcome.context("not every node was told, so run this again if the shard still waits")?;
    }
    let deadline = Instant::now() + TIMEOUT;
    while let Some((_, stuck)) = waiting(cluster, running).into_iter().find(|(waiting, _)| *waiting == shard)
    {
        ensure!(
            Instant::now() < deadline,
            "the nodes were told, but still {stuck}; see their logs. If a node that answered is gone now, or the others \
             cannot hear it, turn it off and run this again"
        );
        thread::sleep(BETWEEN_LOOKS);
    }
    say!("Shard {} waits no longer. `clockwork status` shows whether anything else does.", shard.0);
    Ok(())
}

/// Rule 20. All shards wait at once, so this takes no longer for many.
fn wait_out_fences(cluster: &Cluster, shards: &[ShardId]) {
    let (deadline, mut is_told) = (Instant::now() + TIMEOUT, false);
    let is_fenced = |process| {
        let report = admin::process_status(cluster, process).ok().and_then(|report| report.status);
        report.is_some_and(|it| shards.contains(&it.shard) && it.holdup == Some(Holdup::Fence))
    };
    let mut fenced = cluster.grid.with_disks();
    while !fenced.is_empty() && Instant::now() < deadline {
        thread::sleep(BETWEEN_LOOKS);
        let still: NodeSet = survey(fenced, is_fenced).into_iter().filter(|it| it.1).map(|it| it.0).collect();
        if !still.is_empty() && !std::mem::replace(&mut is_told, true) {
            say!("Waiting a few seconds, until any old member that still runs must have stopped.");
        }
        fenced = still;
    }
}

/// The shards of `nodes` that wait for replicas. It asks for no testimony, as each would cost the node a reply from the arbiter.
pub(super) fn waiting(cluster: &Cluster, nodes: NodeSet) -> Vec<(ShardId, Stuck)> {
    let reports = survey(nodes, |node| admin::process_status(cluster, node));
    let statuses: Vec<_> =
        reports.iter().flat_map(|(_, report)| report).flat_map(|it| it.statuses()).collect();
    let why = |shard| {
        let statuses = statuses.iter().filter(|status| status.shard == shard);
        let (_, stuck) = why_waiting(shard, statuses.map(|status| (status.epoch, status.stuck))).ok()?;
        Some((shard, stuck))
    };
    statuses.iter().map(|it| it.shard).collect::<ShardSet>().iter().filter_map(why).collect()
}

fn explain_refusal(
    cluster: &Cluster,
    shard: ShardId,
    refusal: LossRefusal,
    unheard: &Unheard,
) -> anyhow::Error {
    let number = shard.0;
    match refusal {
        LossRefusal::NoAnswer => {
            anyhow!(
                "no replica of shard {number} answers; start every one that can be started, and try again"
            )
        }
        LossRefusal::NotWaiting => {
            anyhow!("shard {number} is not waiting for a lost replica, so there is no loss to accept")
        }
        LossRefusal::WaitingForOther(other) => {
            anyhow!("shard {number} is not waiting for a lost replica; deal with this first: {other}")
        }
        LossRefusal::NotReady(replicas) => anyhow!(
            "{} is still reading its disk or the arbiter's configuration, and may have everything; wait for it",
            names(cluster, cluster.grid.nodes_of(shard, replicas))
        ),
        LossRefusal::Fetching(replicas) => anyhow!(
            "{} is still fetching from a witness, which may have everything; wait for it, or if it gets no further, \
             repair their `transfer` ports or stop that spare",
            names(cluster, cluster.grid.nodes_of(shard, replicas))
        ),
        LossRefusal::NotLost(replicas) => anyhow!(
            "{} is not lost: it runs, but another node does not hear it; nothing was changed, so repair the network \
             between them, at the `frames` and `transfer` ports",
            names(cluster, cluster.grid.nodes_of(shard, replicas))
        ),
        LossRefusal::Unlisted(replicas) => anyhow!(
            "shard {number} cannot go on from the folder of {}, which it stopped counting on while it had all its replicas; its members \
             need no lease, so they may still be answering out of reach. Nothing was changed; turn them off, and then start one of \
             them with its data folder, however old, or each of them on its own host, even with an empty folder",
            names(cluster, cluster.grid.nodes_of(shard, replicas))
        ),
        LossRefusal::BeforeSplit(cut) => anyhow!(
            "every log that is left of shard {number} ends before its split at slot {cut}, from which another shard has gone on. \
             Nothing was changed; start a replica with a folder from after that slot, or restore a backup"
        ),
        LossRefusal::NoLog => {
            let silent = [unheard.holder_names(), unheard.others.clone()].join(",");
            let silent = Some(silent.trim_matches(',')).filter(|it| !it.is_empty());
            anyhow!(
                "shard {number} has nothing to go on from; start one of its replicas with an intact data folder, however old{}",
                silent.map(|names| format!(" ({names} did not answer)")).unwrap_or_default()
            )
        }
    }
}

fn explain_loss(
    cluster: &Cluster,
    consent: Consent,
    stuck: Stuck,
    testimonies: &Testimonies,
    unheard: &Unheard,
) {
    let Consent { shard, epoch, keep_through, .. } = consent;
    say!("In epoch {epoch}, {stuck}.");
    for (&replica, testimony) in testimonies {
        let name = cluster.grid.name(cluster.grid.node(replica, shard));
        match testimony.standing.durable() {
            Some(end) if replica.is_witness() => {
                say!("  {name} has a witness's stretch of the log, up to slot {}.", end.slot)
            }
            Some(end) => say!("  {name} has the log up to slot {}.", end.slot),
            None => say!("  {name} has an empty or damaged folder."),
        }
    }
    unheard.holders.iter().for_each(|(name, has)| say!("  {name} does not answer. It {has}."));
    if !unheard.others.is_empty() {
        say!(
            "  {} does not answer, and may have kept the folder of a place that it once had.",
            unheard.others
        );
    }
    if keep_through == Slot(0) {
        say!("Going on LOSES THE WHOLE SHARD: every one of its accounts, and every answer given about them.");
    } else {
        say!(
            "Going on MAY LOSE every answer for the accounts of shard {} with a position after slot {keep_through}, \
             acknowledged or not.\nTheir debits and credits are then undone, and a retry of one is applied afresh.",
            shard.0
        );
    }
    if !unheard.holders.is_empty() {
        let missing = unheard.holder_names();
        say!(
            "Less is lost, or nothing, if {missing} can be started again with the old data. Keep those disks in any case.\n\
             Make sure that {missing} is off, and not only out of reach."
        );
    }
}
