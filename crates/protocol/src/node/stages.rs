//! How far its sequencer's frames have got, for a driver that times them.

use types::Slot;

use super::Node;

impl Node {
    /// The slot of the last frame that has yet to be answered.
    pub fn newest_frame(&self) -> Option<Slot> {
        self.requests.sequencer.newest_frame()
    }

    /// How many of these the frame of `slot` has behind it, in this order: it is merged, applied, synced here, and answered.
    pub fn stages_done(&self, slot: Slot) -> usize {
        let Some((has_results, replica)) =
            self.requests.sequencer.has_results(slot).zip(self.shard_state.replica())
        else {
            return 4;
        };
        let stages = [slot <= replica.log.end().slot, has_results, slot <= replica.log.durable().slot];
        stages.into_iter().take_while(|&is_done| is_done).count()
    }
}
