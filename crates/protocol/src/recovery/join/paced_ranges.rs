//! Letting a split's recruit catch up only as fast as the parent's commits allow.
//!
//! At full speed a recruit applies and writes several times what its parent does, and takes the cores and the disk from whoever
//! shares them. So its ranges wait here for the [spare rate](super::spare_rate). What the log grows by is free, so it always gains.

use std::collections::VecDeque;

use storage::{Log, LogPosition};

use crate::context::{Context, Pace};
use crate::{Action, CallId, LogRange, TransferReply};

/// A byte of the log counts as so many of a checkpoint. It is applied, goes into the feed, and is written twice in a new log.
const WEIGHT: u64 = 4;

/// Replies that have been read. The driver bounds the calls in flight.
#[derive(Default)]
pub struct PacedRanges {
    waiting: VecDeque<(CallId, LogRange)>,
    /// Where the log ended when the last one went.
    head: Option<LogPosition>,
    pace: Pace,
}

impl PacedRanges {
    /// The last ranges never wait, as a sealed epoch may be waiting for them. Where the operator has set a rate, the joiner keeps to that.
    pub fn takes(cx: &Context, range: &LogRange) -> bool {
        !cx.config.tuning.is_copy_rate_fixed && range.lag_bytes > 2 * cx.log_range_bytes() as u64
    }

    pub fn push(&mut self, call: CallId, range: LogRange) {
        // Reads overtake each other, and the joiner needs the oldest range first.
        let start = |range: &LogRange| range.entries.first().map(|entry| entry.point.slot);
        let place = self.waiting.partition_point(|(_, other)| start(other) <= start(&range));
        self.waiting.insert(place, (call, range));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Once a slot.
    pub fn tick(&mut self, cx: &mut Context, log: &Log, spare_bytes_per_s: u64) {
        while self.pace.allows(cx.awake)
            && let Some((call, range)) = self.waiting.pop_front()
        {
            let grown = self.head.replace(log.head()).map_or(0, |head| log.bytes_after(head.min(log.head())));
            let cost = WEIGHT * range.covered_bytes.saturating_sub(grown);
            let longest = cx.timing.held_range / cx.config.tuning.copy_streams.into();
            self.pace.spend(
                cx.awake,
                cost,
                spare_bytes_per_s.max((cost as f64 / longest.as_secs_f64()) as u64),
            );
            cx.act(Action::Reply { call, reply: TransferReply::Entries(range) });
        }
    }

    /// For when its log is given up.
    pub fn refuse_all(&mut self, cx: &mut Context) {
        for (call, _) in std::mem::take(self).waiting {
            cx.act(Action::Reply { call, reply: TransferReply::NotNow });
        }
    }
}
