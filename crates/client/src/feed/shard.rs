//! Reading one shard's feed alone, which waits for no other shard.

use std::thread;

use types::feed::{Block, Call, FeedPosition, Page, Reply};
use types::{ShardId, Slot};

use super::reader::{SHORT_PAGE_BYTES, pause_after_a_short_page};
use super::replicas::Replicas;
use super::{Cursor, FeedError, Sources, UNFITTING};

/// Follows one shard through failovers, on its caller's thread. The caller compares the first block's branch with what it has read before.
pub struct ShardReader {
    replicas: Replicas,
    shards: u16,
    cursor: Cursor,
    has_caught_up: bool,
}

impl ShardReader {
    /// Its first block is that of the shard's first entry in the slot `first` or a later one.
    pub fn start(sources: &Sources, shard: ShardId, first: Slot) -> Self {
        let (replicas, cursor) = (Replicas::new(sources, shard), Cursor::new(FeedPosition::start_of(first)));
        Self { replicas, shards: sources.grid.shards, cursor, has_caught_up: false }
    }

    /// The next entries' blocks, with or without changes, if there are any yet. An idle shard that has no entry from the slot `needed` on commits one.
    pub fn read(&mut self, needed: Slot) -> Result<Vec<Block>, FeedError> {
        if self.has_caught_up {
            thread::sleep(pause_after_a_short_page(self.shards));
        }
        let mut bytes = self.replicas.ask(Call::Read { after: self.cursor.after(), needed }, |reply| {
            let Reply::Page(Page { blocks }) = reply else { return Err(UNFITTING) };
            self.cursor.accept(Page { blocks: blocks.clone() }).map(|_| blocks)
        })?;
        self.has_caught_up = bytes.len() < SHORT_PAGE_BYTES;
        Ok(std::iter::from_fn(|| (!bytes.is_empty()).then(|| Block::take(&mut bytes)))
            .collect::<Result<_, _>>()?)
    }
}
