//! Noticing card numbers in a column of accounts. ISO 8583 calls them primary account numbers, so files do head them `Account`.
//!
//! Even a read puts its account's number in the log, so the ledger cannot be asked whether such an account exists. It can be asked for
//! a card's keyed hash, which settles the matter for a card that is linked. Other cards show only by their form. One number in ten has
//! a right check digit by chance, so that counts only if most of the column's long numbers have one.

use std::iter;
use std::ops::RangeInclusive;

use anyhow::bail;
use client::CardKey;
use types::AccountId;

use super::{Line, Sender};

/// How many digits a card's number has, by ISO/IEC 7812.
pub(super) const CARD_DIGITS: RangeInclusive<u32> = 12..=19;
/// Nearly all cards have this many. Half of all random numbers of 64 bits are as long as the longest cards.
const USUAL_DIGITS: RangeInclusive<u32> = 14..=16;
/// So many numbers of another length tell by their form too.
const ENOUGH_TO_TELL: usize = 8;
/// A wrong heading shows in the first rows, and a stray card is among the first long numbers of a file of short ones.
const MOST_SAMPLED: usize = 16_384;

/// The first accounts of a file whose numbers are as long as cards'.
#[derive(Debug, Default)]
pub struct LongAccounts(Vec<(Line, u64)>);

/// How to judge them.
#[derive(Clone, Debug)]
pub enum CardCheck {
    /// The operator vouches for them, or the cluster is for tests.
    Skipped,
    /// By their form, and by the linked cards if this host has the key.
    With(Option<CardKey>),
}

impl LongAccounts {
    /// The rows must come in the file's order.
    pub(crate) fn add(&mut self, line: Line, AccountId(number): AccountId) {
        if self.0.len() < MOST_SAMPLED && CARD_DIGITS.contains(&digits(number)) {
            self.0.push((line, number));
        }
    }

    /// Adds those of the next part of the file.
    pub(crate) fn append(&mut self, later: Self) {
        self.0.extend(later.0.into_iter().take(MOST_SAMPLED - self.0.len()));
    }

    /// Fails if they are cards. It sends none of the numbers.
    pub fn ensure_no_cards(&self, check: &CardCheck, sender: &mut Sender) -> anyhow::Result<()> {
        let CardCheck::With(key) = check else { return Ok(()) };
        let ids = self.0.iter().flat_map(|&(line, number)| {
            let numbers = iter::once(number).chain(card_rounded_to(number));
            numbers
                .flat_map(|number| key.iter().flat_map(move |key| key.card_ids(number)))
                .map(move |id| (line, id))
        });
        let ids = Vec::from_iter(ids);
        let reads = sender.settle(&ids, |_| 0, |client, _, &(_, id)| client.read_card(id))?;
        let linked = ids.iter().zip(reads).find(|(_, read)| read.decision.card().is_some());
        let found = match linked {
            Some((&(line, _), _)) => Some((line, "is the number of a linked card")),
            None => self.first_in_the_form_of_a_card().map(|line| (line, "has the form of a card's number")),
        };
        let Some((Line(line), what)) = found else { return Ok(()) };
        bail!(
            "nothing was changed, since the account on line {line} {what}, which would reach the disks and the feed in the \
             clear; cards belong in a column `card`. If these really are accounts, add --accounts-are-not-cards"
        )
    }

    fn first_in_the_form_of_a_card(&self) -> Option<Line> {
        let tells = |number| self.0.len() >= ENOUGH_TO_TELL || USUAL_DIGITS.contains(&digits(number));
        let cards = Vec::from_iter(self.0.iter().filter(|&&(_, it)| tells(it) && has_the_form_of_a_card(it)));
        (cards.len() * 2 > self.0.len()).then(|| cards[0].0)
    }
}

fn digits(number: u64) -> u32 {
    number.checked_ilog10().unwrap_or(0) + 1
}

/// The other card whose number a spreadsheet saves as `number`. It has lost only its check digit, which follows from the rest.
fn card_rounded_to(number: u64) -> Option<u64> {
    let is_round = digits(number) == 16 && number.is_multiple_of(10);
    is_round.then(|| (number + 1..number + 10).find(|&it| has_the_form_of_a_card(it)))?
}

/// The payment networks' numbers begin with 2 to 6, and end with Luhn's check digit.
fn has_the_form_of_a_card(number: u64) -> bool {
    let digit = |place| number / 10_u64.pow(place) % 10;
    let weighed = (0..digits(number)).map(|place| digit(place) << (place % 2)).map(|it| it / 10 + it % 10);
    (2..=6).contains(&digit(digits(number) - 1)) && weighed.sum::<u64>() % 10 == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_card(numbers: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut accounts = LongAccounts::default();
        numbers.into_iter().zip(2..).for_each(|(number, line)| accounts.add(Line(line), AccountId(number)));
        accounts.first_in_the_form_of_a_card().map(|line| line.0)
    }

    #[test]
    fn cards_show_by_their_form_even_among_short_accounts() {
        assert_eq!(first_card([4111111111111111, 378282246310005, 5105105105105101]), Some(2));
        assert_eq!(first_card([1001, 1002, 5105105105105100, 1003]), Some(4));
        assert_eq!(first_card([6205500000000000004; 8]), Some(2));
    }

    #[test]
    fn a_rounded_card_is_known_by_its_other_digits() {
        let numbers = [4111111111111110, 4111111111111112, 5105105105105100, 411111111111110];
        assert_eq!(numbers.map(card_rounded_to), [Some(4111111111111111), None, None, None]);
    }

    #[test]
    fn long_accounts_are_no_cards_although_some_have_a_check_digit() {
        assert_eq!(first_card(4111111111111110..4111111111111210), None);
        assert_eq!(first_card((1..5_000_u64).map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15))), None);
        assert_eq!(first_card([6205500000000000004, 0, u64::MAX]), None);
    }
}
