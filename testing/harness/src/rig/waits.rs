//! What a scenario can wait for, and demand.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::process::ExitStatus;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use protocol::{Stage, State, Status, Stuck};
use server::admin::{Lineup, NodeReport, ProcessReport};
use types::{Configuration, Epoch, NodeId, NodeSet, ShardId, ShardSet};

use super::Harness;

/// Far longer than anything takes, even on a small and busy machine.
pub(super) const TIMEOUT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Benchmarks time what they wait for, so they look more often.
const MEASURE_EVERY: Duration = Duration::from_millis(5);

/// What must stay the same while faults are within their bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Calm {
    /// The sum of the nodes' epochs.
    pub epoch: Epoch,
    /// How many epochs the nodes have sealed, in all.
    pub seals: u64,
    refused: u64,
    unknown: u64,
}

impl Harness {
    /// Waits until `look` finds something, and returns that. It fails at once if a process dies that had no reason to.
    pub fn wait_for<T>(
        &mut self,
        what: &str,
        mut look: impl FnMut(&mut Self) -> Result<Option<T>>,
    ) -> Result<T> {
        let started = Instant::now();
        loop {
            self.expect_to_go_on()?;
            self.expect_modest_history()?;
            if let Some(found) = look(self)? {
                return Ok(found);
            }
            ensure!(started.elapsed() < self.timeout, "waited in vain until {what}{}", self.describe_nodes());
            thread::sleep(LOOK_EVERY);
        }
    }

    /// The same, until `is_so`.
    pub fn wait(&mut self, what: &str, mut is_so: impl FnMut(&mut Self) -> Result<bool>) -> Result<()> {
        self.wait_for(what, |harness| Ok(is_so(harness)?.then_some(())))
    }

    /// Waits until `is_so`, for as long as a benchmark may last. It too fails at once if a process dies.
    pub fn wait_without_timeout(&mut self, mut is_so: impl FnMut(&mut Self) -> Result<bool>) -> Result<()> {
        while !is_so(self)? {
            thread::sleep(MEASURE_EVERY);
            self.expect_to_go_on()?;
        }
        Ok(())
    }

    /// Waits until all of `nodes` serve, each shard's in one epoch. Of the processes, only they and the arbiter must stay alive.
    pub fn wait_until_in_service(&mut self, nodes: NodeSet) -> Result<()> {
        Ok(self.local.wait_until_serving(nodes, self.timeout)?)
    }

    /// Waits until the node's own account of itself satisfies `is_so`.
    pub fn wait_until(&mut self, name: &str, what: &str, is_so: impl Fn(&Status) -> bool) -> Result<()> {
        let (node, what) = (self.node(name), format!("{name} {what}"));
        self.wait(&what, |harness| Ok(harness.ask(node).is_some_and(|status| is_so(&status))))?;
        self.note(what);
        Ok(())
    }

    /// Runs `recover rebuild-configuration` until it has had the word of every process.
    pub fn rebuild_configuration(&mut self) -> Result<()> {
        self.wait("the configuration is rebuilt", |harness| {
            Ok(harness.operate(&["recover", "rebuild-configuration"]).is_ok())
        })
    }

    /// Lets the load run.
    pub fn let_run(&mut self, millis: u64) -> Result<()> {
        thread::sleep(Duration::from_millis(millis));
        self.look_for_deaths()
    }

    /// Waits until the node says that it serves.
    pub fn wait_until_serving(&mut self, name: &str) -> Result<()> {
        self.wait_until(name, "serves", |status| status.state == State::Serving)
    }

    /// Waits until every node and router serves, each shard in one epoch that has all its replicas as members, and
    /// every spare stands by. If all voters run, it waits for them too.
    pub fn wait_until_all_serve(&mut self) -> Result<()> {
        self.wait("every node serves", |harness| Ok(harness.statuses_if_all_serve().is_some()))?;
        let routers = self.cluster().grid.router_ids();
        self.wait("every router serves", |harness| Ok(harness.local.is_serving(routers)))?;
        if self.local.voters().all(|voter| self.is_awake(voter)) {
            self.wait("every voter is named", |harness| Ok(!harness.local.has_joining_voter()))?;
        }
        self.note("every node serves");
        Ok(())
    }

    /// The same, if the `lost` processes run without the folders that they had. The operator gives those up wherever a cold start
    /// waits for nothing else (Rule 10).
    pub fn wait_until_all_serve_without_folders_of(&mut self, lost: NodeSet) -> Result<()> {
        let grid = self.cluster().grid;
        self.wait("no shard waits for a lost folder", |harness| {
            for process in grid.with_disks().iter() {
                if let Some(Stuck::Missing { shard, missing }) = harness.ask(process).and_then(|it| it.stuck)
                    && (grid.nodes_of(shard, missing.replicas) - lost).is_empty()
                {
                    let shard = shard.0.to_string();
                    // It is refused until every replica has fetched what it can.
                    _ = harness.operate(&[
                        "recover",
                        "accept-loss",
                        "--shard",
                        &shard,
                        "--lose-acknowledged-answers",
                    ]);
                }
            }
            Ok(harness.statuses_if_all_serve().is_some())
        })?;
        self.wait_until_all_serve()
    }

