//! Which shard is nearest to each of its limits, and which is the busiest.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use protocol::Status;
use server::admin;
use types::{NodeId, ShardId};

use super::Overview;
use crate::output::count;
use crate::survey::survey;

/// A rate takes two looks. Traffic comes in bursts, which this evens out a little.
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

impl Overview<'_> {
    /// Two lines, or fewer if no shard answers. It asks the replicas once more.
    pub(super) fn extremes(&self) -> String {
        [self.fullest(), self.busiest()].into_iter().flatten().collect::<Vec<_>>().join("\n")
    }

    /// The shard whose accounts take most of their memory.
    pub(super) fn fullest_shard(&self) -> Option<ShardId> {
        self.highest_share(account_share).map(|(shard, _)| shard)
    }

    fn highest_share(&self, share: fn(&Status) -> Option<f64>) -> Option<(ShardId, f64)> {
        highest(self.shards.iter().filter_map(|(&node, &shard)| Some((shard, share(self.status_of(node)?)?))))
    }

    fn fullest(&self) -> Option<String> {
        let fullest = |what: &str, share| {
            self.highest_share(share)
                .map(|(shard, share)| format!("{what} {:.0}% (s{})", share * 100.0, shard.0))
        };
        let parts =
            [fullest("account memory", account_share)?, fullest("log", |status| Some(status.log_fullness))?];
        let memory = self.shortest_memory().map(|it| format!(" {it}")).unwrap_or_default();
        Some(format!("Fullest: {}.{memory}", parts.join(", ")))
    }

    /// Steady traffic fills any `id_memory` in the end, so what tells is how far back it reaches.
    fn shortest_memory(&self) -> Option<String> {
        let reaches = self.shards.iter().filter_map(|(&node, shard)| {
            let status = self.status_of(node)?;
            let horizon = Some(status.ledger.as_ref()?.horizon_millis).filter(|&horizon| horizon > 0)?;
            Some((status.ledger_time.millis().saturating_sub(horizon), shard.0))
        });
        let ((millis, shard), needed) = (reaches.min()?, self.cluster.settings.retry_window().as_secs());
        Some(format!("IDs reach back {} s at least (s{shard}), and must {needed} s.", millis / 1_000))
    }

    fn busiest(&self) -> Option<String> {
        thread::sleep(BETWEEN_LOOKS);
        let answering = self.shards.keys().copied().filter(|&node| self.status_of(node).is_some()).collect();
        let mut rates = BTreeMap::<ShardId, f64>::new();
        for (node, rate) in survey(answering, |node| self.rate_of(node)) {
            *rates.entry(self.shards[&node]).or_default() += rate.unwrap_or_default();
        }
        let total = Some(rates.values().sum::<f64>()).filter(|&total| total > 0.0)?;
        let (shard, rate) = highest(rates.into_iter())?;
        Some(format!(
            "Busiest: s{}, with {} of {} requests a second.",
            shard.0,
            count(rate as u64),
            count(total as u64)
        ))
    }

    /// The requests a second that the node's sequencer has answered since the first look.
    fn rate_of(&self, node: NodeId) -> Option<f64> {
        let (first, second) = (self.report_of(node)?, admin::status(self.cluster, node).ok()?);
        let answered = second.status.counters.applied.checked_sub(first.status.as_ref()?.counters.applied)?;
        Some(answered as f64 / second.uptime.checked_sub(first.uptime)?.as_secs_f64())
    }
}

fn account_share(status: &Status) -> Option<f64> {
    status.ledger.as_ref().map(|it| it.account_bytes as f64 / it.budgets.account_memory as f64)
}

fn highest(figures: impl Iterator<Item = (ShardId, f64)>) -> Option<(ShardId, f64)> {
    figures.max_by(|a, b| a.1.total_cmp(&b.1))
}
