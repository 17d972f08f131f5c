//! What a node measures of the way to its peers and to the voters.

use std::time::Duration;

use types::{ReplicaId, ReplicaSet};

use super::Node;
use crate::Timing;
use crate::membership::failure_detector::Evidence;
use crate::membership::path_health::Verdict;
use crate::recovery::join::Sources;

/// Those of `nodes` whose paths are good, or all of them if none is. A bad path may be the only one left.
fn prefer(nodes: ReplicaSet, is_good: impl Fn(ReplicaId) -> bool) -> ReplicaSet {
    Some(nodes.filter(is_good)).filter(|good| !good.is_empty()).unwrap_or(nodes)
}

impl Node {
    /// Once a slot.
    pub(super) fn measure_paths(&mut self) {
        let paces = self.member_set().iter().map(|it| self.peers.pace_with(it));
        self.cx.set_timing(self.round_trip(), paces.max().unwrap_or(1));
        self.measure_commit();
        let is_disk_late = self.shard_state.copy().is_some_and(|copy| copy.log().disk_is_late(&self.cx));
        self.peers.judge_paths(&self.cx, is_disk_late);
        self.reconfiguration.pass_over(self.standbys_to_pass_over());
        self.sick_replica = self.replica_of_sick_site().filter(|_| self.hears_router_of_own_site());
    }

    /// Every router is told at once when the figure changes, so it ignores small changes.
    fn measure_commit(&mut self) {
        const LEAST_CHANGE_MILLIS: u8 = 4;
        let to_members = self.member_set().iter().filter_map(|it| Some(self.peers.round_trip(it)?.0));
        let commit = to_members.max().unwrap_or_default().min(Timing::LONGEST_ROUND_TRIP);
        let commit = commit + self.cx.timing.wait_at(self.cx.timing.pace);
        let millis = u8::try_from(commit.as_millis()).unwrap_or(u8::MAX);
        if millis.abs_diff(self.commit_millis) >= LEAST_CHANGE_MILLIS {
            self.commit_millis = millis;
        }
    }

    /// One that is kept out for its poor path, and whose site has no member.
    fn replica_of_sick_site(&self) -> Option<ReplicaId> {
        let configuration = self.configuration.as_ref()?;
        let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
        let has_member = |zone| {
            configuration
                .members
                .keys()
                .any(|it| configuration.places.get(it).is_some_and(|it| it.zone == zone))
        };
        let mut sick = evidence.sick_joiners(&self.cx).replicas().iter();
        sick.find(|&it| self.peers.heard(it).is_some_and(|it| !has_member(it.report.place.zone)))
    }

    fn hears_router_of_own_site(&self) -> bool {
        let (cx, routers) = (&self.cx, self.cx.config.own_site & self.cx.grid().router_ids());
        let lately = self.longest_silence_of_router();
        routers.iter().filter_map(|it| self.requests.routers.heard_at(it)).any(|at| cx.since(at) < lately)
    }

    /// An idle router goes through all the nodes in turn.
    pub(super) fn longest_silence_of_router(&self) -> Duration {
        self.cx.timing.hung + self.cx.timing.ping_spacing * self.cx.grid().size() as u32
    }

    /// The standbys whose paths have yet to pass its own trials, or have failed theirs, if another has a good path.
    fn standbys_to_pass_over(&self) -> ReplicaSet {
        let standbys = self.standbys(|_| true) - self.member_set();
        standbys
            - prefer(standbys, |it| self.paths.has_passed(it) && !self.peers.has_failed_trial(&self.cx, it))
    }

    /// Leaves out the `sources` to which the path is poor or loses calls, unless they are the only ones. A stream waits long for
    /// each lost packet.
    pub(super) fn with_sound_paths(&self, sources: Sources) -> Sources {
        let is_sound =
            |it| !self.peers.with_path(..=Verdict::Poor).contains(it) && !self.paths.loses_calls(it);
        Sources { nodes: prefer(sources.nodes, is_sound), ..sources }
    }

    /// That to its farthest peer, or to a quorum of the voters if that is longer.
    pub(super) fn round_trip(&self) -> Duration {
        let to_peers = self.peers.alive().iter().filter_map(|peer| Some(self.peers.round_trip(peer)?.0));
        to_peers.fold(self.arbiter_client.round_trip(), Duration::max)
    }
}
