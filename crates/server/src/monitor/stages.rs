//! Where a request's time goes. Each stage begins where the last one ends, so their means add up to the time in a node.
//!
//! Nothing is done for a single request. The I/O threads time their reads and bundles, and the core thread follows one
//! parcel at a time and its own sequencer's frames. The protocol only says how far it has got, and decides nothing by it.

use std::collections::VecDeque;
use std::time::Duration;

use net::metrics::{Histogram, SharedHistogram};
use protocol::{Node, Now};
use router::Verdict;
use serde::{Deserialize, Serialize};
use types::{Moment, Slot, Ticket};

/// While a shard stands still, no more of its frames than this are followed.
const MOST_FRAMES: usize = 64;

/// How long each stage of a request has taken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Stages {
    /// In the socket: half the time between two reads by a busy I/O thread.
    read: Histogram,
    /// From the I/O thread to the core thread.
    handover: Histogram,
    /// Until the end of the slot that it gets, in whichever shard.
    slot: Histogram,
    /// Until all frames of that slot are merged into an entry.
    merge: Histogram,
    /// Until the core thread has the ledger's results, which includes the ledger's queue.
    ledger: Histogram,
    /// Until the entry is on this replica's disk, if that is later.
    sync: Histogram,
    /// Until the other members have agreed, and the skew bound has passed.
    agreement: Histogram,
    /// From the core thread until the I/O thread has sent what is due. It leaves out waiting for other shards' answers.
    reply: Histogram,
}

impl Stages {
    /// All of them in order, with their names.
    pub fn all(&self) -> [(&'static str, &Histogram); 8] {
        [
            ("read", &self.read),
            ("handover", &self.handover),
            ("slot", &self.slot),
            ("merge", &self.merge),
            ("ledger", &self.ledger),
            ("sync", &self.sync),
            ("agreement", &self.agreement),
            ("reply", &self.reply),
        ]
    }
}

/// Those [`Stages`] that a router's threads time together.
#[derive(Debug, Default)]
pub struct RouterStages {
    pub(crate) read: SharedHistogram,
    pub(crate) handover: SharedHistogram,
    pub(crate) reply: SharedHistogram,
}

/// Times the other stages, on the core thread.
#[derive(Debug, Default)]
pub(crate) struct Stopwatch {
    stages: Stages,
    /// The parcel that is followed: its ticket, and when the core took it.
    parcel: Option<(Ticket, Moment)>,
    /// When the last parcel to be answered was taken, and the slot that it got.
    placed: Option<(Moment, Slot)>,
    frames: VecDeque<Frame>,
    newest_frame: Slot,
}

#[derive(Debug)]
struct Frame {
    slot: Slot,
    stages_done: usize,
    since: Moment,
}

impl Stopwatch {
    pub(crate) fn note_parcel(&mut self, ticket: Ticket, now: impl FnOnce() -> Moment) {
        self.parcel.get_or_insert_with(|| (ticket, now()));
    }

    pub(crate) fn note_verdict(&mut self, verdict: Verdict, results: &[u8]) {
        if let Some((_, taken)) = self.parcel.take_if(|(ticket, _)| *ticket == verdict.ticket) {
            let first = verdict.answers(results).next().map(|answer| answer.position.slot);
            self.placed = first.filter(|&slot| slot != Slot(0)).map(|slot| (taken, slot));
        }
    }

    /// Looks how far `replica` has got in the iteration that began `now` and ends `later`.
    pub(crate) fn watch(&mut self, replica: Option<&Node>, now: Now, later: Moment) {
        let Some((replica, configuration)) = replica.and_then(|it| Some((it, it.configuration()?))) else {
            return self.frames.clear();
        };
        let end_of = |slot| {
            let age = replica.schedule_time(now) - configuration.schedule().end_of(slot);
            Moment(0) + (now.monotonic - (Moment(0) + age))
        };
        if let Some((taken, slot)) = self.placed.take() {
            self.stages.slot.record(end_of(slot) - taken);
        }
        if let Some(slot) = replica.newest_frame().filter(|&slot| slot != self.newest_frame) {
            self.newest_frame = slot;
            if self.frames.len() < MOST_FRAMES {
                self.frames.push_back(Frame { slot, stages_done: 0, since: end_of(slot) });
            }
        }
        self.advance_frames(later, |slot| replica.stages_done(slot));
    }

    fn advance_frames(&mut self, now: Moment, stages_done: impl Fn(Slot) -> usize) {
        let Stages { merge, ledger, sync, agreement, .. } = &mut self.stages;
        let mut stages = [merge, ledger, sync, agreement];
        self.frames.retain_mut(|frame| {
            for stage in stages.iter_mut().take(stages_done(frame.slot)).skip(frame.stages_done) {
                stage.record(now - frame.since);
                (frame.stages_done, frame.since) = (frame.stages_done + 1, now);
            }
            frame.stages_done < stages.len()
        });
    }

    pub(crate) fn stages(&self, router: &RouterStages) -> Stages {
        let [read, handover, reply] = [&router.read, &router.handover, &router.reply].map(|it| it.snapshot());
        Stages { read, handover, reply, ..self.stages.clone() }
    }
}

impl RouterStages {
    pub(crate) fn note_read(&self, since_last: Duration) {
        self.read.record(since_last / 2, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_stage_of_a_frame_begins_where_the_last_ends_and_is_counted_once() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.frames.push_back(Frame { slot: Slot(7), stages_done: 0, since: Moment(0) });
        for (micros, done) in [(100, 0), (200, 1), (300, 1), (900, 3), (1_000, 4), (2_000, 4)] {
            stopwatch.advance_frames(Moment(micros * 1_000), |_| done);
        }
        let times = stopwatch.stages.all().map(|(_, it)| (it.count(), it.total().as_micros()));
        assert_eq!(times[3..7], [(1, 200), (1, 700), (1, 0), (1, 100)]);
        assert!(stopwatch.frames.is_empty());
    }
}
