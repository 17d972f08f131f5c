//! The arithmetic of a change of epoch: from what the nodes have reported to the next configuration.
//!
//! It is a pure function, and safe for any reports that were ever made in the epoch, however stale or few.
//! An answered slot was confirmed by every replica, so it is on the disk of any replica that has sealed, and lies
//! within the least of what they hold. And once one replica has sealed, nothing more can be committed. So one
//! sealed replica for each shard is enough (Rule 6). A restarted copy is not, because its disk may be old and
//! the others may still be running: then it takes the word of them all (Rule 10).
//!
//! Everything else here, such as who hears whom and how long to wait, only makes the next epoch a good one.

use types::planted::Bug;
use types::{Configuration, Ended, Epoch, Grid, NodeId, NodeSet, Point, ShardId, UnixTime};

use crate::membership::peers::Heard;
use crate::recover::Consent;
use crate::transport::datagram::{Report, Standing};
use crate::{Names, Stuck, Unhealthy};

/// What a proposer knows.
#[derive(Clone, Copy, Debug)]
pub struct View<'a> {
    /// The cluster's shape.
    pub grid: Grid,
    /// The epoch that is to end.
    pub configuration: &'a Configuration,
    /// By node, the latest word of each that is alive, the proposer included.
    pub heard: &'a [Option<Heard>],
    /// The operator's leave for shards to go on without their missing replicas.
    pub loss_accepted: &'a [Consent],
    /// The best guess of the time.
    pub time: UnixTime,
}

/// A configuration that is safe to propose, and whom it leaves out that might yet make it.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The next configuration.
    pub configuration: Configuration,
    /// Whether some shard had no sealed replica.
    pub cold: bool,
    /// Healthy members that have not finished sealing.
    pub sealing: NodeSet,
    /// Joiners that lack only the last few entries or, in a cold start, have not been heard by all yet.
    pub fetching: NodeSet,
    /// Sealed members that may just not have noticed that the arbiter is back.
    pub asking: NodeSet,
    /// Nodes that asked to be left out, and are.
    pub drained: NodeSet,
}

/// Works out the next epoch.
pub fn plan(view: View<'_>) -> Result<Plan, Stuck> {
    let reports = view.heard.iter().flatten().map(|heard| heard.report);
    if let Some(shard) = reports.flat_map(|report| report.diverged.iter()).min() {
        return Err(Stuck::Diverged { shard });
    }
    let sealed = view.sealed();
    let mut anchors = sealed;
    for shard in view.grid.shard_ids().filter(|&shard| view.replicas(sealed, shard).is_empty()) {
        anchors = anchors | view.cold_anchors(shard)?;
    }
    let cold = anchors != sealed;
    let joiners = view.nodes(|report| match report.standing {
        Standing::Joining { ready, trusted, .. } => {
            report.unhealthy.is_none() && (ready || (cold && trusted))
        }
        _ => false,
    });
    let healthy = view.largest_healthy_set(anchors, joiners)?;
    let drained = view.let_go(healthy, anchors);
    let chosen = healthy - drained;
    let cuts: Vec<Point> = view.grid.shard_ids().map(|shard| view.cut(chosen & anchors, shard)).collect();

    // A joiner never lowers a cut (Rule 9). One that holds more checks its digest at the cut as it trims.
    let members = chosen.filter(|node| {
        let (durable, cut) = (view.durable(node), cuts[view.grid.shard_of(node).index()]);
        durable == cut || durable.slot > cut.slot
    });
    if let Some(node) = ((chosen & anchors) - members).iter().next() {
        return Err(Stuck::Diverged { shard: view.grid.shard_of(node) });
    }
    let is_kept = |shard| !view.replicas(members & anchors, shard).is_empty();
    assert!(
        view.grid.shard_ids().all(is_kept),
        "each shard keeps a member that has its cut (Rules 6 and 10)"
    );
    let hears_all = |report: &Report| (members - report.hears).is_empty();
    let is_sealing = |report: &Report| matches!(report.standing, Standing::Open | Standing::Sealing);
    let only_lacks_arbiter = |report: &Report| matches!(report.unhealthy, None | Some(Unhealthy::Arbiter));
    Ok(Plan {
        configuration: view.next_configuration(members, cuts),
        cold,
        sealing: view.nodes(|report| is_sealing(report) && hears_all(report) && only_lacks_arbiter(report)),
        fetching: (if cold { (anchors - sealed) | joiners } else { chosen }) - members - drained,
        asking: (view.nodes(|report| report.unhealthy == Some(Unhealthy::Arbiter)) & sealed) - members,
        drained,
    })
}

