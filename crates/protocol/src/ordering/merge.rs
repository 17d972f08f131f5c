//! The order itself: a copy merges the lanes' frames by slot, then by lane. Nobody proposes it and nobody
//! votes on it, so every copy that gets the frames builds the same log.

use std::collections::VecDeque;

use bytes::Bytes;
use types::planted::Bug;
use types::{Entry, NodeId, NodeSet, Slot};

use crate::Disagreement;

/// What has come from one lane. The lane's own room bounds it.
struct Intake {
    lane: NodeId,
    closed: Slot,
    frames: VecDeque<(Slot, Vec<u8>)>,
}

pub struct Merge {
    /// Lowest lane first.
    intakes: Vec<Intake>,
}

impl Merge {
    /// For an epoch in which every slot up to `closed` counts as closed and empty.
    pub fn new(lanes: NodeSet, closed: Slot) -> Self {
        Self { intakes: lanes.iter().map(|lane| Intake { lane, closed, frames: VecDeque::new() }).collect() }
    }

    fn intake(&mut self, lane: NodeId) -> &mut Intake {
        let index = self.intakes.binary_search_by_key(&lane, |intake| intake.lane);
        &mut self.intakes[index.expect("only members have links")]
    }

    pub fn handle_commands(&mut self, lane: NodeId, slot: Slot, commands: &[u8]) -> Result<(), Disagreement> {
        let intake = self.intake(lane);
        if slot <= intake.closed {
            return Err(Disagreement::Protocol("a lane sent commands for a slot that it had closed"));
        }
        intake.closed = slot;
        intake.frames.push_back((slot, commands.to_vec()));
        Ok(())
    }

    pub fn handle_closed(&mut self, lane: NodeId, slot: Slot) {
        let intake = self.intake(lane);
        intake.closed = intake.closed.max(slot);
        if Bug::SilenceIsEmpty.is_planted() {
            let overdue = Slot(slot.0.saturating_sub(4));
            self.intakes.iter_mut().for_each(|intake| intake.closed = intake.closed.max(overdue));
        }
    }

    /// The next slot that has commands and the size of its entry's body, once *every* lane has closed it.
    pub fn next(&self) -> Option<(Slot, usize)> {
        let fronts = self.intakes.iter().filter_map(|intake| intake.frames.front());
        let slot = fronts.clone().map(|(slot, _)| *slot).min()?;
        let bytes = fronts.filter(|frame| frame.0 == slot).map(|frame| Entry::FRAME_OVERHEAD + frame.1.len());
        self.intakes.iter().all(|intake| intake.closed >= slot).then(|| (slot, bytes.sum()))
    }

    /// No entry is still to come out for any slot up to this.
    pub fn taken_through(&self) -> Slot {
        let of_lane =
            |intake: &Intake| intake.frames.front().map_or(intake.closed, |(slot, _)| Slot(slot.0 - 1));
        self.intakes.iter().map(of_lane).min().expect("an epoch has lanes")
    }

    /// The body of the entry that `next` returned.
    pub fn take(&mut self, (slot, bytes): (Slot, usize)) -> Bytes {
        let mut body = Vec::with_capacity(bytes);
        for intake in &mut self.intakes {
            assert!(intake.closed >= slot, "an entry is made only of a slot that all have closed (Rule 1)");
            if let Some((_, commands)) = intake.frames.pop_front_if(|frame| frame.0 == slot) {
                Entry::push_frame(&mut body, intake.lane, &commands);
            }
        }
        assert_eq!(body.len(), bytes, "an entry has the size for which the log made room");
        body.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANES: [NodeId; 2] = [NodeId(0), NodeId(3)];

    #[test]
    fn a_silent_lane_holds_the_slot_open() {
        let mut merge = Merge::new(LANES.into_iter().collect(), Slot(0));
        merge.handle_commands(LANES[1], Slot(5), b"b").unwrap();
        merge.handle_closed(LANES[1], Slot(900));
        merge.handle_closed(LANES[0], Slot(4));
        assert_eq!(merge.next(), None);

        merge.handle_commands(LANES[0], Slot(5), b"a").unwrap();
        let body = merge.take(merge.next().unwrap());
        assert_eq!(&body[..], b"\x00\x01\0\0\0a\x03\x01\0\0\0b", "by lane, not by arrival");
    }

    #[test]
    fn a_closed_slot_cannot_be_reopened() {
        let mut merge = Merge::new(LANES.into_iter().collect(), Slot(0));
        merge.handle_closed(LANES[0], Slot(5));
        assert!(merge.handle_commands(LANES[0], Slot(5), b"late").is_err());
    }
}
