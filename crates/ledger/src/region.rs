//! Arrays that grow in place, and the only unsafe code of the ledger.
//!
//! A `Vec` that doubles would stop the shard for seconds. A region reserves address space for the most that its
//! budget can be raised to, which costs nothing, and takes real memory only as it grows.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use memmap2::{MmapOptions, MmapRaw};
use types::Budgets;
use zerocopy::FromZeros;

use crate::undo::Store;
use crate::{Memory, OutOfMemory};

/// How many commands, or loaded records, have their memory fetched together.
pub const BATCH: usize = 256;

/// Foreign rows are charged to no budget, and may be there until the shard has filled its own. So there is address space for both.
pub const WITH_FOREIGN_ROWS: u64 = 2;

const HUGE_PAGE: usize = 2 << 20;
/// A region is warmed ahead by half its size, within these limits, so that a small ledger stays small.
const LEAST_LEAD: usize = 2 * HUGE_PAGE;
const MOST_LEAD: usize = 32 * HUGE_PAGE;

/// Reserved address space. A warmer shares it with the region, so that it outlives a touch.
pub struct Mapping(MmapRaw);

impl Mapping {
    /// Makes the huge page at `offset` real without changing it, even while its region writes there.
    ///
    /// Asking the kernel to populate it would hold the lock on the whole address space meanwhile, and every
    /// thread that allocates would wait. A plain fault locks only this mapping.
    #[cfg(target_arch = "x86_64")]
    pub fn touch(&self, offset: usize) {
        for page in (offset..self.0.len().min(offset + HUGE_PAGE)).step_by(4096) {
            let byte = self.0.as_mut_ptr().wrapping_add(page);
            // SAFETY: the byte is inside the mapping. The instruction is atomic and leaves it as it was, so
            // no other thread's read or write can tell that it ran.
            unsafe { std::arch::asm!("lock or byte ptr [{}], 0", in(reg) byte, options(nostack)) };
        }
    }

    /// Makes the huge page at `offset` real without changing it, even while its region writes there.
    #[cfg(not(target_arch = "x86_64"))]
    pub fn touch(&self, offset: usize) {
        // If the kernel cannot, the region takes the fault itself.
        #[cfg(target_os = "linux")]
        let _ =
            self.0.advise_range(memmap2::Advice::PopulateWrite, offset, HUGE_PAGE.min(self.0.len() - offset));
    }
}

/// An array of a fixed capacity. An item is all zeros until it is first written.
pub struct Region<T> {
    mapping: Arc<Mapping>,
    /// The mapping's address, which spares each access a step.
    start: usize,
    memory: Memory,
    capacity: usize,
    length: usize,
    /// The warmer has been asked for every byte before this.
    asked: usize,
    /// It has had items up to this byte, before it became shorter.
    reached: usize,
    items: PhantomData<T>,
}

impl<T: FromZeros> Region<T> {
    pub fn new(capacity: usize, memory: &Memory) -> Result<Self, OutOfMemory> {
        Self::likely_to_reach(capacity / Budgets::MOST_GROWTH as usize, capacity, memory)
    }

