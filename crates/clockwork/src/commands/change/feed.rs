//! Keeping the older part of the feed through a change.
//!
//! A node on a new disk serves as soon as it has the ledger, and only then fetches its shard's older feed. Until it
//! has, the cluster looks whole, and yet giving up another disk can lose changes that settlement has not read.

use std::time::Duration;

use anyhow::{Context, ensure};
use client::feed::{Reach, Refusal, Sources};
use config::Cluster;
use protocol::{State, Status};
use server::admin::{self, Lineup};
use tls::Role;
use types::{Configuration, NodeId, NodeSet, ShardId};

use super::drain::read_configurations;
use super::wait::Timeout;
use crate::cluster_file::names;
use crate::feed_survey::FeedSurvey;
use crate::survey::survey;

/// A new member counts as short of the feed until it has asked the others what they have.
const TIME_TO_COMPARE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct OlderFeed {
    // This lets a node leave without waiting for the others to fetch its feed. The time was not measured. It is off
    // because the only copy of those changes may go with it. Turn it on once every reader has them. See
    // journal/bugs/move-gives-up-a-copy-of-the-feed.md.
    /// Go on even if no replica that stays has the older part of the feed
    #[arg(long)]
    lose_older_feed: bool,
}

impl OlderFeed {
    fn is_ignored(self, cluster: &Cluster) -> bool {
        self.lose_older_feed || cluster.tuning.feed_bytes == 0
    }

    /// Whether the feed reaches back as far without the disks of `leaving`.
    pub fn expect_kept_without(self, cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
        if self.is_ignored(cluster) {
            return Ok(());
        }
        expect_no_last_copy_among(cluster, leaving)?;
        let sources = sources(cluster)
            .context("nothing was changed; --lose-older-feed goes on without a look at the feed")?;
        let survey = FeedSurvey::take(cluster, &sources, |survey, node| {
            !leaving.contains(node) && !(survey.replicas_with(node) & leaving).is_empty()
        });
        let staying_with = |node| survey.replicas_with(node) - leaving;
        for (node, reach) in survey.reaches.iter().filter(|(node, _)| leaving.contains(*node)) {
            let name = cluster.grid.name(*node);
            let Ok(reach) = reach else {
                // The members must then have compared their feeds with its own, and one must still have all of that.
                ensure!(
                    matches!(reach, Err(Refusal::Off))
                        || survey.among(staying_with(*node)).any(|other| !other.has_gap),
                    "{name} does not say what it has of the feed, and no other replica has read its own and found it whole; \
                     nothing was changed, so start what is down, or add --lose-older-feed"
                );
                continue;
            };
            ensure!(
                survey.among(staying_with(*node)).any(|other| can_replace(
                    other,
                    reach,
                    cluster.tuning.feed_bytes
                )),
                "{name} has the feed from slot {}, and no other replica that serves reaches back as far without a gap; \
                 nothing was changed, so run `clockwork wait` first, or add --lose-older-feed",
                reach.oldest
            );
            let short =
                (staying_with(*node) & survey.answered()).filter(|other| !survey.covers(other, *node));
            ensure!(
                short.is_empty(),
                "{name} has changes that are missing from the feed of {}; nothing was changed, so run `clockwork wait` \
                 first, or add --lose-older-feed",
                names(cluster, short)
            );
        }
        self.expect_members_have_it(cluster, leaving)
    }

    /// Whether the members that stay say that they need nothing from the disks of `leaving`.
    ///
    /// A process that is down cannot be compared. And once it has started on a new disk, the members no longer expect what the
    /// old one had, so `wait` would end. This is therefore the last moment at which anybody can tell.
    pub fn expect_members_have_it(self, cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
        self.ask_members(cluster, leaving, |shard, staying| {
            expect_no_need_of(cluster, staying, leaving)?;
            ensure!(
                staying.iter().any(|(_, status)| !status.feed_has_gap),
                "no other member of shard {} says that it has the feed without a gap",
                shard.0
            );
            Ok(())
        })
    }

    /// The same for a dead member that its shard waits for. That shard may have no other member that answers.
    pub fn expect_no_member_short(self, cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
        self.ask_members(cluster, leaving, |_, staying| expect_no_need_of(cluster, staying, leaving))
    }

