//! The order itself: a replica merges the sequencers' frames by slot, then by sequencer. Nobody proposes it and nobody
//! votes on it, so every replica that gets the frames builds the same log.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use types::planted::Bug;
use types::{Clocks, Entry, ReplicaId, ReplicaSet, Scope, Slot};

use crate::Disagreement;

/// What has come from one sequencer. The sequencer's own in-flight limit bounds it.
struct Intake {
    sequencer: ReplicaId,
    closed: Slot,
    frames: VecDeque<(Slot, Vec<u8>)>,
}

pub struct Merge {
    /// Lowest sequencer first.
    intakes: Vec<Intake>,
    /// What every body of the epoch ends with.
    ending: Vec<u8>,
    /// What follows that in some slots. Each has a frame of the same sender, if only an empty one.
    records: BTreeMap<Slot, Vec<u8>>,
    /// What the frames of each slot say of the clocks together. Before version 17 they say nothing.
    clocks: Option<BTreeMap<Slot, Clocks>>,
}

impl Merge {
    /// For an epoch in which every slot up to `closed` counts as closed and empty.
    pub fn new(sequencers: ReplicaSet, closed: Slot, scope: Option<Scope>, has_clocks: bool) -> Self {
        let mut ending = Vec::new();
        scope.iter().for_each(|scope| Entry::push_scope(&mut ending, scope));
        Self {
            ending,
            records: BTreeMap::new(),
            clocks: has_clocks.then(BTreeMap::new),
            intakes: sequencers
                .iter()
                .map(|sequencer| Intake { sequencer, closed, frames: VecDeque::new() })
                .collect(),
        }
    }

    fn intake(&mut self, sequencer: ReplicaId) -> &mut Intake {
        let index = self.intakes.binary_search_by_key(&sequencer, |intake| intake.sequencer);
        &mut self.intakes[index.expect("only replicas send commands")]
    }

    pub fn handle_commands(
        &mut self,
        sequencer: ReplicaId,
        slot: Slot,
        commands: Vec<u8>,
    ) -> Result<(), Disagreement> {
        let lacks_clocks = self.clocks.as_ref().is_some_and(|it| !it.contains_key(&slot));
        let intake = self.intake(sequencer);
        if slot <= intake.closed {
            return Err(Disagreement::Protocol("a sequencer sent commands for a slot that it had closed"));
        }
        if lacks_clocks {
            return Err(Disagreement::Protocol("a sequencer sent commands without the time"));
        }
        intake.closed = slot;
        intake.frames.push_back((slot, commands));
        Ok(())
    }

    pub fn handle_record(&mut self, slot: Slot, digests: Vec<u8>) {
        self.records.insert(slot, digests);
    }

    pub fn has_clocks(&self) -> bool {
        self.clocks.is_some()
    }

    /// Takes what one frame says, before its commands. The result does not depend on the order in which frames come.
    pub fn handle_clocks(&mut self, slot: Slot, told: Clocks) {
        let Some(clocks) = &mut self.clocks else { return };
        let it = clocks.entry(slot).or_insert(told);
        *it = Clocks {
            wall: it.wall.min(told.wall),
            ran: it.ran.min(told.ran),
            vouched: it.vouched.min(told.vouched),
            is_accepted: it.is_accepted || told.is_accepted,
            enforces_window: it.enforces_window || told.enforces_window,
        };
    }

    /// The last slot that `sequencer` is known to have closed.
    pub fn closed_by(&self, sequencer: ReplicaId) -> Option<Slot> {
        self.intakes.iter().find(|intake| intake.sequencer == sequencer).map(|intake| intake.closed)
    }

    pub fn handle_closed(&mut self, sequencer: ReplicaId, slot: Slot) {
        let intake = self.intake(sequencer);
        intake.closed = intake.closed.max(slot);
        if Bug::SilenceIsEmpty.is_planted() {
            let overdue = Slot(slot.0.saturating_sub(4));
            self.intakes.iter_mut().for_each(|intake| intake.closed = intake.closed.max(overdue));
        }
    }

