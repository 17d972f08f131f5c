//! `clockwork shard split`.
//!
//! The shards carry a split out by themselves. This command chooses the spares, reserves the child's number, asks, and watches.
//! The voters keep its order until it has reported that both halves serve, so a second run goes on with the same split. It only follows
//! that order, and stops when the order is gone.

mod plan;
mod resources;

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use arbiter::{Arbiter, ArbiterError, ClusterRecord, Reservation};
use config::Cluster;
use serde_json::json;
use server::admin::{self, Shards};
use tls::Role;
use types::{NodeSet, ShardId, ShardSet};

use self::plan::Plan;
use self::resources::Resources;
use super::output_mode::{OutputMode, name_list};
use super::wait::Timeout;
use crate::cluster_file::{ClusterFile, names};
use crate::commands::status::describe_progress;
use crate::survey::survey;

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
const BETWEEN_LINES: Duration = Duration::from_secs(2);
/// How long a split may be unable to begin. That outlasts the restart of a process.
const PATIENCE: Duration = Duration::from_secs(30);
/// Each new beginning costs the parent two copies, so a split that keeps failing is left to a person.
const MOST_SETBACKS: u32 = 10;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Move half of a shard's accounts onto spares, as a new shard, while it serves
    Split(Args),
}

const AFTER_HELP: &str = "\
With --json it prints the number of `shards`, and for each of the `splits` the `parent`, the \
`child`, its `replicas`, the last common `slot`, and whether it was `resumed` from an earlier run.";

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true), after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The shards to split
    #[arg(long, value_name = "S,...", value_delimiter = ',', group = "which")]
    shard: Vec<u16>,
    /// Split every shard, which doubles the cluster
    #[arg(long, group = "which")]
    all: bool,
    /// Give up every split that has been asked for and has not happened yet
    #[arg(long, group = "which")]
    cancel: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    output_mode: OutputMode,
}

struct Splitter<'a> {
    args: &'a Args,
    cluster: Cluster,
    arbiter: Arbiter,
    /// Whether another command has closed one of the orders that this one follows. A repeat would then make new orders.
    has_lost_order: bool,
}

/// How far one split is.
#[derive(PartialEq)]
enum Stage {
    /// It has not begun, or the parent has given it up.
    Due,
    /// The text says what it waits for.
    UnderWay(String),
    Done,
}

pub fn run(Command::Split(args): &Command) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let arbiter = arbiter::connect(&cluster, cluster.credentials_for(Role::Operator)?);
    let mut splitter = Splitter { args, cluster, arbiter, has_lost_order: false };
    if args.cancel { splitter.cancel() } else { splitter.split() }
}

