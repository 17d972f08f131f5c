//! Asking every node how much of the feed it has, and judging the answers.

use client::feed::{Reach, Refusal, Sources};
use config::Cluster;
use types::{NodeId, NodeSet};

use crate::survey::survey;

/// Every node that is scrubbed goes on serving, so its disk reads at only this part of a joiner's rate.
const PART_OF_COPY_RATE: u64 = 4;

/// What each node says of its feed, in the order of the grid.
pub struct FeedSurvey(pub Vec<(NodeId, Result<Reach, Refusal>)>);

impl FeedSurvey {
    /// A node knows only of damage that it has read, so each of `to_scrub` first reads its whole feed. One that does
    /// not finish counts as not having answered.
    pub fn take(cluster: &Cluster, sources: &Sources, to_scrub: NodeSet) -> Self {
        let bytes_per_s = cluster.tuning.copy_bytes_per_s / PART_OF_COPY_RATE;
        let scrubs = survey(to_scrub, |node| sources.scrub(node, bytes_per_s));
        let mut reaches = sources.reaches();
        reaches.sort_by_key(|(node, _)| *node);
        for (node, scrub) in scrubs {
            if let Err(refusal) = scrub {
                reaches[node.index()].1 = Err(refusal);
            }
        }
        Self(reaches)
    }

    /// The nodes that answered.
    pub fn answered(&self) -> NodeSet {
        self.0.iter().filter(|(_, reach)| reach.is_ok()).map(|(node, _)| *node).collect()
    }

    /// The answers of `nodes`.
    pub fn among(&self, nodes: NodeSet) -> impl Iterator<Item = &Reach> {
        self.0
            .iter()
            .filter(move |(node, _)| nodes.contains(*node))
            .filter_map(|(_, reach)| reach.as_ref().ok())
    }

    /// Whether changes are missing from the middle of `node`'s feed. In the oldest part of a full feed that counts
    /// only if another replica has them, as they may just be older than any replica keeps.
    pub fn has_gap(&self, cluster: &Cluster, node: NodeId) -> bool {
        let replicas = cluster.grid.replicas_of(cluster.grid.shard_of(node));
        self.among(NodeSet::only(node)).any(|ours| {
            ours.has_gap
                || ours.stranded_bytes > 0 && self.among(replicas).any(|other| other.oldest < ours.oldest)
        })
    }
}