    /// Waits until the arbiter's configuration no longer names the node.
    pub fn wait_until_left_out(&mut self, name: &str) -> Result<()> {
        let what = format!("{name} is left out");
        self.wait(&what, |harness| Ok(harness.is_left_out(name)))?;
        self.note(what);
        Ok(())
    }

    /// Waits until the arbiter's configuration of `shard` satisfies `is_so`, and returns who serves it then.
    pub fn wait_for_lineup(
        &mut self,
        shard: u16,
        what: &str,
        is_so: impl Fn(&Self, Lineup) -> bool,
    ) -> Result<Lineup> {
        let lineup = self.wait_for(what, |harness| {
            let configuration = harness.configuration_of(ShardId(shard));
            let lineup = configuration.map(|it| Lineup::recorded(&it, harness.cluster().grid));
            Ok(lineup.filter(|&lineup| is_so(harness, lineup)))
        })?;
        self.note(what);
        Ok(lineup)
    }

    /// Waits until the process has no replica, and is ready to be a witness of each of its shards.
    pub fn wait_until_standing_by(&mut self, name: &str) -> Result<()> {
        let (process, what) = (self.node(name), format!("{name} stands by"));
        self.wait(&what, |harness| Ok(harness.ask_process(process).is_some_and(|it| it.is_standing_by())))?;
        self.note(what);
        Ok(())
    }

    /// Waits until the node has copied some of a checkpoint and has more to copy. Returns its source.
    pub fn wait_until_copying(&mut self, name: &str) -> Result<String> {
        let node = self.node(name);
        let source = self.wait_for(&format!("{name} is copying"), |harness| {
            let progress = harness.ask(node).and_then(|status| status.progress);
            let midway =
                progress.filter(|it| it.stage == Stage::Copying && it.bytes_done > 0 && it.bytes_left > 0);
            Ok(midway.and_then(|progress| progress.source))
        })?;
        let source = self.local.name(source).to_owned();
        self.note(format_args!("{name} is copying from {source}"));
        Ok(source)
    }

    /// Waits until the node has published a checkpoint that it began after this call.
    pub fn wait_for_checkpoint(&mut self, name: &str) -> Result<()> {
        let now = self.status(name)?.applied.slot;
        self.wait_until(name, "has a new checkpoint", |status| {
            status.checkpoint.is_some_and(|it| it.slot > now)
        })
    }

    /// Waits until the process has logged `text` in its present life.
    pub fn expect_log(&mut self, name: &str, text: &str) -> Result<()> {
        let process = self.process(name);
        self.wait(&format!("{name} logs {text:?}"), |harness| Ok(harness.recent_log(process).contains(text)))
    }

    /// Waits until the process has ended by itself.
    pub fn wait_until_ended(&mut self, name: &str) -> Result<ExitStatus> {
        let process = self.process(name);
        let exit = self.wait_for(&format!("{name} stops"), |harness| Ok(harness.life(process).exit))?;
        self.note(format_args!("{name} has stopped"));
        Ok(exit)
    }

    /// Waits until the process has stopped by itself, with a failure and a message that has `text`.
    pub fn expect_exit(&mut self, name: &str, text: &str) -> Result<()> {
        let (exit, log) = (self.wait_until_ended(name)?, self.recent_log(self.process(name)));
        ensure!(exit.code().is_some_and(|code| code != 0), "{name} ended with {exit}");
        ensure!(log.contains(text), "{name} stopped without saying {text:?}");
        Ok(())
    }

    /// Where things stand now, for [`Harness::expect_undisturbed`].
    pub fn calm(&mut self) -> Result<Calm> {
        let statuses = self.nodes().iter().map(|name| self.status(name)).collect::<Result<Vec<_>>>()?;
        let load::Counts { refused, unknown, .. } = self.counts();
        let epoch = Epoch(statuses.iter().map(|status| status.epoch.0).sum());
        Ok(Calm { epoch, seals: statuses.iter().map(|status| status.counters.seals).sum(), refused, unknown })
    }

    /// Demands service, and that since `before` no epoch was sealed and no request was refused or left unknown.
    pub fn expect_undisturbed(&mut self, before: Calm) -> Result<()> {
        self.expect_service()?;
        let now = self.calm()?;
        ensure!(now == before, "the cluster was disturbed: {before:?} became {now:?}");
        Ok(())
    }

    /// Demands service, and that the load has had no refusal and no unknown since `before`.
    pub fn expect_no_miss_since(&mut self, before: load::Counts) -> Result<()> {
        self.expect_service()?;
        let now = self.counts();
        ensure!((now.refused, now.unknown) == (before.refused, before.unknown), "{before:?} became {now:?}");
        Ok(())
    }

