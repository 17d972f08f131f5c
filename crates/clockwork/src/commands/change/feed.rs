//! Keeping the older part of the feed through a change.
//!
//! A node on a new disk serves as soon as it has the ledger, and only then fetches its shard's older feed. Until it
//! has, the cluster looks whole, and yet giving up another disk can lose changes that settlement has not read.

use anyhow::{Context, ensure};
use client::feed::{Reach, Refusal, Sources};
use config::Cluster;
use trust::Role;
use wire::{NodeId, NodeSet};

use super::wait::Patience;
use crate::output::one_sentence;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct OlderFeed {
    /// Go on even if no copy that stays has the older part of the feed
    #[arg(long)]
    lose_older_feed: bool,
}

impl OlderFeed {
    /// Whether the feed reaches back as far without the disks of `leaving`.
    pub fn expect_kept_without(self, cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
        if self.lose_older_feed || cluster.tuning.feed_bytes == 0 {
            return Ok(());
        }
        let reaches = sources(cluster)
            .context("nothing was changed; --lose-older-feed goes on without a look at the feed")?
            .reaches();
        for (node, reach) in reaches.iter().filter(|(node, _)| leaving.contains(*node)) {
            let name = cluster.grid.name(*node);
            let Ok(reach) = reach else {
                eprintln!(
                    "warning: {name} does not say what it has of the feed; keep its disk unless \
                     `clockwork feed --reach` shows that the others reach back far enough"
                );
                continue;
            };
            let staying = cluster.grid.copies_of(cluster.grid.shard_of(*node)) - leaving;
            ensure!(
                among(&reaches, staying).any(|other| is_level(other, reach, cluster.tuning.feed_bytes)),
                "{name} has the feed from slot {}, and no other copy that serves reaches back as far; nothing was \
                 changed, so run `clockwork wait` first, or add --lose-older-feed",
                reach.oldest
            );
        }
        Ok(())
    }
}

/// Returns once each copy has as much of the feed as the others of its shard.
pub fn wait_until_level(cluster: &Cluster, patience: Patience) -> anyhow::Result<()> {
    if cluster.tuning.feed_bytes == 0 {
        return Ok(());
    }
    match sources(cluster) {
        Ok(sources) => patience.until(|| expect_level(cluster, &sources.reaches())),
        Err(error) => {
            eprintln!("warning: a new node may still lack the older feed: {}", one_sentence(&error));
            Ok(())
        }
    }
}

type Reaches = [(NodeId, Result<Reach, Refusal>)];

fn expect_level(cluster: &Cluster, reaches: &Reaches) -> anyhow::Result<()> {
    for (node, reach) in reaches {
        let name = cluster.grid.name(*node);
        let reach = match reach {
            Ok(reach) => reach,
            // The feed is being turned on, and this node has yet to restart.
            Err(Refusal::Off) => continue,
            Err(refusal) => anyhow::bail!("{name} does not say what it has of the feed: {refusal}"),
        };
        for other in among(reaches, cluster.grid.copies_of(cluster.grid.shard_of(*node))) {
            ensure!(
                is_level(reach, other, cluster.tuning.feed_bytes),
                "every node serves, but {name} has the feed only from slot {}, and another copy from slot {}; \
                 erase no disk yet",
                reach.oldest,
                other.oldest
            );
        }
    }
    Ok(())
}

/// Nodes tell only a reader how far their feed reaches, so this does not speak as the operator.
fn sources(cluster: &Cluster) -> anyhow::Result<Sources> {
    let credentials = cluster.clone().speaking_as(None).credentials_for(Role::Settlement)?;
    Ok(Sources::follow(credentials, cluster.follow_feed())?)
}

fn among(reaches: &Reaches, nodes: NodeSet) -> impl Iterator<Item = &Reach> {
    reaches.iter().filter(move |(node, _)| nodes.contains(*node)).filter_map(|(_, reach)| reach.as_ref().ok())
}

/// Whether `ours` reaches back as far as `theirs`, or nearly so and has no room for more. Full copies never agree
/// exactly, since each drops up to a sixteenth at a moment of its own.
fn is_level(ours: &Reach, theirs: &Reach, feed_bytes: u64) -> bool {
    let lacking = ours.oldest.0.saturating_sub(theirs.oldest.0);
    let span = theirs.frontier.applied.0.saturating_sub(theirs.oldest.0);
    lacking == 0 || ours.bytes >= feed_bytes - feed_bytes / 8 && lacking <= span / 4
}

#[cfg(test)]
mod tests {
    use wire::Slot;
    use wire::feed::{Frontier, Stamp};

    use super::*;

    #[test]
    fn only_a_full_copy_may_lack_a_little() {
        let (applied, stamp) = (Slot(2_000), Stamp::default());
        let frontier = Frontier { applied, idle_through: stamp };
        let reach = |oldest, bytes| Reach { oldest: Slot(oldest), since: None, bytes, frontier };
        let is_level = |oldest, bytes| is_level(&reach(oldest, bytes), &reach(1_000, 160), 160);
        assert!(is_level(1_000, 20) && is_level(1_100, 150));
        assert!(!is_level(1_001, 100), "it has room for more");
        assert!(!is_level(1_900, 160), "it is full of what lies before a gap");
    }
}
