//! Noticing that a spreadsheet has rounded a column of long numbers. It keeps 15 digits, and in the format "Number" it saves zeros for
//! the rest, so the account 9001000000001003 becomes its neighbour 9001000000001000.
//!
//! One sound number of 16 digits in ten ends in a zero, so no single number shows it. What counts is the chance that so many different
//! numbers of the column have only zeros after their 15th digit.

use std::collections::HashSet;

const KEPT_DIGITS: usize = 15;
/// A column is taken for rounded if the chance of its zeros is at most that of so many given digits, which is 1 in 100.
pub(super) const TELLING_ZEROS: f64 = 2.0;
/// A number that repeats in many rows is among the first so many.
const MOST_REMEMBERED: usize = 4_096;

/// A number that has only zeros after the digits that a spreadsheet keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    kept: u64,
    zeros: usize,
}

/// The long numbers of one column.
#[derive(Clone, Debug, Default)]
pub(super) struct LongNumbers {
    remembered: HashSet<Round>,
    /// How many different ones are round, their zeros in all, and the most that one has.
    round: u64,
    zeros: usize,
    most_zeros: usize,
    /// How many are not round.
    others: u64,
}

impl LongNumbers {
    /// Takes any field. A card's number may be in groups.
    pub fn add(&mut self, field: &[u8]) {
        if field.len() <= KEPT_DIGITS || field.iter().any(u8::is_ascii_alphabetic) {
            return;
        }
        let mut digits = field.iter().filter(|it| it.is_ascii_digit()).skip_while(|&&it| it == b'0');
        let kept = digits.by_ref().take(KEPT_DIGITS).fold(0, |kept, it| 10 * kept + u64::from(it - b'0'));
        match digits.try_fold(0, |zeros, &it| (it == b'0').then_some(zeros + 1)) {
            Some(0) => {}
            Some(zeros) => self.add_round(Round { kept, zeros }),
            None => self.others += 1,
        }
    }

    fn add_round(&mut self, number: Round) {
        if self.remembered.contains(&number) {
            return;
        } else if self.remembered.len() < MOST_REMEMBERED {
            self.remembered.insert(number);
        }
        self.round += 1;
        self.zeros += number.zeros;
        self.most_zeros = self.most_zeros.max(number.zeros);
    }

    /// Adds those of another part of the file, which is short enough to remember all of its own.
    pub fn append(&mut self, part: Self) {
        debug_assert_eq!(part.remembered.len() as u64, part.round);
        part.remembered.into_iter().for_each(|number| self.add_round(number));
        self.others += part.others;
    }

    /// How many given digits are as unlikely as its zeros. Beside sound numbers, the round ones could have been any of the column's,
    /// and one of them may be where a counter began.
    pub fn unlikely_zeros(&self) -> f64 {
        if self.others == 0 {
            return self.zeros as f64;
        }
        let choices: f64 = (1..=self.round).map(|n| ((self.others + n) as f64 / n as f64).log10()).sum();
        (self.zeros - self.most_zeros) as f64 - choices
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const FIRST: u128 = 9_001_000_000_001_000;

    fn is_rounded(numbers: impl IntoIterator<Item = u128>) -> bool {
        let mut column = LongNumbers::default();
        numbers.into_iter().for_each(|number| column.add(number.to_string().as_bytes()));
        column.unlikely_zeros() >= TELLING_ZEROS
    }

    #[test]
    fn a_column_that_is_rounded_shows_even_if_a_part_of_it_is_not() {
        assert!(is_rounded([FIRST, FIRST + 10]));
        assert!(is_rounded([74_000_007_005_123_400_000_000]));
        assert!(is_rounded([1001, 123_456_789_012_345_000]));
        assert!(is_rounded((0..30).map(|it| FIRST + 10 * it).chain([FIRST + 3, FIRST + 4])));
        assert!(is_rounded((0..20_000).map(|it| FIRST + if it < 10_000 { it } else { 10 * it })));
    }

    #[test]
    fn sound_numbers_have_zeros_too() {
        assert!(!is_rounded([FIRST; 50]));
        assert!(!is_rounded([FIRST, FIRST + 10, FIRST + 11]));
        assert!(!is_rounded([100_000_000_000_000, 200_000_000_000_000]));
        assert!(!is_rounded((0..200_000).map(|it| FIRST + if it % 2 == 0 { 0 } else { it / 2 })));
        for count in [2, 12, 100_000] {
            assert!(!is_rounded((0..count).map(|it| 74 * 10_u128.pow(21) + it)));
            assert!(!is_rounded(FIRST..FIRST + count));
        }
    }

    #[test]
    fn few_random_columns_are_taken_for_rounded() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
        for (rows, most) in [(1, 0), (2, 130), (3, 20), (5, 20), (20, 20), (100, 0)] {
            let mut number = || FIRST + u128::from(random.next_u32());
            let refused = (0..10_000).filter(|_| is_rounded((0..rows).map(|_| number()))).count();
            assert!(refused <= most, "{refused} of 10,000 with {rows} rows");
        }
    }
}
