//! How much a node may have in flight for one shard, in [cost](Request::cost).
//!
//! There are two limits. Admission shares its own fairly among connections. The sequencer's protects memory, and
//! refuses whoever comes next. So the first is never the larger, and a flooder meets it before anybody meets the second.

use std::time::Duration;

use types::planted::Bug;
use types::{Request, Settings, Tuning};

/// A request that has to wait longer than this for its frame is better refused, whoever sent it.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// How long one connection's burst can make the others wait for their frames. Frames are sized for six times the
/// peak, so this still leaves space for the backlog of a failover.
const LONGEST_ADMITTED_QUEUE: Duration = Duration::from_millis(150);
/// However long a slot is, this many frames may be on their way.
const LEAST_ADMITTED_FRAMES: usize = 8;
/// What one node admits, however large its frames are: more than a tenth of a second of the whole peak.
const MOST_ADMITTED: usize = 1 << 19;
/// The shards divide that, but into no smaller parts than this, as one account may take half of all traffic.
const MOST_PARTS: usize = 4;
/// A connection gets three quarters of what is free, and that must do for any one request.
const LEAST_LIMIT: usize = 2 * Request::MAX_COST;

/// The most that a node should admit for one shard, over all its connections.
pub fn admission_limit(settings: &Settings, tuning: &Tuning) -> usize {
    let frames = frames_in(LONGEST_ADMITTED_QUEUE, settings).max(LEAST_ADMITTED_FRAMES);
    let part = MOST_ADMITTED / usize::from(settings.shards).min(MOST_PARTS);
    (frames * frame_cost(settings)).min(part).max(LEAST_LIMIT).min(sequencer_limit(settings, tuning))
}

/// A router refuses a shard's requests while it has this much unanswered, and so would a sequencer.
pub fn sequencer_limit(settings: &Settings, tuning: &Tuning) -> usize {
    let in_memory = Request::cost_within(tuning.sequencer_bytes as usize / usize::from(settings.shards));
    let in_time = frames_in(LONGEST_QUEUE, settings).max(1) * frame_cost(settings);
    if Bug::QueueBeyondASecond.is_planted() { in_memory } else { in_time.min(in_memory) }.max(LEAST_LIMIT)
}

/// The most that goes into one frame, unless it is a single request.
pub(crate) fn frame_cost(settings: &Settings) -> usize {
    Request::cost_within(settings.frame_bytes as usize).max(1)
}

/// The most that goes into one batch of a router's, unless it is a single request. A frame takes only whole batches, and
/// this is the size of the log's smallest write.
pub fn batch_cost(settings: &Settings) -> usize {
    Request::cost_within(4_096).min(frame_cost(settings))
}

fn frames_in(span: Duration, settings: &Settings) -> usize {
    (span.as_micros() / u128::from(settings.slot_micros)) as usize
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_sequencer_has_space_for_all_that_is_admitted(
            shards in 1..=512_u16,
            slot_micros in 100..1_000_000_u32,
            frame_bits in 6..24_u32,
            sequencer_bits in 16..34_u64,
        ) {
            let settings = Settings { shards, slot_micros, frame_bytes: 1 << frame_bits, ..Settings::default() };
            let tuning = Tuning { sequencer_bytes: 1 << sequencer_bits, ..Tuning::default() };
            let admitted = admission_limit(&settings, &tuning);
            prop_assert!((LEAST_LIMIT..=sequencer_limit(&settings, &tuning)).contains(&admitted));
        }
    }

    #[test]
    fn small_frames_admit_no_more_than_they_carry_in_150_ms() {
        let settings = Settings { frame_bytes: 35_000, ..Settings::default() };
        assert_eq!(admission_limit(&settings, &Tuning::default()), 150_000);
    }
}
