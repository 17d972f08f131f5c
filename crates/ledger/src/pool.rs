//! Items of one size that come and go, in huge pages and with undo.

use std::num::NonZeroU32;
use std::ops::Index;

use zerocopy::FromZeros;

use crate::region::Region;
use crate::undo::{Array, UndoStep, Value};
use crate::{Memory, OutOfMemory};

/// An item's place in its pool, from 1. It differs between replicas.
pub type Handle = NonZeroU32;

pub struct Pool<T: FromZeros + Clone> {
    items: Array<Region<T>>,
    /// A stack of the places that have been given back, and its height.
    freed: Array<Vec<u32>>,
    freed_count: Value<usize>,
}

impl<T: FromZeros + Clone> Pool<T> {
    pub fn new(capacity: u64, memory: &Memory) -> Result<Self, OutOfMemory> {
        let items = Array::new(Region::new(capacity.min(u32::MAX.into()) as usize, memory)?);
        Ok(Self { items, freed: Array::new(Vec::new()), freed_count: Value::new(0) })
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { items, freed, freed_count } = self;
        items.undo_step(undo_step);
        freed.undo_step(undo_step);
        freed_count.undo_step(undo_step);
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.items.len() - *self.freed_count
    }

    pub fn is_full(&self) -> bool {
        self.count() == self.items.capacity()
    }

    pub fn add(&mut self, item: T) -> Handle {
        let mut place = self.items.len();
        if *self.freed_count > 0 {
            *self.freed_count -= 1;
            place = self.freed[*self.freed_count] as usize;
        }
        self.items.grow_to(place + 1);
        *self.items.edit(place) = item;
        Handle::MIN.saturating_add(place as u32)
    }

    pub fn remove(&mut self, handle: Handle) {
        self.freed.grow_to(*self.freed_count + 1);
        *self.freed.edit(*self.freed_count) = handle.get() - 1;
        *self.freed_count += 1;
    }

    #[inline(always)]
    pub fn edit(&mut self, handle: Handle) -> &mut T {
        self.items.edit(handle.get() as usize - 1)
    }
}

impl<T: FromZeros + Clone> Index<Handle> for Pool<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, handle: Handle) -> &T {
        &self.items[handle.get() as usize - 1]
    }
}
