//! Keeping ledger time near the wall clocks (Rule 5).
//!
//! A slot that is far behind gives wrong answers: holds that have expired still count, and new IDs look like the
//! future's. A pause alone does not cause that, as the monotonic clock runs on. But an epoch may be learned of long
//! after it was proposed, and a suspended machine's monotonic clock stands still.
//!
//! So it takes most clocks to move ledger time forward, but one is enough to raise a doubt. A lane in doubt closes no
//! slot until the arbiter's clock has settled it. If the arbiter cannot be reached the lane goes on, as one wrong
//! clock would otherwise stop the cluster.

use std::time::Duration;

use wire::planted::Bug;
use wire::{Moment, UnixTime};

use super::Node;
use crate::Now;
use crate::clock::Walls;

/// Ledger time that is further behind than this jumps instead of slewing.
const MAX_LAG: Duration = Duration::from_secs(5);
/// The arbiter's clock overrules this node's only if it was asked for this recently. With a clock that is a second
/// old when it comes, that is still well within [`MAX_LAG`].
const OVERRULES_FOR: Duration = Duration::from_secs(3);
/// How often a node with a wrong clock asks again, so that it has the next word before the last runs out.
const ASK_EVERY: Duration = Duration::from_millis(500);

impl Node {
    /// The time nearest to the slot clock's that most wall clocks do not contradict. An epoch is proposed with it,
    /// and begun with it.
    pub(super) fn agreed_time(&self, now: Now) -> UnixTime {
        if Bug::TrustOneClock.is_planted() {
            now.wall
        } else {
            self.walls(now).nearest(self.clock.steered(now))
        }
    }

    /// Whether most wall clocks call for a jump.
    pub(super) fn time_is_behind(&self, now: Now) -> bool {
        self.is_far_behind(now, self.walls(now).earliest)
    }

    fn is_far_behind(&self, now: Now, wall: UnixTime) -> bool {
        wall - self.clock.steered(now) > MAX_LAG
    }

    /// Once a slot, for an open member: whether the slot clock is good enough to close slots by. Asks the arbiter's
    /// clock if this node's own says that it is not.
    pub(super) fn vouch_for_time(&mut self, now: Now) -> bool {
        let is_doubted = self.is_far_behind(now, now.wall);
        self.time_doubted_at = is_doubted.then(|| self.time_doubted_at.unwrap_or(self.cx.awake));
        let is_unsettled = self.time_doubted_at.is_some_and(|since| !self.is_overruled(now, since));
        if is_doubted {
            let gap = if is_unsettled { Duration::ZERO } else { ASK_EVERY };
            self.liaison.read(&mut self.cx, gap);
        }
        let can_jump = self.liaison.is_in_touch() && self.diverged.is_empty();
        !(can_jump && (is_unsettled || self.time_is_behind(now)))
    }

    /// Whether the other clocks have had their say on a doubt that arose at `since`. If the arbiter shares it, the
    /// peers' readings may be from before the outage, until each has either spoken again or been given up.
    fn is_overruled(&self, now: Now, since: Moment) -> bool {
        let is_shared = self.liaison.wall(&self.cx, now).is_some_and(|wall| self.is_far_behind(now, wall));
        self.liaison.has_told_time_within(now, OVERRULES_FOR)
            && (!is_shared || self.cx.since(since) > self.watch.silence_limit(&self.cx) * 2)
    }

    /// Once a slot.
    pub(super) fn slew_clock(&mut self, now: Now) {
        let mut walls = self.walls(now);
        // Otherwise a node behind a queue would slew back alone, just when it cannot follow the others.
        walls.latest = walls.latest + self.peers.longest_queue();
        self.clock.slew(now, self.cx.limits.slot, walls, self.report.standing.is_member());
    }

    /// What the wall clocks say: one for each replica, as a replica's nodes may share a machine, and the arbiter's.
    fn walls(&self, now: Now) -> Walls {
        let (grid, own) = (self.cx.grid(), self.cx.grid().replica_of(self.cx.me()));
        let of_replica =
            |replica| grid.shard_ids().find_map(|shard| self.peers.wall_of(grid.node(replica, shard), now));
        let others = (0..grid.replicas).filter(|&replica| replica != own).filter_map(of_replica);
        let mut readings: Vec<UnixTime> =
            others.chain(self.liaison.wall(&self.cx, now)).chain([now.wall]).collect();
        Walls::of(&mut readings)
    }
}