impl View<'_> {
    /// A report counts only in the epoch in which it was made.
    fn report(&self, node: NodeId) -> Option<&Report> {
        let heard = self.heard[node.index()].as_ref();
        heard.filter(|heard| heard.epoch == self.configuration.epoch).map(|heard| &heard.report)
    }

    fn nodes(&self, test: impl Fn(&Report) -> bool) -> NodeSet {
        self.grid.nodes().filter(|node| self.report(node).is_some_and(&test))
    }

    /// The configuration may name replicas in a replica that the proposer does not know of, and Rule 10 must wait for
    /// them.
    fn replicas(&self, nodes: NodeSet, shard: ShardId) -> NodeSet {
        if Bug::OverlookRemovedReplicas.is_planted() {
            return nodes & self.grid.replicas_of(shard);
        }
        nodes.filter(|node| self.grid.shard_of(node) == shard)
    }

    fn durable(&self, node: NodeId) -> Point {
        self.report(node)
            .and_then(|report| report.standing.durable())
            .expect("a candidate has said what it holds")
    }

    /// The members that have sealed, in the very incarnation that the configuration names.
    fn sealed(&self) -> NodeSet {
        let is_named = |node: NodeId| {
            self.heard[node.index()].is_some_and(|h| self.configuration.names(node, h.incarnation))
        };
        self.nodes(|report| matches!(report.standing, Standing::Sealed { .. })).filter(is_named)
    }

    /// Rule 10: the nodes whose log is the truth for a shard that has no sealed replica.
    fn cold_anchors(&self, shard: ShardId) -> Result<NodeSet, Stuck> {
        let is_new_cluster = self.configuration.epoch == Epoch(0);
        let last = self.replicas(
            if is_new_cluster { self.grid.nodes() } else { self.configuration.member_set() },
            shard,
        );
        let with_log =
            self.replicas(self.nodes(|report| matches!(report.standing, Standing::Joining { .. })), shard);
        let ready = self.nodes(|report| matches!(report.standing, Standing::Joining { ready: true, .. }));
        // In a new cluster a bare node is about to have a log, and is worth the wait.
        let awaits_bare = is_new_cluster && !Bug::StartWithoutAllLogs.is_planted();
        let missing =
            last - with_log - self.nodes(|report| report.standing == Standing::Empty && !awaits_bare);

        let is_allowed = |node| {
            let slot = self.durable(node).slot;
            self.loss_accepted.iter().any(|consent| consent.allows(shard, self.configuration.epoch, slot))
        };
        let candidates = if with_log.iter().any(is_allowed) {
            with_log
        } else if Bug::JoinersAlone.is_planted() && !(with_log & ready).is_empty() {
            with_log & ready
        } else if missing.is_empty() || Bug::ColdStartFromAnyDisk.is_planted() {
            let trusted =
                self.nodes(|report| matches!(report.standing, Standing::Joining { trusted: true, .. }));
            (last & trusted).filter(|node| self.durable(node).slot >= self.configuration.last_cut(shard).slot)
        } else {
            return Err(Stuck::Missing { shard, missing: Names::all(self.grid, missing) });
        };
        let longest =
            candidates.iter().map(|node| self.durable(node).slot).max().ok_or(Stuck::NoGoodDisk { shard })?;
        Ok(candidates.filter(|node| self.durable(node).slot == longest))
    }

    /// Leaves out the unhealthy, and then whoever is cut off from the most others, until all hear each other. Each
    /// shard keeps an anchor: a node whose log its cut can be taken from.
    fn largest_healthy_set(&self, anchors: NodeSet, joiners: NodeSet) -> Result<NodeSet, Stuck> {
        let hears = |a: NodeId, b: NodeId| self.report(a).is_some_and(|report| report.hears.contains(b));
        let unhealthy = self.nodes(|report| report.unhealthy.is_some());
        let mut chosen = anchors | joiners;
        loop {
            let cut_off = |a: NodeId| chosen.without(a).filter(|b| !hears(a, b) || !hears(b, a));
            let can_go =
                |node| !self.replicas(chosen.without(node) & anchors, self.grid.shard_of(node)).is_empty();
            let troubled = chosen.filter(|node| unhealthy.contains(node) || !cut_off(node).is_empty());
            let blame = |&node: &NodeId| {
                // In a tie the one that is not heard goes, as it does in the plan of the one that cannot hear it.
                let unheard_by = chosen.filter(|other| !hears(other, node)).len();
                (unhealthy.contains(node), !anchors.contains(node), cut_off(node).len(), unheard_by, node)
            };
            match troubled.filter(can_go).iter().max_by_key(blame) {
                Some(node) => chosen = chosen.without(node),
                None => {
                    let split = chosen.filter(|node| !cut_off(node).is_empty());
                    return if split.is_empty() {
                        Ok(chosen)
                    } else {
                        Err(Stuck::Split(Names::all(self.grid, split)))
                    };
                }
            }
        }
    }

    /// Those of `chosen` that drain and can be spared: each shard keeps `min_copies` anchors, the first in the grid.
    fn let_go(&self, chosen: NodeSet, anchors: NodeSet) -> NodeSet {
        let (mut draining, mut kept) = (chosen & self.nodes(|report| report.is_draining), chosen);
        while let Some(node) = draining.iter().last() {
            draining = draining.without(node);
            let others = self.replicas(kept.without(node) & anchors, self.grid.shard_of(node));
            if others.len() >= self.configuration.settings.min_copies.into() {
                kept = kept.without(node);
            }
        }
        chosen - kept
    }

    fn cut(&self, anchors: NodeSet, shard: ShardId) -> Point {
        self.replicas(anchors, shard)
            .iter()
            .map(|node| self.durable(node))
            .min()
            .expect("each shard keeps an anchor")
    }

    fn next_configuration(&self, members: NodeSet, cuts: Vec<Point>) -> Configuration {
        let old = self.configuration;
        // Rule 5: time goes on from the last slot that counts. Slot numbers go on with it, so that even slots
        // that an operator gave up are not used again.
        let past_cuts = cuts.iter().fold(old.first_slot, |last, cut| last.max(cut.slot)).next();
        let first_time =
            if Bug::TrustOneClock.is_planted() { self.time } else { self.time.max(old.time_of(past_cuts)) };
        let first_slot =
            if old.epoch == Epoch(0) { past_cuts } else { old.slot_at(first_time).max(past_cuts) };

        let mut ended = old.ended[old.ended.len().saturating_sub(Configuration::ENDED_KEPT - 1)..].to_vec();
        for (earlier, &cut) in ended.iter_mut().flat_map(|ended| ended.cuts.iter_mut().zip(&cuts)) {
            // Only an accepted loss can take a log back behind an earlier cut.
            *earlier = cut.min(*earlier);
        }
        ended.push(Ended { epoch: old.epoch, cuts });
        let mut every_cut = ended.iter().flat_map(|ended| &ended.cuts);
        assert!(every_cut.all(|cut| cut.slot < first_slot), "an epoch begins after every cut");
        let named = members.iter().filter_map(|node| Some((node, self.heard[node.index()]?.incarnation)));
        let (epoch, reason) = (old.epoch.next(), String::new());
        Configuration { epoch, members: named.collect(), first_slot, first_time, ended, reason, ..*old }
    }
}

#[cfg(test)]
mod tests;
