//! Why an open member that misses nobody does not serve: the [lease](crate::membership::lease), and a log that stands still.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Moment, Slot};

use super::{LocalCopy, Node, Role, ShardState};
use crate::membership::failure_detector::Evidence;
use crate::membership::lease::{Stamp, loyal, may_have_rivals};
use crate::{Holdup, Now};

#[derive(Clone, Copy, Default)]
pub(super) struct Holdups {
    /// When the epoch began here.
    began_at: Moment,
    /// The last committed slot, and since when something has waited for a later one.
    waiting: Option<(Slot, Moment)>,
    /// When the lease was last looked at.
    looked_at: Option<Stamp>,
    /// Whether the node may have stood still for a whole lease, and has not renewed it since.
    was_frozen: bool,
    pub(super) current: Option<Holdup>,
}

impl Holdups {
    pub(super) fn of_epoch_begun_at(began_at: Moment, configuration: &Configuration) -> Self {
        Self { began_at, current: configuration.needs_fence().then_some(Holdup::Fence), ..Self::default() }
    }

    fn note_freeze(&mut self, now: Now, lease: Duration) {
        let last = self.looked_at.replace(Stamp::new(now.monotonic, now.wall, Duration::ZERO));
        // The reply that began the epoch may have waited out a freeze too.
        self.was_frozen |=
            last.is_none_or(|at| !at.is_within(now, lease)) && !Bug::WakeWithoutAsking.is_planted();
    }

    /// Rule 20.
    pub(super) fn allow_closing(self) -> bool {
        !matches!(self.current, Some(Holdup::Fence | Holdup::Lease))
    }
}

impl Node {
    /// Once a slot, before a replica closes that slot.
    pub(super) fn find_holdup(&mut self, now: Now) {
        let ShardState::Loaded(LocalCopy::Replica(replica), Role::Open(_)) = &self.shard_state else {
            self.holdups.current = None;
            return;
        };
        let (log, waiting) = (&replica.log, &mut self.holdups.waiting);
        // An interim epoch holds back entries before the cut, and those wait for no member.
        let cut = self.configuration.as_ref().map(|it| it.last_cut().slot).unwrap_or_default();
        let committed = log.committed().slot.max(cut);
        let is_waiting = log.end().slot > committed || log.is_out_of_space() || !self.sequencer.is_idle();
        let since = waiting.filter(|&(slot, _)| slot == committed).map_or(self.cx.awake, |(_, since)| since);
        *waiting = is_waiting.then_some((committed, since));
        let is_stuck = is_waiting && self.cx.since(since) > self.cx.timing.hung * 2;
        let stuck = if log.is_out_of_space() { Holdup::FullLog } else { Holdup::NoCommit };

        self.holdups.note_freeze(now, self.cx.timing.lease);
        let has_lease = self.renew_lease(now);
        self.holdups.was_frozen &= !has_lease;
        let configuration = self.configuration.as_ref().expect("a member has a configuration");
        let is_fenced =
            configuration.needs_fence() && self.cx.since(self.holdups.began_at) < self.cx.timing.fence;
        let is_outdated = Evidence { configuration, peers: &self.peers, own: &self.report }.is_outdated();
        let holdups = [
            (is_fenced, Holdup::Fence, Bug::AnswerBeforeFence),
            (!has_lease, Holdup::Lease, Bug::AnswerWithoutLease),
            (is_outdated, Holdup::Outdated, Bug::ServeWithoutProgress),
            (is_stuck, stuck, Bug::ServeWithoutProgress),
        ];
        self.holdups.current =
            holdups.into_iter().find(|(applies, _, bug)| *applies && !bug.is_planted()).map(|it| it.1);
    }

    /// Returns whether the lease runs.
    fn renew_lease(&mut self, now: Now) -> bool {
        let (lease, configuration) =
            (self.cx.timing.lease, self.configuration.as_ref().expect("a member has a configuration"));
        let is_exempt = configuration.members.len() == 1 && Bug::LoneMemberNeedsNoLease.is_planted();
        if is_exempt || self.arbiter_client.has_shown_configuration_within(now, lease / 2) {
            return true;
        }
        let loyal = loyal(&self.peers.spoken_within(now, lease), configuration.epoch);
        if !may_have_rivals(configuration, self.cx.grid(), loyal, self.holdups.was_frozen) {
            return true;
        }
        self.arbiter_client.read(&mut self.cx, Duration::ZERO);
        self.arbiter_client.has_shown_configuration_within(now, lease)
    }
}
