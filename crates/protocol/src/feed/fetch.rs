//! Fetching one file of another replica's feed, which takes several calls if it is a block that is too long for one.

use bytes::Bytes;
use types::feed::Block;
use types::{Moment, ReplicaId};

use crate::context::Context;
use crate::{CallId, CopyReply, CopyRequest};

/// How a fetch has ended.
pub enum Fetched {
    /// They are unchecked.
    Blocks(Bytes),
    /// The source lacks them.
    Gone,
    Failed,
}

pub struct Fetch {
    pub source: ReplicaId,
    call: CallId,
    /// When that call was made.
    made: Moment,
    pieces: Vec<u8>,
}

impl Fetch {
    pub fn new(cx: &mut Context, source: ReplicaId, request: CopyRequest) -> Self {
        Self { source, call: cx.call(source, request), made: cx.awake, pieces: Vec::new() }
    }

    /// The call that it waits for, and when that was made.
    pub fn awaited(&self) -> (CallId, Moment) {
        (self.call, self.made)
    }

    /// Whether its reply has long stood still.
    pub fn is_overdue(&self, cx: &Context) -> bool {
        cx.silence_of(self.call, self.made) > cx.timing.hung * 5
    }

    /// Takes the reply to any call. Returns the outcome, if that ends the fetch.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        call: CallId,
        reply: Option<&CopyReply>,
    ) -> Option<Fetched> {
        let piece = match reply {
            _ if call != self.call => return None,
            Some(CopyReply::Part(piece)) => piece,
            Some(CopyReply::Gone) if self.pieces.is_empty() => return Some(Fetched::Gone),
            // A damaged length can make any file look unfinished.
            Some(CopyReply::Gone) => &Bytes::new(),
            _ => return Some(Fetched::Failed),
        };
        if self.pieces.is_empty() && Block::unfinished(piece).is_none() {
            return Some(Fetched::Blocks(piece.clone()));
        }
        self.pieces.extend_from_slice(piece);
        let Some(after) = Block::unfinished(&self.pieces).filter(|_| !piece.is_empty()) else {
            return Some(Fetched::Blocks(std::mem::take(&mut self.pieces).into()));
        };
        let request = CopyRequest::FeedOn { after, offset: self.pieces.len() as u64 };
        (self.call, self.made) = (cx.call(self.source, request), cx.awake);
        None
    }
}

#[cfg(test)]
mod tests {
    use types::Slot;

    use super::*;
    use crate::Action;

    #[test]
    fn a_long_block_is_asked_for_piece_by_piece() {
        let mut block = vec![7; 2 * Block::PIECE_BYTES + 100];
        let length = block.len() as u32 - 12;
        block[..4].copy_from_slice(&length.to_le_bytes());
        let mut cx = Context::example();
        let mut fetch = Fetch::new(&mut cx, ReplicaId(1), CopyRequest::Feed(Slot(1)));
        let fetched = loop {
            let Some(Action::Call { call, request, .. }) = cx.actions.pop_front() else { panic!("it asks") };
            let offset = if let CopyRequest::FeedOn { offset, .. } = request.request { offset } else { 0 };
            let piece = block.chunks(Block::PIECE_BYTES).nth(offset as usize / Block::PIECE_BYTES).unwrap();
            let reply = CopyReply::Part(Bytes::copy_from_slice(piece));
            if let Some(fetched) = fetch.handle_reply(&mut cx, call, Some(&reply)) {
                break fetched;
            }
        };
        assert!(matches!(fetched, Fetched::Blocks(blocks) if blocks == block));
    }
}