    /// Has `judge` look at the other member replicas of each shard whose feed may be on a disk of `leaving`.
    fn ask_members(
        self,
        cluster: &Cluster,
        leaving: NodeSet,
        judge: impl Fn(ShardId, &[(NodeId, Status)]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if self.is_ignored(cluster) {
            return Ok(());
        }
        let look = || {
            let configurations = read_configurations(cluster, leaving)?;
            let mut concerned =
                configurations.iter().filter(|it| !(possible_holders(cluster, it) & leaving).is_empty());
            concerned.try_for_each(|it| judge(it.shard, &other_members(cluster, it, leaving)))
        };
        Timeout::of(TIME_TO_COMPARE).until(look).with_context(|| {
            format!(
                "the disk of {} may have changes that the members' feeds lack; keep it, start what is down, and repeat this when \
                 they have fetched its feed, or add --lose-older-feed, as for a disk that is gone for good",
                names(cluster, leaving)
            )
        })
    }

    /// Returns once no shard's older feed can be had only from `leaving`, which keep their disks but stop serving them.
    pub fn wait_for_another_source(
        self,
        cluster: &Cluster,
        leaving: NodeSet,
        timeout: Timeout,
    ) -> anyhow::Result<()> {
        if self.is_ignored(cluster) {
            return Ok(());
        }
        let look = || {
            let replicas = statuses(cluster, leaving & cluster.grid.with_disks());
            for configuration in read_configurations(cluster, leaving)? {
                let of_shard = replicas.iter().filter(|(_, status)| status.shard == configuration.shard);
                let sources: NodeSet = of_shard.map(|(node, _)| *node).collect();
                if !sources.is_empty() {
                    let staying = other_members(cluster, &configuration, leaving);
                    let may_lack = |it: &Status| {
                        it.feed_is_fetching || !(it.feed_not_compared_with & sources).is_empty()
                    };
                    if staying.iter().all(|(_, status)| may_lack(status)) {
                        expect_no_need_of(cluster, &staying, sources)?;
                    }
                }
            }
            Ok(())
        };
        timeout.until(look).with_context(|| {
            format!(
                "{} may have the only copy of the older feed; run `clockwork wait` first, or add --lose-older-feed",
                names(cluster, leaving)
            )
        })
    }

    /// The same, for a command that refuses where `restart` waits.
    pub fn expect_another_source(self, cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
        self.wait_for_another_source(cluster, leaving, Timeout::of(TIME_TO_COMPARE))
    }

    /// Returns once each replica has read its whole feed, has no gap, and has as much as the others of its shard.
    pub fn wait_until_whole(self, cluster: &Cluster, timeout: Timeout) -> anyhow::Result<()> {
        if self.is_ignored(cluster) {
            return Ok(());
        }
        let sources = sources(cluster).context(
            "the feed cannot be checked, so erase no disk yet; --lose-older-feed ends without a look at it",
        )?;
        let mut scrubbed = NodeSet::EMPTY;
        timeout.until(|| {
            let (own, sources, done) = (cluster.clone(), sources.clone(), scrubbed);
            let survey = timeout
                .bound(move || FeedSurvey::take(&own, &sources, |_, node| !done.contains(node)))
                .context("the nodes are still reading their feed for damage; erase no disk yet, and give more --seconds")?;
            scrubbed = survey.answered();
            expect_whole(cluster, &survey)?;
            expect_none_short(cluster)
        })
    }
}

/// The processes that the members of this shard would ask for its feed.
fn possible_holders(cluster: &Cluster, configuration: &Configuration) -> NodeSet {
    let (grid, shard) = (cluster.grid, configuration.shard);
    grid.nodes_of(shard, grid.home_nodes_and_spares(shard) | configuration.feed_holders)
        | Lineup::recorded(configuration, grid).roster
}

/// What the replicas among `nodes` say of themselves, if they answer.
fn statuses(cluster: &Cluster, nodes: NodeSet) -> Vec<(NodeId, Status)> {
    let found = survey(nodes, |node| admin::process_status(cluster, node).ok()?.status);
    found.into_iter().filter_map(|(node, status)| Some((node, status?))).collect()
}

/// The member replicas besides `leaving` that answer as members. One that is reading its disk knows nothing of its feed yet.
fn other_members(
    cluster: &Cluster,
    configuration: &Configuration,
    leaving: NodeSet,
) -> Vec<(NodeId, Status)> {
    let others =
        (Lineup::recorded(configuration, cluster.grid).replicas() & cluster.grid.with_disks()) - leaving;
    let mut found = statuses(cluster, others);
    found.retain(|(_, status)| status.shard == configuration.shard && status.state != State::Joining);
    found
}

/// One member that has compared its feed with a disk speaks for all, since none of them has anything left to fetch from it.
fn expect_no_need_of(
    cluster: &Cluster,
    members: &[(NodeId, Status)],
    leaving: NodeSet,
) -> anyhow::Result<()> {
    let short: NodeSet =
        members.iter().filter(|(_, it)| it.feed_is_fetching).map(|(node, _)| *node).collect();
    ensure!(short.is_empty(), "{} has yet to fetch the older feed", names(cluster, short));
    let by_all = members.iter().map(|(_, it)| it.feed_not_compared_with).reduce(|all, it| all & it);
    let unknown = by_all.unwrap_or(NodeSet::EMPTY) & leaving;
    ensure!(
        unknown.is_empty(),
        "no member has compared its feed with that of {} since it started",
        names(cluster, unknown)
    );
    Ok(())
}

/// A replica that has lost its place is in no survey of the feed, and may have what the members are still fetching.
fn expect_no_last_copy_among(cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
    for (node, report) in survey(leaving, |node| admin::process_status(cluster, node)) {
        ensure!(
            report.ok().and_then(|it| it.status).is_none_or(|status| !status.keeps_feed_for_members),
            "{} has lost its place, but has changes that are missing from the members' feeds; nothing was changed, so run \
             `clockwork wait` first, or add --lose-older-feed",
            cluster.grid.name(node)
        );
    }
    Ok(())
}

/// Only the members know of a replica that has lost its place, or is down, and has changes that they lack.
fn expect_none_short(cluster: &Cluster) -> anyhow::Result<()> {
    for (node, report) in survey(cluster.grid.with_disks(), |node| admin::process_status(cluster, node)) {
        ensure!(
            report?.status.is_none_or(|status| !status.feed_is_short),
            "every node serves, but {} has yet to fetch a part of the feed; erase no disk yet",
            cluster.grid.name(node)
        );
    }
    Ok(())
}

fn expect_whole(cluster: &Cluster, survey: &FeedSurvey) -> anyhow::Result<()> {
    for (node, reach) in &survey.reaches {
        let name = cluster.grid.name(*node);
        let reach = match reach {
            Ok(reach) => reach,
            // The feed is being turned on, and this node has yet to restart.
            Err(Refusal::Off) => continue,
            Err(refusal) => anyhow::bail!("{name} does not say what it has of the feed: {refusal}"),
        };
        ensure!(
            !survey.has_gap(*node),
            "every node serves, but {name} has a gap in its feed before slot {}; erase no disk yet, and if no other \
             replica can fill it, see ClockworkFeedHasGap in docs/operating/runbook.md",
            reach.oldest
        );
        for other in survey.among(survey.replicas_with(*node)) {
            ensure!(
                is_level(reach, other, cluster.tuning.feed_bytes),
                "every node serves, but {name} has the feed only from slot {}, and another replica from slot {}; \
                 erase no disk yet",
                reach.oldest,
                other.oldest
            );
        }
        let ahead =
            (survey.replicas_with(*node) & survey.answered()).filter(|other| !survey.covers(*node, other));
        ensure!(
            ahead.is_empty(),
            "every node serves, but {name} lacks changes that are in the feed of {}; erase no disk yet",
            names(cluster, ahead)
        );
    }
    Ok(())
}

/// Nodes tell only a reader how far their feed reaches, so this does not speak as the operator.
fn sources(cluster: &Cluster) -> anyhow::Result<Sources> {
    let credentials = cluster.clone().speaking_as(None).credentials_for(Role::Settlement)?;
    Ok(Sources::follow(credentials, cluster.follow_feed())?)
}

/// Whether giving up `theirs` loses nothing while `ours` stays. Behind a gap that both have, `theirs` may have more.
fn can_replace(ours: &Reach, theirs: &Reach, feed_bytes: u64) -> bool {
    is_level(ours, theirs, feed_bytes) && !ours.has_gap && (!theirs.has_gap || ours.oldest < theirs.oldest)
}

/// Whether `ours` reaches back as far as `theirs`, or nearly so and has no space for more. Full replicas never agree
/// exactly, since each drops up to a sixteenth at a moment of its own.
fn is_level(ours: &Reach, theirs: &Reach, feed_bytes: u64) -> bool {
    let lacking = ours.oldest.0.saturating_sub(theirs.first_entry.0);
    let span = theirs.frontier.applied.0.saturating_sub(theirs.first_entry.0);
    lacking == 0
        || ours.stranded_bytes == 0 && ours.bytes >= feed_bytes - feed_bytes / 8 && lacking <= span / 4
}

#[cfg(test)]
mod tests {
    use types::Slot;
    use types::feed::Frontier;

