//! Telling an overloaded shard from one that a slow member holds back.
//!
//! Under overload one member is always the first to fall behind, and the other, which waits for it, may have no backlog at all. So
//! what a replica sees of its peer is the same in both cases. What differs is what has changed: **a member is slow only if it fails to
//! carry a load that the shard has carried before.** If the demand has grown instead, an eviction would only give one replica all
//! gateways and a joiner as well.
//!
//! How a grown demand shows depends on its senders.
//!
//! - Those that wait for their answers, as a bulk load does, are never refused and keep the queue at one length. The log then takes
//!   more than it did while answers were last prompt.
//! - Those that do not wait are refused, while the shard answers about as much as it did before, or more.
//! - Until their queue has built up, there are more requests than answers, and more than usual. Any burst looks like that, so it
//!   excuses a member only while it lasts.

use types::{Moment, Request};

use crate::context::Context;
use crate::ordering::in_flight::batch_cost;

/// A count differs from another only if it does so by over this part.
const MARGIN_PART: u64 = 8;
/// Refusing takes time too, so a shard that refuses may answer this part less without any member's fault.
const REFUSING_PART: u64 = 5;
/// What is usual is a mean over about this many samples.
const SAMPLES_IN_THE_USUAL: u64 = 32;
/// And the present load over so many, which evens out bursts and short stalls.
const SAMPLES_IN_THE_LOAD: u64 = 4;

/// Requests count by their [cost](Request::cost).
#[derive(Default)]
struct Sample {
    accepted: u64,
    answered: u64,
    refused: u64,
    /// What was unanswered in each slot, added up.
    waited: u64,
}

#[derive(Default)]
pub struct Overload {
    sample: Sample,
    sampled_at: Moment,
    /// What the log had taken by then.
    logged_bytes: u64,
    /// What it has lately taken in a sample, from all sequencers.
    load: u64,
    /// The same while answers were prompt.
    usual_load: u64,
    /// What was answered in a sample before the refusals began.
    usually_answered: u64,
    /// From when on no member has been late for long.
    calm_from: Moment,
    has_grown: bool,
    refuses_until: Moment,
}

fn exceeds(more: u64, less: u64) -> bool {
    more > less + less / MARGIN_PART
}

fn add_to_mean(mean: &mut u64, samples: u64, count: u64) {
    *mean = (*mean * (samples - 1) + count).div_ceil(samples);
}

impl Overload {
    pub fn count_answered(&mut self, cost: usize) {
        self.sample.answered += cost as u64;
    }

    pub fn count_offered(&mut self, accepted: usize, refused: u32) {
        self.sample.accepted += accepted as u64;
        self.sample.refused = self.sample.refused.saturating_add(refused.into());
    }

    pub fn note_late_member(&mut self, cx: &Context) {
        self.calm_from = cx.awake + cx.timing.slow_window;
    }

    /// Once a slot. Returns whether the shard is overloaded, or has just been.
    pub fn tick(&mut self, cx: &Context, unanswered: usize) -> bool {
        self.sample.waited += unanswered as u64;
        if cx.since(self.sampled_at) >= cx.timing.overload_sample {
            self.end_sample(cx);
        }
        self.has_grown || cx.awake < self.refuses_until
    }

