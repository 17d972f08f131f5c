//! Why an open member that misses nobody does not serve: the [lease](crate::membership::lease), and a log that stands still.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Moment, Slot};

use super::{Node, Role, ShardState};
use crate::membership::failure_detector::Evidence;
use crate::{Holdup, Now};

#[derive(Clone, Copy, Default)]
pub(super) struct Holdups {
    /// When the epoch began here.
    began_at: Moment,
    /// The last committed slot, and since when something has waited for a later one.
    waiting: Option<(Slot, Moment)>,
    pub(super) current: Option<Holdup>,
}

impl Holdups {
    /// Only a commit ends the wait for one, or a shard that did nothing but change its epoch would seem to serve.
    pub(super) fn begin_epoch(&mut self, now: Moment, configuration: &Configuration) {
        (self.began_at, self.current) = (now, configuration.needs_fence().then_some(Holdup::Fence));
    }

    /// Rule 20.
    pub(super) fn allow_closing(self) -> bool {
        !matches!(self.current, Some(Holdup::Fence | Holdup::Lease))
    }
}

impl Node {
    /// Once a slot, before a replica closes that slot.
    pub(super) fn find_holdup(&mut self, now: Now) {
        let ShardState::Loaded(copy, Role::Open(_)) = &self.shard_state else {
            let waiting = self.holdups.waiting.filter(|_| self.is_member());
            self.holdups = Holdups { waiting, current: None, ..self.holdups };
            return;
        };
        let (log, waiting) = (copy.log(), &mut self.holdups.waiting);
        // An interim epoch holds back entries before the cut, and those wait for no member.
        let cut = self.configuration.as_ref().map(|it| it.last_cut().slot).unwrap_or_default();
        let committed = log.committed().slot.max(cut);
        let is_waiting =
            log.end().slot > committed || log.is_out_of_space() || !self.requests.sequencer.is_idle();
        let since = waiting.filter(|&(slot, _)| slot == committed).map_or(self.cx.awake, |(_, since)| since);
        *waiting = is_waiting.then_some((committed, since));
        self.reconfiguration.set_stopped(is_waiting && self.cx.since(since) > self.cx.timing.hung);
        if self.cx.is_witness() {
            self.holdups.current = None;
            return;
        }
        let is_stuck = is_waiting && self.cx.since(since) > self.cx.timing.hung * 2;
        let stuck = if log.is_out_of_space() { Holdup::FullLog } else { Holdup::NoCommit };

        let has_lease = self.renew_lease(now);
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

    /// Whether it is a replica whose epoch needs a lease, and has used up half of that.
    pub(super) fn is_lease_low(&self, now: Now) -> bool {
        self.configuration.as_ref().is_some_and(Configuration::needs_lease)
            && !self.cx.is_witness()
            && !self.arbiter_client.has_shown_configuration_within(now, self.cx.timing.lease / 2)
    }

    /// Returns whether the lease runs, or the epoch needs none.
    fn renew_lease(&mut self, now: Now) -> bool {
        if !self.is_lease_low(now) {
            return true;
        }
        self.arbiter_client.read(&mut self.cx, Duration::ZERO);
        self.arbiter_client.has_shown_configuration_within(now, self.cx.timing.lease)
    }
}
