//! What a node measures of the way to its peers and to the voters.

use std::time::Duration;

use super::Node;
use crate::membership::path_health::Verdict;
use crate::recovery::join::Sources;

impl Node {
    /// Once a slot.
    pub(super) fn measure_paths(&mut self) {
        self.cx.set_round_trip(self.round_trip());
        let is_disk_late = self.shard_state.copy().is_some_and(|copy| copy.log().disk_is_late(&self.cx));
        self.peers.judge_paths(&self.cx, is_disk_late);
    }

    /// Leaves out the `sources` to which the path is poor, unless they are the only ones. A stream waits long for each lost packet.
    pub(super) fn with_sound_paths(&self, sources: Sources) -> Sources {
        let sound = sources.nodes - self.peers.with_path(..=Verdict::Poor);
        if sound.is_empty() { sources } else { Sources { nodes: sound, ..sources } }
    }

    /// That to its farthest peer, or to a quorum of the voters if that is longer.
    pub(super) fn round_trip(&self) -> Duration {
        let to_peers = self.peers.alive().iter().filter_map(|peer| Some(self.peers.round_trip(peer)?.0));
        to_peers.fold(self.arbiter_client.round_trip(), Duration::max)
    }
}
