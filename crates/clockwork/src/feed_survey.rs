//! Asking every node how much of the feed it has, and judging the answers.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use client::feed::{Ranges, Reach, Refusal, Sources};
use config::Cluster;
use types::{NodeId, NodeSet, ShardId};

use crate::survey::survey;

/// Every node that is scrubbed goes on serving, so its disk reads at only this part of a joiner's rate.
const PART_OF_COPY_RATE: u64 = 4;
/// No replica serves for some milliseconds in each change of epoch, which is no fault of its feed.
const MOST_LOOKS: usize = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// What each replica says of its feed.
pub struct FeedSurvey {
    /// In the order of the grid.
    pub reaches: Vec<(NodeId, Result<Reach, Refusal>)>,
    shards: BTreeMap<NodeId, ShardId>,
    ranges: BTreeMap<NodeId, Ranges>,
}

impl FeedSurvey {
    /// A replica knows only of damage that it has read, so each that `should_scrub` first reads its whole feed. One that does
    /// not finish counts as not having answered.
    pub fn take(cluster: &Cluster, sources: &Sources, should_scrub: impl Fn(&Self, NodeId) -> bool) -> Self {
        let (bytes_per_s, before) = (cluster.tuning.copy_bytes_per_s / PART_OF_COPY_RATE, Self::ask(sources));
        let to_scrub = before.shards.keys().copied().filter(|&node| should_scrub(&before, node)).collect();
        let scrubs = survey(to_scrub, |node| sources.scrub(before.shards[&node], node, bytes_per_s));
        let mut after = if scrubs.is_empty() { before } else { Self::ask(sources) };
        for (node, scrub) in scrubs {
            if let (Err(refusal), Some(it)) = (scrub, after.reaches.iter_mut().find(|it| it.0 == node)) {
                it.1 = Err(refusal);
            }
        }
        after
    }

    fn ask(sources: &Sources) -> Self {
        let mut reaches = sources.reaches();
        for _ in 1..MOST_LOOKS {
            if !reaches.iter().any(|(_, _, reach)| matches!(reach, Err(Refusal::NotServing))) {
                break;
            }
            thread::sleep(BETWEEN_LOOKS);
            reaches = sources.reaches();
        }
        reaches.sort_by_key(|(_, node, _)| *node);
        let shards: BTreeMap<_, _> = reaches.iter().map(|&(shard, node, _)| (node, shard)).collect();
        let answered =
            reaches.iter().filter(|(_, _, reach)| reach.is_ok()).map(|(_, node, _)| *node).collect();
        let ranges = survey(answered, |node| sources.ranges(shards[&node], node));
        Self {
            ranges: ranges.into_iter().filter_map(|(node, ranges)| Some((node, ranges.ok()?))).collect(),
            shards,
            reaches: reaches.into_iter().map(|(_, node, reach)| (node, reach)).collect(),
        }
    }

    /// The replicas of the same shard as `node`, itself among them.
    pub fn replicas_with(&self, node: NodeId) -> NodeSet {
        let same = self.shards.iter().filter(|&(_, shard)| Some(shard) == self.shards.get(&node));
        same.map(|(&replica, _)| replica).collect()
    }

    /// The nodes that answered.
    pub fn answered(&self) -> NodeSet {
        self.reaches.iter().filter(|(_, reach)| reach.is_ok()).map(|(node, _)| *node).collect()
    }

    /// The answers of `nodes`.
    pub fn among(&self, nodes: NodeSet) -> impl Iterator<Item = &Reach> {
        self.reaches
            .iter()
            .filter(move |(node, _)| nodes.contains(*node))
            .filter_map(|(_, reach)| reach.as_ref().ok())
    }

    /// Whether `ours` has every change that `theirs` has, but for those that its `feed_bytes` have no space for.
    pub fn covers(&self, ours: NodeId, theirs: NodeId) -> bool {
        self.ranges.get(&ours).zip(self.ranges.get(&theirs)).is_some_and(|(ours, theirs)| ours.covers(theirs))
    }

    /// Whether changes are missing from the middle of `node`'s feed. In the oldest part of a full feed that counts
    /// only if another replica has them, as they may just be older than any replica keeps.
    pub fn has_gap(&self, node: NodeId) -> bool {
        let replicas = self.replicas_with(node);
        self.among(NodeSet::only(node)).any(|ours| {
            ours.has_gap
                || ours.stranded_bytes > 0 && self.among(replicas).any(|other| other.oldest < ours.oldest)
        })
    }
}