    /// The next slot that has commands and the size of its entry's body, once *every* sequencer has closed it.
    pub fn next(&self) -> Option<(Slot, usize)> {
        let fronts = self.intakes.iter().filter_map(|intake| intake.frames.front());
        let slot = fronts.clone().map(|(slot, _)| *slot).min()?;
        let frames = fronts.filter(|frame| frame.0 == slot).map(|frame| &frame.1);
        let bytes = frames.chain(self.records.get(&slot)).map(|it| Entry::FRAME_OVERHEAD + it.len());
        self.intakes.iter().all(|intake| intake.closed >= slot).then(|| {
            (
                slot,
                bytes.sum::<usize>()
                    + self.ending.len()
                    + usize::from(self.has_clocks()) * Clocks::PIECE_BYTES,
            )
        })
    }

    /// The body of the entry that `next` returned.
    pub fn take(&mut self, (slot, bytes): (Slot, usize)) -> Bytes {
        let mut body = Vec::with_capacity(bytes);
        for intake in &mut self.intakes {
            assert!(intake.closed >= slot, "an entry is made only of a slot that all have closed (Rule 1)");
            if let Some((_, commands)) = intake.frames.pop_front_if(|frame| frame.0 == slot) {
                Entry::push_frame(&mut body, intake.sequencer, &commands);
            }
        }
        body.extend_from_slice(&self.ending);
        self.records.remove(&slot).iter().for_each(|digests| Entry::push_record(&mut body, digests));
        if let Some(clocks) = &mut self.clocks {
            Entry::push_clocks(&mut body, &clocks.remove(&slot).expect("clocks come before commands"));
        }
        assert_eq!(body.len(), bytes, "an entry has the size for which the log made space");
        body.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEQUENCERS: [ReplicaId; 2] = [ReplicaId(0), ReplicaId(3)];

    #[test]
    fn a_silent_sequencer_holds_the_slot_open() {
        let mut merge = Merge::new(SEQUENCERS.into_iter().collect(), Slot(0), None, false);
        merge.handle_commands(SEQUENCERS[1], Slot(5), b"b".to_vec()).unwrap();
        merge.handle_closed(SEQUENCERS[1], Slot(900));
        merge.handle_closed(SEQUENCERS[0], Slot(4));
        assert_eq!(merge.next(), None);

        merge.handle_commands(SEQUENCERS[0], Slot(5), b"a".to_vec()).unwrap();
        let body = merge.take(merge.next().unwrap());
        assert_eq!(&body[..], b"\x00\x01\0\0\0a\x03\x01\0\0\0b", "by sequencer, not by arrival");
    }

    #[test]
    fn an_entry_has_the_earliest_wall_time_of_its_frames_whichever_comes_first() {
        let told = |seconds, is_accepted| {
            let span = std::time::Duration::from_secs(seconds);
            Clocks {
                wall: types::UnixTime(0) + span,
                ran: span,
                vouched: span,
                is_accepted,
                enforces_window: is_accepted,
            }
        };
        for frames in [[told(1, false), told(2, true)], [told(2, true), told(1, false)]] {
            let mut merge = Merge::new(SEQUENCERS.into_iter().collect(), Slot(0), None, true);
            assert!(merge.handle_commands(SEQUENCERS[0], Slot(5), Vec::new()).is_err());
            for (sequencer, clocks) in SEQUENCERS.into_iter().zip(frames) {
                merge.handle_clocks(Slot(5), clocks);
                merge.handle_commands(sequencer, Slot(5), Vec::new()).unwrap();
            }
            let body = merge.take(merge.next().unwrap());
            let entry = Entry::new(Default::default(), types::Epoch(1), Slot(5), types::UnixTime(0), body);
            assert_eq!(entry.clocks(), Some(told(1, true)));
        }
    }

    #[test]
    fn a_closed_slot_cannot_be_reopened() {
        let mut merge = Merge::new(SEQUENCERS.into_iter().collect(), Slot(0), None, false);
        merge.handle_closed(SEQUENCERS[0], Slot(5));
        assert!(merge.handle_commands(SEQUENCERS[0], Slot(5), b"late".to_vec()).is_err());
    }
}