    /// One that will have about `length` items until a budget is raised.
    pub fn likely_to_reach(length: usize, capacity: usize, memory: &Memory) -> Result<Self, OutOfMemory> {
        let bytes = capacity.saturating_mul(size_of::<T>()).max(1);
        let refused = OutOfMemory { bytes: bytes as u64 };
        // The kernel aligns a mapping for huge pages only if it is a whole number of them.
        let unit = if memory.is_warmed() && bytes > HUGE_PAGE { HUGE_PAGE } else { 1 };
        let bytes = bytes.checked_next_multiple_of(unit).ok_or(refused)?;
        let raw = MmapRaw::from(MmapOptions::new().len(bytes).no_reserve_swap().map_anon().or(Err(refused))?);
        #[cfg(target_os = "linux")]
        if memory.is_warmed() {
            // A kernel without huge pages refuses, and is only slower.
            let _ = raw.advise(memmap2::Advice::HugePage);
        }
        let mapping = Arc::new(Mapping(raw));
        memory.offer_to_warm(&mapping, (0..length * size_of::<T>()).step_by(HUGE_PAGE));
        let mut region = Self {
            start: mapping.0.as_mut_ptr().expose_provenance(),
            mapping,
            memory: memory.clone(),
            capacity,
            length: 0,
            asked: 0,
            reached: 0,
            items: PhantomData,
        };
        region.expect(0);
        Ok(region)
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Has memory warmed for `length` items and some more.
    #[inline]
    pub fn expect(&mut self, length: usize) {
        let wanted = self.bytes_with_lead(length);
        while self.asked < wanted && self.memory.ask_to_warm(&self.mapping, self.asked) {
            self.asked += HUGE_PAGE;
        }
    }

    #[inline]
    fn bytes_with_lead(&self, length: usize) -> usize {
        let bytes = length.min(self.capacity) * size_of::<T>();
        let lead = if self.memory.is_warmed() { (bytes / 2).clamp(LEAST_LEAD, MOST_LEAD) } else { 0 };
        self.mapping.0.len().min(bytes + lead)
    }

    /// Makes it at least `length` items long.
    #[inline]
    pub fn grow_to(&mut self, length: usize) {
        assert!(length <= self.capacity, "the budget is checked before a region grows");
        self.length = self.length.max(length);
        if self.memory.is_warmed() {
            self.expect(length);
        }
    }

    /// Gives back the memory of most items before `place`. Any of them may be zeros afterwards.
    pub fn discard_before(&mut self, place: usize) {
        self.discard(0, place.min(self.length) * size_of::<T>() / HUGE_PAGE * HUGE_PAGE);
    }

    /// Gives back one huge page that it would not have, had it never been longer. False if there was none.
    pub fn give_back(&mut self) -> bool {
        let end = self.reached.max(self.asked).min(self.mapping.0.len());
        let start = end.saturating_sub(1) / HUGE_PAGE * HUGE_PAGE;
        let is_spare = start < end && start >= self.bytes_with_lead(self.length);
        if is_spare {
            self.discard(start, end - start);
            (self.reached, self.asked) = (start, self.asked.min(start));
        }
        is_spare
    }

    fn discard(&mut self, start: usize, bytes: usize) {
        // SAFETY: the range is inside the mapping, `&mut self` rules out any reference into it, and zeros are
        // a valid `T`. If the kernel refuses, the memory is only given back later.
        _ = unsafe {
            self.mapping.0.unchecked_advise_range(memmap2::UncheckedAdvice::DontNeed, start, bytes)
        };
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        let place = self.length;
        self.grow_to(place + 1);
        self[place] = item;
    }
}

impl<T: FromZeros + Clone> Store for Region<T> {
    type Cell = T;

    #[inline]
    fn set_length(&mut self, length: usize) {
        if length < self.length {
            (self.reached, self.length) = (self.reached.max(self.length * size_of::<T>()), length);
        }
        self.grow_to(length);
    }
}

impl<T: FromZeros> Deref for Region<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is page-aligned and has space for `capacity` items, and zeros are a valid
        // `T`. Only this region makes references into it.
        unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(self.start), self.length) }
    }
}

impl<T: FromZeros> DerefMut for Region<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as for `deref`, and `&mut self` rules out any other reference.
        unsafe {
            std::slice::from_raw_parts_mut(std::ptr::with_exposed_provenance_mut(self.start), self.length)
        }
    }
}

/// Works out all the places first, and then reads each, so that their cache misses overlap.
///
/// A processor may drop a prefetch when it has many under way, but not a read.
#[inline]
pub fn fetch_batch<'a, T, F: Copy + 'a>(
    batch: impl IntoIterator<Item = T>,
    field_of: impl FnMut(T) -> &'a F,
) {
    let (mut fields, mut count) = ([None; BATCH], 0);
    for (place, field) in fields.iter_mut().zip(batch.into_iter().map(field_of)) {
        (*place, count) = (Some(field), count + 1);
    }
    fields[..count].iter().flatten().for_each(|&&field| _ = std::hint::black_box(field));
}

/// Some of a batch, by index. They are picked without a branch, which would be mispredicted, or a check of bounds. None is shown twice.
pub struct Picked {
    indexes: [u8; BATCH],
    pub count: usize,
}

const _: () = assert!(BATCH <= 1 << u8::BITS);

impl Default for Picked {
    fn default() -> Self {
        Self { indexes: [0; _], count: 0 }
    }
}

impl Picked {
    #[inline(always)]
    pub fn push_if(&mut self, is_picked: bool, index: usize) {
        self.indexes[self.count % BATCH] = index as u8;
        self.count = self.count.wrapping_add(is_picked.into());
    }

    #[inline(always)]
    pub fn retain(&mut self, mut is_picked: impl FnMut(usize) -> bool) {
        for place in 0..std::mem::take(&mut self.count) {
            let index = usize::from(self.indexes[place % BATCH]) % BATCH;
            self.push_if(is_picked(index), index);
        }
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.indexes[..self.count].iter().map(|&index| usize::from(index) % BATCH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A page that the system has taken back reads as zeros.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_shortened_region_gives_back_the_pages_past_its_items() {
        let mut region = Region::<u8>::new(8 * HUGE_PAGE, &Memory::default()).unwrap();
        region.grow_to(5 * HUGE_PAGE + 7);
        region.fill(1);
        region.set_length(2 * HUGE_PAGE + 1);
        while region.give_back() {}
        region.grow_to(6 * HUGE_PAGE);
        assert!(region.iter().step_by(HUGE_PAGE).eq(&[1, 1, 1, 0, 0, 0]));
    }
}
