//! Which counters have been seen: the ring of bits of RFC 6479.

const WORD_BITS: u64 = u64::BITS as u64;

/// A datagram may be overtaken by about 8,000 others, which is 40 ms of a busy link at an MTU of 1,500.
const WORDS: u64 = 128;

pub(super) struct Window {
    newest_word: u64,
    words: [u64; WORDS as usize],
}

impl Default for Window {
    fn default() -> Self {
        Self { newest_word: 0, words: [0; WORDS as usize] }
    }
}

impl Window {
    /// Notes a counter, and returns whether it is surely new.
    pub(super) fn admit(&mut self, counter: u64) -> bool {
        let (word, bit) = (counter / WORD_BITS, 1 << (counter % WORD_BITS));
        if word + WORDS <= self.newest_word {
            return false;
        }
        for entered in self.newest_word + 1..=word.min(self.newest_word + WORDS) {
            self.words[(entered % WORDS) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let seen = &mut self.words[(word % WORDS) as usize];
        let is_new = *seen & bit == 0;
        *seen |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const SURE_WIDTH: u64 = (WORDS - 1) * WORD_BITS;

    proptest! {
        #[test]
        fn no_counter_passes_twice_and_every_recent_one_passes_once(
            steps in prop::collection::vec(
                prop_oneof![-3i64..4, -9_000i64..9_000, Just(8_192), Just(-8_192), Just(1 << 40)],
                1..400,
            ),
        ) {
            let (mut window, mut seen, mut counter) = (Window::default(), BTreeSet::<u64>::new(), 0u64);
            for step in steps {
                counter = counter.saturating_add_signed(step);
                let is_recent = seen.last().is_none_or(|newest| counter + SURE_WIDTH >= *newest);
                let (is_new, passes) = (seen.insert(counter), window.admit(counter));
                prop_assert!(if passes { is_new } else { !(is_new && is_recent) }, "{counter}");
            }
        }
    }
}
