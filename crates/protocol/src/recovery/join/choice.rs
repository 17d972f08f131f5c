//! Which source a joiner uses, and when it leaves that for another.

use std::time::Duration;

use types::{Moment, ReplicaId, ReplicaSet};

use crate::CallId;
use crate::context::Context;
use crate::transport::Ranking;

/// A joiner's source, and its [`Ranking`] of those that it has used.
pub struct SourceChoice {
    current: Option<ReplicaId>,
    /// Among equals it takes the next after this one, so that a source that fails is not asked again before the others.
    last: ReplicaId,
    ranking: Ranking<ReplicaId>,
}

impl SourceChoice {
    pub fn new(cx: &Context, current: Option<ReplicaId>) -> Self {
        Self { current, last: cx.me(), ranking: Ranking::default() }
    }

    pub fn current(&self) -> Option<ReplicaId> {
        self.current
    }

    /// Keeps its source if that is among the `sources`, and otherwise takes the best of them.
    pub fn choose(&mut self, sources: ReplicaSet) -> Option<ReplicaId> {
        let later = sources.filter(|it| it > self.last);
        let best = || self.ranking.best(later.iter().chain((sources - later).iter()));
        self.current = self.current.filter(|&it| sources.contains(it)).or_else(best);
        self.current
    }

    /// Gives up its source, and holds nothing against it.
    pub fn release(&mut self) {
        self.current = None;
    }

    /// Gives up a source that has failed it. Returns whether it had one.
    pub fn leave(&mut self) -> bool {
        let Some(source) = self.current.take() else { return false };
        self.ranking.note_failure(source);
        self.last = source;
        true
    }

    /// Whether to give up a call that was `made` then. A reply that keeps coming may take longer than `limit`, unless one of the
    /// other `sources` may do better.
    pub fn is_overdue(
        &self,
        cx: &Context,
        sources: ReplicaSet,
        (call, made): (CallId, Moment),
        limit: Duration,
    ) -> bool {
        let others = sources.iter().filter(|&it| Some(it) != self.current);
        cx.silence_of(call, made) > limit
            || (cx.since(made) > limit && self.ranking.better_than(0.0, others).is_some())
    }

    /// Notes that its source has brought all of its log.
    pub fn note_level(&mut self) {
        self.current.iter().for_each(|source| self.ranking.note_level(source));
    }

    /// Notes that it has brought the log only up to the time `reached`. Returns whether it has turned to one of the other `sources`.
    pub fn note_behind(&mut self, cx: &Context, sources: ReplicaSet, reached: Duration) -> bool {
        let Some(source) = self.current else { return false };
        let others = sources.without(source).iter();
        let better = self.ranking.note_behind(&source, cx.since(Moment(0)), reached, others);
        self.current = better.or(self.current);
        better.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sources(count: u8) -> ReplicaSet {
        (1..=count).map(ReplicaId).collect()
    }

    #[test]
    fn each_source_is_left_once_while_its_reply_keeps_coming() {
        let mut cx = Context::example();
        let mut choice = SourceChoice::new(&cx, None);
        let left_after = [1, 2, 3, 4].map(|call| {
            let (source, call) = (choice.choose(sources(3)).unwrap().0, (CallId(call), cx.awake));
            let seconds = (1..100).find(|&second| {
                cx.awake = cx.awake + cx.timing.hung;
                if second <= 60 {
                    cx.note_reply_progress(call.0);
                }
                choice.is_overdue(&cx, sources(3), call, cx.timing.range_overdue)
            });
            choice.leave();
            (source, seconds.unwrap())
        });
        assert_eq!(left_after, [(1, 3), (2, 3), (3, 63), (1, 63)]);
    }

    #[test]
    fn a_source_that_is_slower_than_its_log_is_left_only_for_another() {
        let turns = |count| {
            let mut cx = Context::example();
            let mut choice = SourceChoice::new(&cx, Some(ReplicaId(1)));
            let has_turned = (0..15).any(|second| {
                cx.awake = cx.awake + Duration::from_secs(1);
                choice.note_behind(&cx, sources(count), Duration::from_secs(second) / 2)
            });
            (has_turned, choice.current().unwrap().0)
        };
        assert_eq!([1, 2].map(turns), [(false, 1), (true, 2)]);
    }
}