    /// What the node says of its protocol state, once it answers.
    pub fn status(&mut self, name: &str) -> Result<Status> {
        Ok(self.report(name)?.status)
    }

    /// All that the node says of itself, once it answers.
    pub fn report(&mut self, name: &str) -> Result<NodeReport> {
        let node = self.node(name);
        self.wait_for(&format!("{name} tells its status"), |harness| Ok(harness.ask_for_report(node)))
    }

    /// The members in the arbiter's configurations, if they can all be read.
    pub fn members(&self) -> Option<NodeSet> {
        let (grid, reports) = (self.cluster().grid, self.arbiter()?.report_all().ok()?);
        reports.into_iter().try_fold(NodeSet::EMPTY, |members, report| {
            Some(members | Lineup::recorded(&report.configuration?, grid).members)
        })
    }

    /// The arbiter's configuration of the first shard, if it can be read.
    pub fn configuration(&self) -> Option<Configuration> {
        self.configuration_of(ShardId(0))
    }

    /// The same for any shard.
    pub fn configuration_of(&self, shard: ShardId) -> Option<Configuration> {
        self.arbiter()?.report(shard).ok()?.configuration
    }

    fn arbiter(&self) -> Option<arbiter::Arbiter> {
        Some(arbiter::connect(self.cluster(), self.cluster().credentials_for(tls::Role::Operator).ok()?))
    }

    /// Whether the arbiter's configuration can be read, and does not name the node.
    pub fn is_left_out(&self, name: &str) -> bool {
        self.members().is_some_and(|members| !members.contains(self.node(name)))
    }

    /// With no load, the replicas of each shard must come to rest at one slot, with one digest.
    pub fn wait_until_replicas_agree(&mut self) -> Result<()> {
        self.wait("the replicas of each shard have applied the same slots", |harness| {
            let Some(statuses) = harness.statuses_if_all_serve() else { return Ok(false) };
            let (shards, mut digests) =
                (statuses.iter().map(|it| it.shard).collect::<ShardSet>(), BTreeMap::new());
            for Status { shard, applied, .. } in statuses {
                let digest = *digests.entry((shard, applied.slot)).or_insert(applied.digest);
                ensure!(digest == applied.digest, "replicas differ at slot {}", applied.slot);
            }
            Ok(digests.len() == shards.len())
        })
    }

    fn expect_to_go_on(&mut self) -> Result<()> {
        ensure!(!self.interrupt.load(Ordering::Relaxed), "stopped before the end");
        self.look_for_deaths()
    }

    fn ask(&self, node: NodeId) -> Option<Status> {
        Some(self.ask_for_report(node)?.status)
    }

    fn ask_for_report(&self, node: NodeId) -> Option<NodeReport> {
        self.ask_process(node)?.of_node()
    }

    fn ask_process(&self, process: NodeId) -> Option<ProcessReport> {
        self.is_awake(process).then(|| server::admin::process_status(self.cluster(), process).ok())?
    }

    pub(super) fn statuses_if_all_serve(&self) -> Option<Vec<Status>> {
        let (grid, mut statuses) = (self.cluster().grid, Vec::new());
        for process in grid.with_disks().iter() {
            let report = self.ask_process(process)?;
            report.witnesses.iter().all(|witness| witness.state == State::Standby).then_some(())?;
            (report.is_standing_by() || report.status.is_some()).then_some(())?;
            statuses.extend(report.status.map(|status| (process, status)));
        }
        let is_whole = |shard| {
            let own = || statuses.iter().filter(move |(_, status)| status.shard == shard);
            let all: NodeSet = own().map(|(process, _)| *process).collect();
            let epoch = own().map(|(_, status)| status.epoch).max();
            all.len() == usize::from(grid.replicas)
                && own()
                    .all(|(_, it)| it.state == State::Serving && it.members == all && Some(it.epoch) == epoch)
        };
        let shards: ShardSet = grid.first_shards().chain(statuses.iter().map(|(_, it)| it.shard)).collect();
        shards.iter().all(is_whole).then(|| statuses.into_iter().map(|(_, status)| status).collect())
    }

    fn describe_nodes(&self) -> String {
        let mut text = String::new();
        for node in self.cluster().grid.with_disks().iter() {
            let (name, report) = (self.local.name(node), self.ask_process(node));
            let accounts = report.iter().flat_map(ProcessReport::statuses).map(|status| {
                let Status { state, epoch, members, hears, applied, durable, unhealthy, stuck, progress, .. } = status;
                format!(
                    "is {} as a {} of shard {} in epoch {epoch} of {members:?}, hears {hears:?}, applied {}, durable {}; \
                     unhealthy: {unhealthy:?}; stuck: {stuck:?}; progress: {progress:?}",
                    state.name(),
                    if status.is_witness { "witness" } else { "replica" },
                    status.shard.0,
                    applied.slot,
                    durable.slot
                )
            });
            for account in accounts.chain(report.is_none().then(|| "does not answer".into())) {
                write!(text, "\n  {name} {account}").expect("a string takes any text");
            }
        }
        text
    }
}
