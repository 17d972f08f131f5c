//! Items of one size that come and go, in huge pages and with undo.
//!
//! A pool shrinks by *packing*. A cursor then hands out the vacant places from the lowest up, and the owner of each item
//! [moves](Pool::pack) it behind the cursor. In the end all that lies ahead of the cursor is vacant, and is cut off.

use std::num::NonZeroU32;
use std::ops::Index;

use zerocopy::FromZeros;

use crate::region::Region;
use crate::undo::{Array, UndoStep, Value};
use crate::{Memory, OutOfMemory};

/// Packing is worth its time if one place in so many is vacant.
const PACKED_FROM_ONE_IN: usize = 8;

/// An item's place in its pool, from 1. It differs between replicas.
pub type Handle = NonZeroU32;

pub trait Item: FromZeros + Copy {
    /// True of all zeros, and of no item that is added.
    fn is_vacant(&self) -> bool;
}

pub struct Pool<T: Item> {
    items: Array<Region<T>>,
    /// A stack of the places that have been given back.
    freed: Array<Region<u32>>,
    sizes: Value<Sizes>,
}

#[derive(Clone, Copy, Default)]
struct Sizes {
    count: usize,
    freed: usize,
    /// While it is packing. No place from here on is among the freed.
    cursor: Option<usize>,
}

impl<T: Item> Pool<T> {
    pub fn new(capacity: u64, memory: &Memory) -> Result<Self, OutOfMemory> {
        let items = Array::new(Region::new(capacity.min(u32::MAX.into()) as usize, memory)?);
        // Most pools free few places, so this is not worth huge pages.
        let freed = Array::new(Region::new(items.capacity(), &Memory::default())?);
        Ok(Self { items, freed, sizes: Value::default() })
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { items, freed, sizes } = self;
        items.undo_step(undo_step);
        freed.undo_step(undo_step);
        sizes.undo_step(undo_step);
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.sizes.count
    }

    pub fn is_full(&self) -> bool {
        self.count() == self.items.capacity()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().filter(|item| !item.is_vacant())
    }

    pub fn add(&mut self, item: T) -> Handle {
        let (Sizes { count, freed, cursor }, mut place) = (&mut *self.sizes, self.items.len());
        *count += 1;
        if *freed > 0 {
            *freed -= 1;
            place = self.freed[*freed] as usize;
        } else if let Some(cursor) = cursor {
            place = *cursor + self.items[*cursor..].iter().take_while(|it| !it.is_vacant()).count();
            *cursor = place + 1;
        }
        self.items.grow_to(place + 1);
        *self.items.edit(place) = item;
        Handle::MIN.saturating_add(place as u32)
    }

    pub fn remove(&mut self, handle: Handle) {
        self.edit(handle).zero();
        self.sizes.count -= 1;
        if !self.is_ahead(handle) {
            self.freed.grow_to(self.sizes.freed + 1);
            *self.freed.edit(self.sizes.freed) = handle.get() - 1;
            self.sizes.freed += 1;
        }
    }

    #[inline(always)]
    pub fn edit(&mut self, handle: Handle) -> &mut T {
        self.items.edit(handle.get() as usize - 1)
    }

    fn is_ahead(&self, handle: Handle) -> bool {
        self.sizes.cursor.is_some_and(|cursor| handle.get() as usize > cursor)
    }

    /// This cannot be undone.
    pub fn begin_packing(&mut self) {
        if self.sizes.freed > self.items.len() / PACKED_FROM_ONE_IN {
            (self.sizes.freed, self.sizes.cursor) = (0, Some(0));
            self.freed.truncate(0);
        }
    }

    /// Returns where the item is now.
    pub fn pack(&mut self, handle: Handle) -> Handle {
        if !self.is_ahead(handle) {
            return handle;
        }
        let item = self[handle];
        self.remove(handle);
        self.add(item)
    }

    /// Once every item has been packed. This cannot be undone.
    pub fn finish_packing(&mut self) {
        if let Some(cursor) = self.sizes.cursor.take() {
            assert_eq!(cursor, self.sizes.count + self.sizes.freed, "no item is left ahead of the cursor");
            self.items.truncate(cursor);
        }
    }

    /// See [`Region::give_back`].
    pub fn give_back(&mut self) -> bool {
        self.items.give_back() || self.freed.give_back()
    }
}

impl<T: Item> Index<Handle> for Pool<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, handle: Handle) -> &T {
        &self.items[handle.get() as usize - 1]
    }
}