    fn end_sample(&mut self, cx: &Context) {
        let Sample { accepted, answered, refused, waited } = std::mem::take(&mut self.sample);
        let logged = Request::cost_within((cx.counters.logged_bytes - self.logged_bytes) as usize) as u64;
        (self.sampled_at, self.logged_bytes) = (cx.awake, cx.counters.logged_bytes);
        let [slots, prompt_slots] = [cx.timing.overload_sample, cx.timing.prompt]
            .map(|span| (span.as_nanos() / cx.timing.slot.as_nanos()) as u64);

        add_to_mean(&mut self.load, SAMPLES_IN_THE_LOAD, logged);
        // A sequencer without requests of its own cannot tell how long the others' take, so it goes by their frames.
        if waited < answered * prompt_slots || (waited == 0 && (logged == 0 || cx.awake >= self.calm_from)) {
            add_to_mean(&mut self.usual_load, SAMPLES_IN_THE_USUAL, logged);
        }
        // A load that does not even fill the log's smallest writes is no harder to carry than none.
        let light_load = slots * batch_cost(&cx.config.settings) as u64;
        self.has_grown = exceeds(self.load, self.usual_load.max(light_load))
            || exceeds(accepted, answered.max(self.usually_answered));

        if refused > answered / MARGIN_PART {
            if answered >= self.usually_answered - self.usually_answered / REFUSING_PART {
                self.refuses_until = cx.awake + cx.timing.slow_window;
            }
        } else if cx.awake >= self.refuses_until {
            add_to_mean(&mut self.usually_answered, SAMPLES_IN_THE_USUAL, answered);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many answers and refusals in each slot, and the slots that an answer takes.
    type Phase = (usize, u32, usize);

    const USUAL: Phase = (1_000, 0, 3);
    const IDLE: Phase = (0, 0, 0);

    /// The verdict after each of these has lasted for ten seconds.
    fn is_overloaded(phases: &[Phase]) -> bool {
        let (mut cx, mut overload, mut verdict) = (Context::example(), Overload::default(), false);
        for (answered, refused, wait) in phases.iter().flat_map(|&phase| std::iter::repeat_n(phase, 10_000)) {
            overload.count_answered(answered);
            overload.count_offered(answered, refused);
            cx.counters.logged_bytes += (answered * Request::HEAD_BYTES) as u64;
            cx.awake = cx.awake + cx.timing.slot;
            verdict = overload.tick(&cx, answered * wait);
        }
        verdict
    }

    #[test]
    fn refusals_show_an_overload_only_while_the_shard_answers_about_as_much_as_before() {
        assert!(is_overloaded(&[USUAL, (2_000, 4_000, 50)]) && is_overloaded(&[USUAL, (840, 2_000, 50)]));
        assert!(!is_overloaded(&[USUAL, (1_000, 10, 50)]), "the shard keeps up");
        assert!(!is_overloaded(&[USUAL, (700, 300, 50)]), "a member has become slow");
        assert!(!is_overloaded(&[USUAL, (700, 5_000, 50)]), "and the gateways retry");
    }

    #[test]
    fn a_load_that_all_comes_through_another_sequencer_excuses_it_only_if_it_was_late_from_the_start() {
        let is_excused_if_late_from = |first| {
            let (mut cx, mut overload, mut verdict) = (Context::example(), Overload::default(), false);
            for slot in 0..10_000 {
                if slot >= first && slot % 200 == 0 {
                    overload.note_late_member(&cx);
                }
                cx.counters.logged_bytes += (USUAL.0 * Request::HEAD_BYTES) as u64;
                cx.awake = cx.awake + cx.timing.slot;
                verdict = overload.tick(&cx, 0);
            }
            verdict
        };
        assert_eq!([0, 5_000].map(is_excused_if_late_from), [true, false]);
    }

    #[test]
    fn a_load_that_waits_for_its_answers_is_an_overload_until_it_is_one_that_was_carried_promptly() {
        let bulk = (4_000, 0, 30);
        assert!(is_overloaded(&[IDLE, bulk]) && is_overloaded(&[USUAL, bulk]));
        assert!(is_overloaded(&[USUAL, bulk, (2_000, 0, 60)]), "a checkpoint slows it");
        assert!(!is_overloaded(&[USUAL, bulk, (1_000, 0, 30)]), "it has ended, and answers still take long");
        assert!(!is_overloaded(&[(4_000, 0, 3), bulk]), "the same load was once no trouble");
        assert!(!is_overloaded(&[IDLE, (100, 0, 30)]), "a light load excuses nobody");
    }
}
