//! An item for each shard, which threads share while splits add shards.
//!
//! A router has thousands of these, so none can have space for every shard that there may ever be.

use std::ops::Deref;
use std::sync::OnceLock;

use types::ShardId;

const CHUNK_ITEMS: usize = 8;

#[derive(Debug)]
pub struct ByShard<T, First = Box<[T]>> {
    first: First,
    more: OnceLock<Box<Chunk<T>>>,
}

/// It shares no cache line with another thread's.
#[derive(Debug, Default)]
#[repr(align(64))]
struct Chunk<T> {
    items: [T; CHUNK_ITEMS],
    more: OnceLock<Box<Self>>,
}

impl<T: Default, First: Deref<Target = [T]> + FromIterator<T>> ByShard<T, First> {
    /// It begins with items for so many `shards`.
    pub fn new(shards: u16) -> Self {
        Self { first: (0..shards).map(|_| T::default()).collect(), more: OnceLock::new() }
    }

    /// Makes the item if it is not there yet.
    #[inline(always)]
    pub fn entry(&self, shard: ShardId) -> &T {
        self.first.get(shard.index()).unwrap_or_else(|| self.later_entry(shard.index() - self.first.len()))
    }

    #[inline]
    fn later_entry(&self, index: usize) -> &T {
        let first = self.more.get_or_init(Box::default);
        let chunk = (0..index / CHUNK_ITEMS).fold(first, |chunk, _| chunk.more.get_or_init(Box::default));
        &chunk.items[index % CHUNK_ITEMS]
    }

    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<&T> {
        self.first.get(shard.index()).or_else(|| self.iter().nth(shard.index()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let chunks = std::iter::successors(self.more.get(), |chunk| chunk.more.get());
        self.first.iter().chain(chunks.flat_map(|chunk| &chunk.items))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn each_shard_keeps_its_own_item_and_reading_makes_none() {
        let (items, shards) = (ByShard::<Cell<u16>>::new(3), [30, 2, 3, 10, 11].map(ShardId));
        assert_eq!(items.get(ShardId(3)), None);
        shards.iter().for_each(|&shard| items.entry(shard).set(shard.0));
        assert_eq!(shards.map(|shard| ShardId(items.get(shard).unwrap().get())), shards);
    }
}
