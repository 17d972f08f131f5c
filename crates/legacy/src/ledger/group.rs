//! One cache line of a hash table.

pub const GROUP_CELLS: usize = 8;

/// Eight cells of 64 bits, filled from the front. An empty one is zero, and any other is odd.
#[derive(Clone, Copy, Default)]
pub struct Group {
    high: [u32; GROUP_CELLS],
    low: [u32; GROUP_CELLS],
}

impl Group {
    pub fn get(&self, place: usize) -> u64 {
        u64::from(self.high[place]) << 32 | u64::from(self.low[place])
    }

    pub fn set(&mut self, place: usize, cell: u64) {
        (self.high[place], self.low[place]) = ((cell >> 32) as u32, cell as u32);
    }

    pub fn is_full(&self) -> bool {
        self.low[GROUP_CELLS - 1] != 0
    }

    /// How many cells are taken, which is also where the next one goes.
    pub fn taken(&self) -> usize {
        self.low.iter().take_while(|&&low| low != 0).count()
    }

    /// All the cells, the empty ones too.
    pub fn to_array(self) -> [u64; GROUP_CELLS] {
        std::array::from_fn(|place| self.get(place))
    }

    /// The cells that are taken.
    pub fn cells(&self) -> impl Iterator<Item = u64> {
        (0..self.taken()).map(|place| self.get(place))
    }

    /// A bit for each cell whose high half agrees with `hash` within `mask`.
    pub fn matches(&self, hash: u64, mask: u64) -> u32 {
        let [hash, mask] = [hash, mask].map(|word| (word >> 32) as u32);
        self.high.iter().rfold(0, |bits, high| bits << 1 | u32::from((high ^ hash) & mask == 0))
    }
}
