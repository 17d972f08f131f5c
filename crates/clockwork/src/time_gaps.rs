//! The shards whose ledger time is not that of their wall clocks (Rule 5).

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use config::Cluster;
use protocol::clock::MAX_LEAD;
use protocol::{Contradictor, State, Status};
use server::admin;
use types::{NodeId, NodeSet, ShardId, UnixTime};

use crate::survey::survey;

/// A shard that serves logs an operator's word within a slot, and forgets it after `hung_after`.
const ACCEPTED_WITHIN: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// Every replica and witness that answers.
pub struct TimeGaps(Vec<(NodeId, Status)>);

/// What the wall clocks show, if they are ahead and only time or an operator's word is lacking.
fn awaited_wall(status: &Status) -> Option<UnixTime> {
    let is_behind = status.time_gap().is_some_and(|it| it.wall_ahead_nanos > 0);
    let logged = status.ledger.as_ref().and_then(|it| it.calendar).filter(|_| is_behind).map(|it| it.wall);
    logged.or((status.contradictor == Some(Contradictor::Monotonic)).then_some(status.ledger_time))
}

impl TimeGaps {
    pub fn survey(cluster: &Cluster) -> Self {
        let mut statuses = Vec::new();
        for (process, report) in survey(cluster.grid.with_disks(), |it| admin::process_status(cluster, it)) {
            statuses.extend(report.iter().flat_map(|it| it.statuses()).map(|it| (process, it.clone())));
        }
        Self(statuses)
    }

    /// The shards whose clocks are in dispute, either way.
    pub fn shards(&self) -> BTreeSet<ShardId> {
        let statuses = self.0.iter().map(|(_, status)| status);
        let waits = |it: &Status| {
            it.state == State::Stalled && Duration::from_nanos(it.lead_nanos.unsigned_abs()) > MAX_LEAD
        };
        statuses
            .filter(|it| it.time_gap().is_some() || it.contradictor.is_some() || waits(it))
            .map(|it| it.shard)
            .collect()
    }

    /// The latest time that [`accept`](Self::accept) would give a shard.
    pub fn latest_wall(&self) -> Option<UnixTime> {
        self.0.iter().filter_map(|(_, status)| awaited_wall(status)).max()
    }

    /// A shard that does not serve may be behind unseen, so it counts too.
    fn first_to_wait(&self, shards: &admin::Shards) -> Option<ShardId> {
        shards.ids().iter().find(|&shard| {
            let replicas =
                || self.0.iter().map(|(_, it)| it).filter(|it| it.shard == shard && !it.is_witness);
            replicas().any(|it| awaited_wall(it).is_some()) || replicas().all(|it| it.state != State::Serving)
        })
    }

    /// Has the shards that are behind their wall clocks follow them, and waits until every shard serves on time.
    pub fn accept(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let behind: BTreeSet<_> =
            self.0.iter().filter(|(_, it)| awaited_wall(it).is_some()).map(|(_, it)| it.shard).collect();
        let told: NodeSet =
            self.0.iter().filter(|(_, it)| behind.contains(&it.shard)).map(|it| it.0).collect();
        for (_, outcome) in survey(told, |process| admin::accept_time(cluster, process)) {
            outcome.context("not every process was told, so run this again if a shard still waits")?;
        }
        let (shards, began) = (admin::Shards::learn(cluster)?, Instant::now());
        while let Some(waiting) = Self::survey(cluster).first_to_wait(&shards) {
            ensure!(
                began.elapsed() < ACCEPTED_WITHIN,
                "shard {} has not taken the time; see `clockwork status`, and run this again once it serves",
                waiting.0
            );
            thread::sleep(BETWEEN_LOOKS);
        }
        Ok(())
    }
}

/// Accepts whatever the wall clocks show, for a cluster that has just begun to serve and may have yet to log the gap.
pub fn accept_after_start(cluster: &Cluster) -> anyhow::Result<()> {
    let outcomes = survey(cluster.grid.with_disks(), |process| admin::accept_time(cluster, process));
    outcomes.into_iter().try_for_each(|(_, outcome)| outcome).context("see `clockwork recover accept-time`")
}
