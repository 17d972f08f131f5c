//! Watches a replica set come back, and times each stage.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use protocol::{Stage, State};
use serde::Serialize;
use server::admin::{self, Lineup, NodeReport};
use types::{NodeId, NodeSet, ReplicaId};

use crate::bench::measurement::Measurement;
use crate::bench::setup::OVERTIME;
use crate::bench::units::{Bytes, Count, Seconds, ratio};

/// What a node is seen doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Activity {
    /// It does not answer yet.
    Starting,
    /// The two halves of [`Stage::Recovering`].
    LoadingOwn,
    Replaying,
    Joining(Stage),
    Member,
}

impl Activity {
    fn of(report: &NodeReport) -> Self {
        match report.status.progress.map(|progress| progress.stage) {
            None => Self::Member,
            Some(Stage::Recovering) if report.replayed_commands == 0 => Self::LoadingOwn,
            Some(Stage::Recovering) => Self::Replaying,
            Some(stage) => Self::Joining(stage),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::LoadingOwn => "reading its disk",
            Self::Replaying => "replaying",
            Self::Joining(stage) => stage.name(),
            Self::Member => "member",
        }
    }
}

/// What one node was seen doing, and from when until when.
#[derive(Default)]
struct ActivityLog {
    spells: Vec<(Activity, Range<Instant>)>,
    last_report: Option<NodeReport>,
    /// From when its count of replayed commands was last seen at zero until it last grew. The stage lasts longer,
    /// for it ends with putting the log and the folder in order.
    replay: Option<Range<Instant>>,
}

impl ActivityLog {
    /// An activity is taken to last until the next is seen.
    fn note(&mut self, began: Instant, report: Option<NodeReport>) {
        let (now, activity) = (Instant::now(), report.as_ref().map_or(Activity::Starting, Activity::of));
        let replayed = |report: &Option<NodeReport>| report.as_ref().map_or(0, |it| it.replayed_commands);
        if replayed(&report) > replayed(&self.last_report) {
            let last_look = self.spells.last().map_or(began, |(_, spell)| spell.end);
            self.replay.get_or_insert(last_look..now).end = now;
        }
        self.last_report = report;
        let Some((last, spell)) = self.spells.last_mut() else {
            return self.spells.push((activity, began..now));
        };
        spell.end = now;
        if *last != activity {
            self.spells.push((activity, now..now));
        }
    }

    fn spells_of(&self, activity: Activity) -> impl Iterator<Item = &Range<Instant>> {
        self.spells.iter().filter(move |(other, _)| *other == activity).map(|(_, spell)| spell)
    }

    fn seconds_of(&self, activity: Activity) -> f64 {
        self.spells_of(activity).map(seconds).sum()
    }
}

fn seconds(span: &Range<Instant>) -> f64 {
    (span.end - span.start).as_secs_f64()
}

/// How a replica set came back. Bytes and commands are of all its nodes.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Comeback {
    /// Until every node served, each shard in one epoch.
    pub seconds: f64,
    /// For each stage, the time of the node that took longest over it.
    stage_seconds: Vec<(&'static str, f64)>,
    pub evictions: u64,
    pub copied_bytes: u64,
    copied_bytes_per_s: f64,
    pub fetched_bytes: u64,
    replayed_commands: u64,
    /// These two are for one shard, on average.
    replayed_per_s: f64,
    fetched_bytes_per_s: f64,
    #[serde(skip)]
    pub copying: Option<Range<Instant>>,
    /// From when the first node was ready until the last served.
    #[serde(skip)]
    pub admission: Range<Instant>,
}

impl Comeback {
    /// Returns when the victims serve again. The time counts from `began`, and the counters from `before`:
    /// the reports of processes that outlived the fault.
    pub fn watch(measurement: &mut Measurement<'_>, began: Instant, before: &[NodeReport]) -> Result<Self> {
        let victims = measurement.setup.victims();
        let comeback = Self::watch_joiners(measurement, victims, began, before)?;
        measurement.wait(|harness| {
            let is_replica = |node| admin::status(harness.cluster(), node).is_ok();
            ensure!(
                victims.iter().all(is_replica),
                "a spare took the place of a replica that was to come back"
            );
            Ok(true)
        })?;
        Ok(comeback)
    }

