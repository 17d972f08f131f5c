//! One cache line of a hash table.

use wide::u32x8;
use zerocopy::{FromBytes, IntoBytes};

pub const GROUP_CELLS: usize = 8;

/// Eight cells of 64 bits, filled from the front. An empty one is zero, and any other is odd.
///
/// The cells' halves lie apart, so that a few vector instructions look at all eight, with no branch that
/// depends on where a key is.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes)]
#[repr(C, align(64))]
pub struct Group {
    high: [u32; GROUP_CELLS],
    low: [u32; GROUP_CELLS],
}

impl Group {
    #[inline]
    pub fn get(&self, place: usize) -> u64 {
        u64::from(self.high[place]) << 32 | u64::from(self.low[place])
    }

    #[inline]
    pub fn set(&mut self, place: usize, cell: u64) {
        (self.high[place], self.low[place]) = ((cell >> 32) as u32, cell as u32);
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.low[GROUP_CELLS - 1] != 0
    }

    /// How many cells are taken, which is also where the next one goes.
    #[inline]
    pub fn taken(&self) -> usize {
        (u32x8::from_array(self.low).simd_eq(u32x8::ZERO).to_bitmask() | 1 << GROUP_CELLS).trailing_zeros()
            as usize
    }

    /// All the cells, the empty ones too.
    #[inline]
    pub fn to_array(self) -> [u64; GROUP_CELLS] {
        std::array::from_fn(|place| self.get(place))
    }

    /// The cells that are taken.
    #[inline]
    pub fn cells(&self) -> impl Iterator<Item = u64> {
        (0..self.taken()).map(|place| self.get(place))
    }

    /// A bit for each cell whose high half agrees with `hash` within `mask`.
    #[inline]
    pub fn matches(&self, hash: u64, mask: u64) -> u32 {
        let [hash, mask] = [hash, mask].map(|word| u32x8::splat((word >> 32) as u32));
        ((u32x8::from_array(self.high) ^ hash) & mask).simd_eq(u32x8::ZERO).to_bitmask()
    }
}
