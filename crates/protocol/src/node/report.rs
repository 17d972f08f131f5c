//! What a node says of itself: to the other nodes, to gateways and to its operator.

use types::feed::{Frontier, Stamp};
use types::{Epoch, NodeSet, Point, Record};

use super::{Holding, Node, Role};
use crate::feed::Feed;
use crate::transport::datagram::{Report, Standing};
use crate::{Event, Heard, Now, Progress, State, Status, Unfit};

impl Node {
    pub(super) fn refresh_report(&mut self) {
        let (cx, old) = (&self.cx, self.report);
        let hears = self.peers.alive().with(cx.me());
        let (unfit, cause, is_draining) = (self.unfitness(), self.succession.cause, self.drain.is_some());
        let mut report =
            Report { hears, unfit, cause, is_draining, diverged: self.diverged, ..Report::default() };
        match &self.holding {
            Holding::Recovering => {}
            Holding::Bare(rebuild) => {
                (report.standing, report.source, report.throttle) =
                    (Standing::Bare, rebuild.source(), rebuild.throttle())
            }
            Holding::Copy(copy, role) => {
                report.checkpoint = Some(copy.checkpoints.fingerprint());
                match role {
                    Role::Joiner(catch_up) => {
                        // A disk that was filled during this epoch was not there to confirm the epoch's slots.
                        let believable = copy.checkpoints.born_in() < self.epoch().max(Epoch(1));
                        let ready = catch_up.is_ready(cx) && !is_draining;
                        report.standing = Standing::Joining { held: copy.held(), ready, believable };
                        (report.source, report.throttle) = (catch_up.source(), catch_up.throttle());
                    }
                    Role::Open(_) => (report.standing, report.throttle) = (Standing::Open, copy.throttle()),
                    Role::Sealed if copy.log.is_synced() => {
                        report.standing = Standing::Sealed { held: copy.held() }
                    }
                    Role::Sealed => report.standing = Standing::Sealing,
                }
            }
        }
        self.report = report;
        self.assert_report_follows(old);

        // A change of epoch stalls every request, so its news does not wait for the next slot.
        let is_sealed = |report: &Report| report.standing.is_member() && report.standing != Standing::Open;
        if report.standing != old.standing && is_sealed(&report) {
            self.paths.due = self.cx.others();
        }
        if report.unfit != old.unfit && ![report.unfit, old.unfit].contains(&Some(Unfit::Arbiter)) {
            self.cx.tell(report.unfit.map_or(Event::Fit, Event::Unfit));
        }
        if report.checkpoint != old.checkpoint && report.standing.is_member() {
            self.member_sources().iter().for_each(|node| self.compare_checkpoint_with(node));
        }
    }

    /// The next epoch is planned from what nodes report, so a report that is untrue could lose an answer.
    fn assert_report_follows(&self, old: Report) {
        // A node that has refused a record keeps its old role, but sends nothing more.
        if self.cx.stopped || !self.report.standing.is_member() {
            return;
        }
        let is_named = self.record.as_ref().is_some_and(|it| it.names(self.cx.me(), self.cx.incarnation));
        assert!(is_named, "only a named incarnation speaks as a member (Rule 8)");
        if let (Standing::Sealed { held: then }, Standing::Sealed { held: now }) =
            (old.standing, self.report.standing)
        {
            assert_eq!(then, now, "a sealed log does not change (Rule 7)");
        }
    }

    fn unfitness(&self) -> Option<Unfit> {
        let (cx, is_open) = (&self.cx, matches!(self.holding, Holding::Copy(_, Role::Open(_))));
        let disk_is_hung = match &self.holding {
            Holding::Recovering => false,
            Holding::Bare(rebuild) => rebuild.disk_is_hung(cx),
            Holding::Copy(copy, _) => copy.disk_is_hung(cx),
        };
        let is_out_of_reach = |node| {
            let is_deaf = |heard: &Heard| !heard.report.hears.contains(cx.me());
            self.paths.is_doubted(node) && self.peers.heard(node).is_some_and(is_deaf)
        };
        if disk_is_hung {
            Some(Unfit::Disk)
        } else if 2 * self.peers.alive().filter(is_out_of_reach).len() > self.peers.alive().len() {
            Some(Unfit::Path)
        } else if self.peers.own_clock_is_skewed() {
            Some(Unfit::Clock)
        } else {
            // An open epoch has no need of the arbiter.
            (!is_open && !self.liaison.is_in_touch()).then_some(Unfit::Arbiter)
        }
    }

    /// Whether gateways should send their requests here. A member holds on to them through a change of epoch,
    /// but not if that drags on: it may be cut off from a cluster that has gone on without it.
    pub fn is_serving(&self) -> bool {
        !self.served_shards.is_empty() && !self.is_stalled() && !self.is_leaving()
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.diverged.is_empty() && self.cx.since(self.whole_at) > self.cx.limits.settle * 2
    }

    /// Where the copy stands, for a reader of the feed. Only a member in good standing serves one (Rules 4 and 8).
    pub fn frontier(&self) -> Option<Frontier> {
        let Holding::Copy(copy, Role::Open(open)) = &self.holding else { return None };
        let (applied, epoch) = (copy.ledger.applied().slot, self.epoch());
        let is_level = applied == copy.end().slot;
        (!self.is_stalled() && !self.diverged.contains(self.cx.shard())).then(|| Frontier {
            applied,
            idle_through: if is_level {
                Stamp { epoch, slot: open.logged_through() }
            } else {
                Stamp::default()
            },
        })
    }

    /// Everything that an operator may want to know.
    pub fn status(&self, now: Now) -> Status {
        let (cx, copy) = (&self.cx, self.holding.copy());
        let (state, progress) = match &self.holding {
            Holding::Recovering => (State::Joining, Some(Progress::default())),
            Holding::Bare(rebuild) => (State::Joining, Some(rebuild.progress(cx))),
            Holding::Copy(copy, Role::Joiner(catch_up)) => {
                (State::Joining, Some(catch_up.progress(cx, copy)))
            }
            Holding::Copy(_, Role::Open(_)) if self.is_stalled() => (State::Stalled, None),
            Holding::Copy(_, Role::Open(_)) => (State::Serving, None),
            Holding::Copy(_, Role::Sealed) => (State::Sealed, None),
        };
        Status {
            state: if self.diverged.is_empty() { state } else { State::Diverged },
            epoch: self.epoch(),
            members: self.record.as_ref().map_or(NodeSet::EMPTY, Record::member_set),
            reason: self.record.as_ref().map(|record| record.reason.clone()).unwrap_or_default(),
            hears: self.report.hears,
            replicas: cx.grid().replicas,
            drain: self.drain.map(|(stage, _)| stage),
            applied: copy.map_or_else(Point::default, |copy| copy.ledger.applied()),
            held: copy.map_or_else(Point::default, |copy| copy.held()),
            ledger_time: self.clock_reading(now),
            lead_nanos: self.lead_over_wall_clock(now),
            skew_nanos: self.peers.worst_skew(),
            unfit: self.report.unfit,
            stuck: self.succession.stuck(),
            progress,
            log_fullness: copy.map_or(0.0, |copy| copy.log.fullness()),
            throttle: self.report.throttle,
            checkpoint: copy.map(|copy| copy.checkpoints.status()),
            feed_has_gap: copy.and_then(|copy| copy.feed.as_ref()).is_some_and(Feed::has_gap),
            ledger: copy.map(|copy| copy.ledger.stats()),
            counters: cx.counters,
        }
    }
}
