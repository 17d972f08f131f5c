//! Telling an overloaded shard from one that a slow member holds back.
//!
//! Under overload one member is always the first to fall behind, and the other, which waits for it, may have no backlog at all. So
//! what a replica sees of its peer is the same in both cases. What differs is the cause of the routers' refusals. If they refuse
//! while the shard answers about as much as it did before, or more, then the demand has grown, and no member has become slow.
//! An eviction would then only give one replica all gateways and a joiner as well.
//!
//! Routers refuse nothing until a queue has built up. Until then an overload shows in more requests than answers, and more than
//! usual. So does any burst, so that excuses a member only while it lasts.

use types::Moment;

use crate::context::Context;

/// A count differs from another only if it does so by over this part.
const MARGIN_PART: u64 = 8;
/// The usual answers are a mean over about this many samples.
const SAMPLES_IN_THE_MEAN: u64 = 32;

/// Answers and refusals count by their [cost](types::Request::cost).
#[derive(Default)]
pub struct Overload {
    sampled_at: Moment,
    accepted: u64,
    answered: u64,
    refused: u64,
    /// What was answered in a sample before the refusals began.
    usually_answered: u64,
    is_building_up: bool,
    lasts_until: Moment,
}

impl Overload {
    pub fn count_answered(&mut self, cost: usize) {
        self.answered += cost as u64;
    }

    pub fn count_offered(&mut self, accepted: usize, refused: u32) {
        self.accepted += accepted as u64;
        self.refused = self.refused.saturating_add(refused.into());
    }

    /// Once a slot. Returns whether the shard is overloaded, or has just been.
    pub fn tick(&mut self, cx: &Context) -> bool {
        if cx.since(self.sampled_at) >= cx.timing.overload_sample {
            let Self { accepted, answered, refused, usually_answered: usual, .. } = *self;
            let exceeds = |more: u64, less: u64| more > less + less / MARGIN_PART;
            self.is_building_up = exceeds(accepted, answered.max(usual));
            if refused <= answered / MARGIN_PART {
                self.usually_answered =
                    (usual * (SAMPLES_IN_THE_MEAN - 1) + answered).div_ceil(SAMPLES_IN_THE_MEAN);
            } else if !exceeds(usual, answered) {
                self.lasts_until = cx.awake + cx.timing.slow_window;
            }
            (self.sampled_at, self.accepted, self.answered, self.refused) = (cx.awake, 0, 0, 0);
        }
        self.is_building_up || cx.awake < self.lasts_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after the shard has long answered 1,000 in a sample, and then for long so many beside so many refusals.
    fn is_overloaded(answered: usize, refused: u32) -> bool {
        let (mut cx, mut overload, mut verdict) = (Context::example(), Overload::default(), false);
        for (answered, refused) in [[(1_000, 0); 200], [(answered, refused); 200]].concat() {
            overload.count_answered(answered);
            overload.count_offered(answered, refused);
            cx.awake = cx.awake + cx.timing.overload_sample;
            verdict = overload.tick(&cx);
        }
        verdict
    }

    #[test]
    fn refusals_show_an_overload_only_while_the_shard_answers_as_much_as_before() {
        assert!(is_overloaded(2_000, 4_000) && is_overloaded(950, 2_000));
        assert!(!is_overloaded(1_000, 10), "the shard keeps up");
        assert!(!is_overloaded(700, 300), "a member has become slow");
        assert!(!is_overloaded(700, 5_000), "and the gateways retry");
    }
}