impl Splitter<'_> {
    fn split(&mut self) -> anyhow::Result<()> {
        let (began, output_mode) = (Instant::now(), self.args.output_mode);
        let (parents, earlier, shards) = self.check().context("nothing was changed")?;
        for order in &earlier {
            output_mode.say(format!(
                "Going on with the split of shard {} that an earlier command began.",
                order.parent.0
            ));
        }
        let configurations: Vec<_> = shards.configurations().cloned().collect();
        let advice = "run this command again to go on, or `clockwork shard split --cancel`";
        let unordered = parents - earlier.iter().map(|it| it.parent).collect();
        let mut orders =
            self.patiently(|it| Ok(it.arbiter.order_splits(unordered, &configurations)?)).context(advice)?;
        orders.extend(&earlier);
        orders.sort_by_key(|it| it.child);
        let shards = self.follow(&orders).with_context(|| {
            let instead =
                "`clockwork status` shows which shards have been split, and a repeat would split those again";
            format!("the split has not ended ({})", if self.has_lost_order { instead } else { advice })
        })?;

        let describe = |order @ &Reservation { parent, child, .. }: &Reservation| {
            let replicas = shards.replicas(child);
            output_mode.say(format!(
                "Shard {} has given half of its accounts to shard {}, on {}.",
                parent.0,
                child.0,
                names(&self.cluster, replicas)
            ));
            json!({
                "parent": parent,
                "child": child,
                "replicas": name_list(&self.cluster, replicas),
                "slot": shards.configuration(child).and_then(|it| Some(it.origin()?.cut)),
                "resumed": earlier.contains(order),
            })
        };
        let (splits, count) = (Vec::from_iter(orders.iter().map(describe)), shards.ids().len());
        let seconds = began.elapsed().as_secs_f64();
        output_mode.say(format!("The cluster has {count} shards, after {seconds:.1} s."));
        output_mode.report(&json!({ "shards": count, "splits": splits, "seconds": seconds }));

        // Whoever has not seen the report runs the command again, and must then find the order.
        if let Some(error) = crate::output::lost() {
            bail!("both halves serve, but the report cannot be written ({error}); run this command again");
        }
        let children = orders.iter().map(|it| it.child).collect();
        self.patiently(|it| Ok(it.arbiter.close_orders(children)?))
            .context("both halves serve, but the voters may have yet to note that; run `clockwork shard split --cancel`")
    }

    /// The shards to split, if they can be. Also the orders that some of them have already, and the shards as they were then.
    fn check(&mut self) -> anyhow::Result<(ShardSet, Vec<Reservation>, Shards)> {
        let shards = self.patiently(Self::shards)?;
        let record = self.patiently(Self::record)?;
        let named = self.args.shard.iter().copied().map(ShardId);
        if let Some(unknown) = named.clone().find(|&it| !shards.ids().contains(it)) {
            bail!("there is no shard {}; `clockwork status` lists them", unknown.0);
        }
        let parents: ShardSet = if self.args.all {
            shards.ids() - record.orders().map(|it| it.child).collect()
        } else {
            named.collect()
        };
        let earlier: Vec<_> = record.orders().filter(|it| parents.contains(it.parent)).collect();
        // Only what waiting cannot cure is refused at once.
        self.patiently(|it| {
            let shards = it.shards()?;
            let begun = earlier.iter().filter(|&&order| it.stage(&shards, order) != Stage::Due);
            let due = parents - begun.map(|order| order.parent).collect();
            let others = record.orders().filter(|order| !due.contains(order.parent)).map(|order| order.child);
            let resources = Resources::survey(&it.cluster, &shards, due, others.collect());
            match Plan::make(&it.cluster, &resources.at_best()) {
                Ok(_) => {
                    it.expect_spares_known()?;
                    Plan::make(&it.cluster, &resources).map(|_| Ok(()))
                }
                Err(lasting) => Ok(Err(lasting)),
            }
        })??;
        Ok((parents, earlier, shards))
    }

    /// A process cannot reach a spare that its cluster file lacks. It could then neither route to the child nor be its witness.
    fn expect_spares_known(&self) -> anyhow::Result<()> {
        let (cluster, grid) = (&self.cluster, self.cluster.grid);
        let known = survey(grid.processes(), |it| admin::known_spares(cluster, it).ok());
        let such_that = |holds: &dyn Fn(Option<u16>) -> bool| -> NodeSet {
            known.iter().filter(|it| holds(it.1)).map(|it| it.0).collect()
        };
        // A router that came back with an older file would take the child's requests, and decide none of them.
        let silent = such_that(&|it| it.is_none()).filter(|it| it.is_router());
        ensure!(
            silent.is_empty(),
            "{} does not answer, so its cluster file may lack some of the spares; start it",
            names(cluster, silent)
        );
        let unaware = such_that(&|it| it.is_some_and(|spares| spares < grid.spares));
        ensure!(
            unaware.is_empty(),
            "the cluster file of {} lacks some of the spares; copy this one there",
            names(cluster, unaware)
        );
        Ok(())
    }

    /// Returns the shards once every order has been carried out. A split that its parent gives up is begun again.
    fn follow(&mut self, orders: &[Reservation]) -> anyhow::Result<Shards> {
        let (mut said, mut said_at) = (BTreeMap::new(), None::<Instant>);
        let (mut moved_at, mut none_due_at) = (Instant::now(), Instant::now());
        let (mut setbacks, mut were_due) = (0, orders.len());
        loop {
            let shards = self.patiently(Self::shards)?;
            // A cancellation closes the order and then ends the epoch. So the order is read after the epoch in which it is asked for.
            let record = self.patiently(Self::record)?;
            let closed = || orders.iter().copied().filter(|&order| record.orders().all(|it| it != order));
            self.has_lost_order |= closed().next().is_some();
            let gone = Vec::from_iter(closed().filter(|it| !shards.ids().contains(it.child)));
            if !gone.is_empty() {
                let made = self.withdraw(&gone)?.ids();
                ensure!(gone.iter().all(|it| made.contains(it.child)), "another command has cancelled it");
                continue;
            }
            let stages: Vec<_> = orders.iter().map(|&it| (it, self.stage(&shards, it))).collect();
            if stages.iter().all(|(_, stage)| *stage == Stage::Done) {
                return Ok(shards);
            }
            let due: Vec<_> =
                stages.iter().filter(|(_, stage)| *stage == Stage::Due).map(|it| it.0).collect();
            setbacks += u32::from(due.len() > std::mem::replace(&mut were_due, due.len()));
            ensure!(setbacks < MOST_SETBACKS, "it was given up {setbacks} times; see the spares' logs");
            if due.is_empty() {
                none_due_at = Instant::now();
            } else if let asked = self.ask(&shards, &record, &due)
                && none_due_at.elapsed() > self.args.timeout.at_most(PATIENCE).duration()
            {
                asked?;
                bail!("shard {} does not begin it; see `clockwork status`", due[0].parent.0);
            }
            let may_speak = said_at.is_none_or(|at| at.elapsed() >= BETWEEN_LINES);
            for (Reservation { parent, child, .. }, stage) in stages.into_iter().filter(|_| may_speak) {
                if let Stage::UnderWay(text) = stage
                    && said.insert(parent, text.clone()).as_ref() != Some(&text)
                {
                    tracing::info!("splitting shard {} from shard {}: {text}", child.0, parent.0);
                    (moved_at, said_at) = (Instant::now(), Some(Instant::now()));
                }
            }
            let longest = self.args.timeout.duration();
            ensure!(
                moved_at.elapsed() < longest,
                "it has made no progress for {longest:?}; the new replicas must have prompt disks, and reach each other and a router; \
                 see `clockwork status`"
            );
            thread::sleep(BETWEEN_LOOKS);
        }
    }

    fn stage(&self, shards: &Shards, Reservation { parent, child, .. }: Reservation) -> Stage {
        let (cluster, configuration) = (&self.cluster, shards.configuration(parent));
        let is_decided = shards.ids().contains(child);
        let awaited = match configuration {
            _ if is_decided => {
                [parent, child].map(|it| members_of(shards, it)).into_iter().flat_map(NodeSet::iter).collect()
            }
            Some(it) if it.splitting.is_some() => cluster.grid.nodes_of(parent, it.split_recruits()),
            _ => return Stage::Due,
        };
        let look = |process| match admin::status(cluster, process) {
            Ok(report) if report.is_serving => None,
            // It goes on fetching the parent's log, which is no progress.
            Ok(report) if report.status.progress.is_some_and(|it| it.stage == protocol::Stage::Ready) => {
                Some("ready".to_owned())
            }
            Ok(admin::NodeReport { status, .. }) => {
                Some(status.progress.map_or(status.state.name().into(), |it| describe_progress(cluster, it)))
            }
            Err(_) => Some("yet to answer".to_owned()),
        };
        let behind = survey(awaited & cluster.grid.with_disks(), look).into_iter();
        let behind: Vec<_> = behind
            .filter_map(|(it, state)| Some(format!("{} is {}", cluster.grid.name(it), state?)))
            .collect();
        if is_decided && behind.is_empty() { Stage::Done } else { Stage::UnderWay(behind.join("; ")) }
    }

    /// Has one member of each parent begin its split.
    fn ask(&self, shards: &Shards, record: &ClusterRecord, orders: &[Reservation]) -> anyhow::Result<()> {
        let (cluster, parents) = (&self.cluster, orders.iter().map(|it| it.parent).collect());
        // Two commands may have checked at once. The one with the lower number then has the first claim to the room.
        let is_ahead =
            |it: &Reservation| !orders.contains(it) && orders.iter().any(|own| it.child < own.child);
        let ahead = record.orders().filter(is_ahead).map(|it| it.child).collect();
        let plan = Plan::make(cluster, &Resources::survey(cluster, shards, parents, ahead))?;
        let ask = |&Reservation { parent, child, .. }: &Reservation| {
            let member = members_of(shards, parent).iter().find(|&it| cluster.grid.with_disks().contains(it));
            let (member, configuration) = member
                .zip(shards.configuration(parent))
                .with_context(|| format!("shard {} has no member", parent.0))?;
            anyhow::Ok(admin::split(cluster, member, configuration, child, plan.spares_for(parent))?)
        };
        orders.iter().try_for_each(ask)
    }

    /// Returns the shards once each of these splits, whose orders are closed, has either happened or never will.
    ///
    /// A replica may have been asked for a split that is in no configuration yet. That lasts for one epoch, so only a later epoch
    /// shows that the split is given up.
    fn withdraw(&mut self, splits: &[Reservation]) -> anyhow::Result<Shards> {
        let before = self.patiently(Self::shards)?;
        self.patiently(|it| {
            let shards = it.shards()?;
            let may_happen = |split: &&Reservation| {
                let pair = before.configuration(split.parent).zip(shards.configuration(split.parent));
                let is_given_up =
                    pair.is_some_and(|(old, new)| new.splitting.is_none() && new.epoch > old.epoch);
                !is_given_up && !shards.ids().contains(split.child)
            };
            let parents = Vec::from_iter(splits.iter().filter(may_happen).map(|it| it.parent));
            let Some(first) = parents.first() else { return Ok(shards) };
            let members = parents.iter().flat_map(|&parent| members_of(&shards, parent).iter());
            survey(members.collect::<NodeSet>() & it.cluster.grid.with_disks(), |member| {
                admin::cancel_split(&it.cluster, member)
            });
            bail!("shard {} has yet to give up its split; see `clockwork status`", first.0)
        })
    }

    fn record(&mut self) -> anyhow::Result<ClusterRecord> {
        Ok(self.arbiter.cluster_record()?.ok_or(ArbiterError::NotBegun)?)
    }

    fn cancel(&mut self) -> anyhow::Result<()> {
        let record = self.record()?;
        self.arbiter.close_orders(record.orders().map(|it| it.child).collect())?;
        // An earlier cancellation may have been cut short after it had closed its orders.
        let shards = self
            .withdraw(&record.reservations)
            .context("the split may still happen (run this command again)")?;
        let parents = |has_happened| {
            let orders = record.orders().filter(|it| shards.ids().contains(it.child) == has_happened);
            orders.map(|it| it.parent.0).collect::<Vec<_>>()
        };
        let (cancelled, finished, output_mode) = (parents(false), parents(true), self.args.output_mode);
        cancelled.iter().for_each(|it| output_mode.say(format!("The split of shard {it} is cancelled.")));
        finished.iter().for_each(|it| {
            output_mode.say(format!("The split of shard {it} had happened already, and stays."))
        });
        output_mode.say(format!("The cluster has {} shards, and no split is under way.", shards.ids().len()));
        output_mode
            .report(&json!({ "shards": shards.ids().len(), "cancelled": cancelled, "finished": finished }));
        Ok(())
    }

    /// Every shard, as a quorum of the voters has it.
    fn shards(&mut self) -> anyhow::Result<Shards> {
        let shards = Shards::learn_from(&self.cluster, &mut self.arbiter);
        match shards.recorded {
            Err(error) => Err(error.into()),
            Ok(ref reports) if reports.iter().all(|it| it.configuration.is_some()) => Ok(shards),
            Ok(_) => bail!("the voters have no record of some shard; see `clockwork status`"),
        }
    }

    fn patiently<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> anyhow::Result<T>) -> anyhow::Result<T> {
        self.args.timeout.at_most(PATIENCE).until(|| attempt(self))
    }
}

/// The replicas that are members of `shard`.
fn members_of(shards: &Shards, shard: ShardId) -> NodeSet {
    shards.lineup(shard).map_or(NodeSet::EMPTY, |it| it.replicas())
}
