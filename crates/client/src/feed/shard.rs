//! Reading one shard's feed alone, which waits for no other shard.

use std::thread;

use types::feed::{Block, Call, FeedPosition, Reply};
use types::{ShardId, Slot};

use super::reader::{SHORT_PAGE_BYTES, pause_after_a_short_page};
use super::replicas::Replicas;
use super::{Cursor, FeedError, Sources, UNFITTING};

/// Follows one shard through failovers, on its caller's thread. The caller compares the first block's branch with what it has read before.
pub struct ShardReader {
    replicas: Replicas,
    sources: Sources,
    cursor: Cursor,
    has_caught_up: bool,
}

impl ShardReader {
    /// Its first block is that of the shard's first entry in the slot `first` or a later one.
    pub fn start(sources: &Sources, shard: ShardId, first: Slot) -> Self {
        let (replicas, cursor) = (Replicas::new(sources, shard), Cursor::new(FeedPosition::start_of(first)));
        Self { replicas, sources: sources.clone(), cursor, has_caught_up: false }
    }

    /// The next entries' blocks, with or without changes, if there are any yet. An idle shard that has no entry from the slot `needed` on commits one.
    ///
    /// By then [`Sources::children_of`] has each split that comes before one of them.
    pub fn read(&mut self, needed: Slot) -> Result<Vec<Block>, FeedError> {
        if self.has_caught_up {
            thread::sleep(pause_after_a_short_page(&self.sources));
        }
        let range = self.replicas.ask(Call::Read { after: self.cursor.after(), needed }, |reply| {
            let Reply::Page(page) = reply else { return Err(UNFITTING) };
            self.has_caught_up = page.blocks.len() < SHORT_PAGE_BYTES;
            self.cursor.accept(page)
        })?;
        Ok(range.blocks)
    }
}