    use super::*;

    #[test]
    fn only_a_full_copy_may_lack_a_little() {
        let frontier = Frontier { applied: Slot(2_000) };
        let reach = |oldest, bytes| Reach {
            oldest: Slot(oldest),
            first_entry: Slot(oldest),
            since: None,
            bytes,
            stranded_bytes: 0,
            has_gap: false,
            frontier,
        };
        let is_level = |oldest, bytes| is_level(&reach(oldest, bytes), &reach(1_000, 160), 160);
        assert!(is_level(1_000, 20) && is_level(1_100, 150));
        assert!(!is_level(1_001, 100), "it has space for more");
        assert!(!is_level(1_900, 160), "it is full of what lies before a gap");
        let from_the_start = Reach { oldest: Slot(1), ..reach(1_000, 160) };
        assert!(super::is_level(&reach(1_100, 150), &from_the_start, 160), "unused slots do not count");
    }

    #[test]
    fn a_replica_with_a_gap_is_given_up_only_for_one_that_reaches_across_it() {
        let frontier = Frontier { applied: Slot(2_000) };
        let whole = |oldest| Reach {
            oldest: Slot(oldest),
            first_entry: Slot(oldest),
            since: None,
            bytes: 20,
            stranded_bytes: 0,
            has_gap: false,
            frontier,
        };
        let damaged = Reach { stranded_bytes: 10, has_gap: true, ..whole(1_000) };
        assert!(can_replace(&whole(1), &damaged, 160));
        assert!(!can_replace(&whole(1_000), &damaged, 160) && !can_replace(&damaged, &whole(1_000), 160));
    }
}
