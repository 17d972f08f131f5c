//! How long the members of an epoch with witnesses wait for each other, when such epochs keep ending in silence.
//!
//! [Back-off](super::back_off) rests on the members getting ever fewer. Witnesses undo that: one can evict the last replica and go on
//! with another that is just as overloaded, again and again, and each change adds to the load. So each such epoch that dies young
//! doubles the silence that marks a crash, until one lasts. The first failure of a whole shard is never waited for any longer, and
//! neither is a member that a [ready standby](super::failure_detector::Evidence::dispensable) can replace.

use std::time::Duration;

use types::{Moment, ReplicaId, ReplicaSet};

use crate::context::Context;

/// An epoch is young for this many times the limit.
const LIMITS_OF_YOUTH: u32 = 20;

#[derive(Default)]
pub struct CrashLimit {
    /// The members of the present epoch, if it has a witness.
    members: ReplicaSet,
    began_at: Moment,
    /// As of then. Each `forgiveness` since takes one back.
    doublings: u32,
}

impl CrashLimit {
    /// The silence after which `node` is given up.
    pub fn of(&self, cx: &Context, node: ReplicaId) -> Duration {
        if self.members.contains(node) { self.of_members(cx) } else { cx.timing.crash }
    }

    /// The same for any of the members.
    pub fn of_members(&self, cx: &Context) -> Duration {
        cx.timing.crash * (1 << self.doublings_left(cx))
    }

    fn doublings_left(&self, cx: &Context) -> u32 {
        self.doublings.saturating_sub(cx.since(self.began_at).div_duration_f32(cx.timing.forgiveness) as u32)
    }

    /// Takes the `members` of a new epoch, and whether the last one ended because a member `was_silent`.
    pub fn handle_new_epoch(&mut self, cx: &Context, members: ReplicaSet, was_silent: bool) {
        let limit = self.of_members(cx);
        let died_young =
            was_silent && !self.members.is_empty() && cx.since(self.began_at) < limit * LIMITS_OF_YOUTH;
        *self = Self {
            members: members.filter(|_| !members.witnesses().is_empty()),
            began_at: cx.awake,
            doublings: self.doublings_left(cx) + u32::from(died_young && limit * 2 <= cx.timing.hung),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_up_to_a_bound_and_falls_again_and_a_whole_shard_never_waits_longer() {
        let (mut cx, mut limit, replica) = (Context::example(), CrashLimit::default(), ReplicaId(1));
        let witnessed = ReplicaSet::only(replica).with(ReplicaId(64).as_witness());
        let rising = [(); 7].map(|()| {
            limit.handle_new_epoch(&cx, witnessed, true);
            limit.of(&cx, replica).as_millis()
        });
        assert_eq!(rising, [50, 101, 202, 404, 808, 808, 808]);
        cx.awake = cx.awake + cx.timing.forgiveness * 3;
        assert_eq!(limit.of(&cx, replica).as_millis(), 101);
        limit.handle_new_epoch(&cx, cx.replicas(), false);
        assert_eq!(limit.of(&cx, replica), cx.timing.crash);
    }
}
