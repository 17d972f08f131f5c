//! Some rows of a batch, as the ledger keeps them: a marker for each word of 64 rows, unless that is empty.

use super::BATCH_ROWS;
use super::marker::{Marked, Marker, Markers};

const WORDS: usize = BATCH_ROWS / 64;

/// Rows by their indexes in the batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowSet([u64; WORDS]);

impl RowSet {
    /// Takes a flag for each row.
    pub fn of(flags: impl IntoIterator<Item = bool>) -> Self {
        let mut set = Self::default();
        flags
            .into_iter()
            .enumerate()
            .for_each(|(row, flag)| set.0[row / 64] |= u64::from(flag) << (row % 64));
        set
    }

    pub fn contains(&self, row: usize) -> bool {
        self.0[row / 64] >> (row % 64) & 1 == 1
    }

    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    /// A bit for each word that is not empty.
    pub fn mask(&self) -> u16 {
        self.0.iter().enumerate().map(|(index, &word)| u16::from(word != 0) << index).sum()
    }

    /// The set that `batch` has under this `name`.
    pub fn read(batch: Marker, name: &str, ledger: &mut impl Markers) -> anyhow::Result<Self> {
        let words = words_of(batch, name, ledger)?;
        Ok(Self(std::array::from_fn(|index| words[index].map_or(0, |word| word.value))))
    }

    /// All rows of the words in `mask` that `batch` lacks under this `name`.
    pub fn missing(mask: u16, batch: Marker, name: &str, ledger: &mut impl Markers) -> anyhow::Result<Self> {
        let words = words_of(batch, name, ledger)?;
        let is_missing = |index: usize| mask >> index & 1 == 1 && words[index].is_none();
        Ok(Self(std::array::from_fn(|index| if is_missing(index) { u64::MAX } else { 0 })))
    }

    /// Writes the words in `mask`, unless another run has, and returns the set of those that stand.
    pub fn claim(
        &self,
        mask: u16,
        batch: Marker,
        name: &str,
        ledger: &mut impl Markers,
    ) -> anyhow::Result<Self> {
        let indexes = (0..WORDS).filter(|index| mask >> index & 1 == 1);
        let claims: Vec<_> = indexes.clone().map(|index| (batch.word(name, index), self.0[index])).collect();
        let mut standing = Self::default();
        indexes.zip(ledger.claim_all(&claims)?).for_each(|(index, word)| standing.0[index] = word.value);
        Ok(standing)
    }
}

fn words_of(batch: Marker, name: &str, ledger: &mut impl Markers) -> anyhow::Result<Vec<Option<Marked>>> {
    ledger.read_all(&std::array::from_fn::<_, WORDS, _>(|index| batch.word(name, index)))
}