    /// Returns when every shard has all its replicas again, through some of the `joiners`.
    pub fn watch_joiners(
        measurement: &mut Measurement<'_>,
        joiners: NodeSet,
        began: Instant,
        before: &[NodeReport],
    ) -> Result<Self> {
        let grid = measurement.setup.grid;
        let mut diaries: BTreeMap<NodeId, ActivityLog> = BTreeMap::new();
        measurement.wait(|harness| {
            let ask = |node| admin::status(harness.cluster(), node).ok();
            // A node that has just woken does not know yet that it was left out, but a survivor does.
            let survivors: Vec<_> =
                grid.first_shards().map(|shard| ask(grid.node(ReplicaId(0), shard))).collect();
            joiners.iter().for_each(|node| diaries.entry(node).or_default().note(began, ask(node)));
            let is_whole = |survivor: &NodeReport| {
                let Lineup { epoch, members, witnesses, .. } = Lineup::known_to(&survivor.status);
                let is_back = |node| {
                    diaries[&node]
                        .last_report
                        .as_ref()
                        .is_some_and(|it| serves(it) && it.status.epoch == epoch)
                };
                let has_all = witnesses.is_empty() && members.len() == usize::from(grid.replicas);
                serves(survivor) && has_all && (members & joiners).iter().all(is_back)
            };
            let is_over = survivors.iter().all(|survivor| survivor.as_ref().is_some_and(is_whole));
            ensure!(
                is_over || began.elapsed() < OVERTIME,
                "the replica was not back after {} s",
                OVERTIME.as_secs()
            );
            Ok(is_over)
        })?;
        diaries.retain(|_, diary| diary.last_report.is_some());
        Ok(Self::new(began..Instant::now(), &diaries.into_values().collect::<Vec<_>>(), before))
    }

    fn new(span: Range<Instant>, diaries: &[ActivityLog], before: &[NodeReport]) -> Self {
        let growth = |counter: fn(&NodeReport) -> u64| {
            let after: u64 =
                diaries.iter().flat_map(|activity_log| &activity_log.last_report).map(counter).sum();
            after - before.iter().map(counter).sum::<u64>()
        };
        let all_seconds =
            |activity| diaries.iter().map(|activity_log| activity_log.seconds_of(activity)).sum();
        let extent = |activity| {
            let spells = diaries.iter().flat_map(|activity_log| activity_log.spells_of(activity)).cloned();
            spells.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
        };
        let copying = extent(Activity::Joining(Stage::Copying));
        let copying_s = copying.as_ref().map_or(0.0, seconds);
        let admitted = [Activity::Joining(Stage::Ready), Activity::Member].into_iter().filter_map(extent);
        let (copied_bytes, fetched_bytes) =
            (growth(|it| it.status.counters.copied_bytes), growth(|it| it.status.counters.fetched_bytes));
        let replayed_commands = growth(|it| it.replayed_commands);
        Self {
            seconds: seconds(&span),
            stage_seconds: stage_seconds(diaries),
            evictions: growth(|it| it.status.counters.evictions),
            copied_bytes,
            copied_bytes_per_s: ratio(copied_bytes as f64, copying_s),
            fetched_bytes,
            replayed_commands,
            replayed_per_s: ratio(
                replayed_commands as f64,
                diaries.iter().flat_map(|activity_log| &activity_log.replay).map(seconds).sum(),
            ),
            fetched_bytes_per_s: ratio(
                fetched_bytes as f64,
                all_seconds(Activity::Joining(Stage::CatchingUp)),
            ),
            copying,
            admission: admitted.map(|spell| spell.start).fold(span.end, Instant::min)..span.end,
        }
    }
}

fn serves(report: &NodeReport) -> bool {
    report.is_serving && report.status.state == State::Serving
}

fn stage_seconds(diaries: &[ActivityLog]) -> Vec<(&'static str, f64)> {
    let joining = [Stage::Waiting, Stage::Copying, Stage::Loading, Stage::CatchingUp, Stage::Ready];
    let stages = [Activity::Starting, Activity::LoadingOwn, Activity::Replaying]
        .into_iter()
        .chain(joining.map(Activity::Joining));
    let longest =
        |activity| diaries.iter().map(|activity_log| activity_log.seconds_of(activity)).fold(0.0, f64::max);
    stages
        .map(|activity| (activity.name(), longest(activity)))
        .filter(|&(_, seconds)| seconds > 0.0)
        .collect()
}

impl fmt::Display for Comeback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stages = self.stage_seconds.iter().map(|&(name, seconds)| format!("{name} {}", Seconds(seconds)));
        writeln!(f, "back in   {}: {}", Seconds(self.seconds), stages.collect::<Vec<_>>().join(", "))?;
        write!(f, "by        ")?;
        if self.replayed_commands > 0 {
            let (commands, rate) = (Count(self.replayed_commands as f64), Count(self.replayed_per_s));
            write!(f, "replaying {commands} commands at {rate}/s a shard, ")?;
        }
        if self.copied_bytes > 0 {
            write!(
                f,
                "copying {} at {}/s, ",
                Bytes(self.copied_bytes as f64),
                Bytes(self.copied_bytes_per_s)
            )?;
        }
        let (bytes, rate) = (Bytes(self.fetched_bytes as f64), Bytes(self.fetched_bytes_per_s));
        writeln!(f, "fetching {bytes} of log at {rate}/s a shard")
    }
}
