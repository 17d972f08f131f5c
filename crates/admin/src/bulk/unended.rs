//! A last row that has no line ending.
//!
//! Many programs save a file that way, but so does a transfer that breaks off, and the account 10015 then reads 1001. Such a row is
//! taken only if it has every field, and no cut of its last one could have changed what it does.
//!
//! So the last value must be harmless, as a merchant or an unused column is, or closed by a quote, or the beginning of no other
//! value, as `refund` or `978` is, or an amount that `clear --total` confirms.

use anyhow::bail;

use super::Line;
use super::card_numbers::CARD_DIGITS;

/// How many of a card's digits a message may show.
const SHOWN_DIGITS: usize = 4;

/// A last row that a cut may have changed.
#[derive(Clone, Debug)]
pub struct Unended {
    pub(super) line: Line,
    /// The row without its card numbers.
    pub(super) shown: String,
    /// The last column and its value, unless the row lacks some fields.
    pub(super) last: Option<(&'static str, Vec<u8>)>,
}

impl Unended {
    /// Fails unless `is_whole` vouches for the last column's value: it is harmless, or can be the beginning of no other.
    pub(crate) fn ensure_whole(&self, is_whole: impl FnOnce(&str, &[u8]) -> bool) -> anyhow::Result<()> {
        let doubt = match &self.last {
            Some((column, value)) if is_whole(column, value) => return Ok(()),
            Some((column, _)) => format!("its `{column}` may have lost its end"),
            None => "it is a footer or lacks some fields".into(),
        };
        bail!(
            "nothing was changed, since the file may have been cut short: line {} has no line ending, and {doubt}\n    {}\n\
             Compare this row with the file's source. If they agree, end the line and run this again",
            self.line.0,
            self.shown
        )
    }
}

/// Whether `value` is a number of 64 bits that could not have had another digit.
pub(crate) fn is_longest_number(value: &[u8]) -> bool {
    let number = str::from_utf8(value).ok().and_then(|it| it.parse::<u64>().ok());
    number.is_some_and(|it| it.checked_mul(10).is_none())
}

/// Whether `value` has all the digits of a currency's number.
pub(crate) fn is_whole_currency(value: &[u8]) -> bool {
    value.len() == 3
}

/// A field as a message may show it. Card numbers can be in any column, and a cut may have left a part of one in its own.
pub(super) fn masked(field: &[u8], is_card: bool) -> String {
    let mut text = field.to_vec();
    let is_in_number = |byte: &u8| byte.is_ascii_digit() || b" -".contains(byte);
    for run in text.split_mut(|byte| !is_in_number(byte)) {
        let digits = Vec::from_iter(run.iter_mut().filter(|byte| byte.is_ascii_digit()));
        if is_card || CARD_DIGITS.contains(&(digits.len() as u32)) {
            digits.into_iter().rev().skip(SHOWN_DIGITS).for_each(|digit| *digit = b'#');
        }
    }
    String::from_utf8_lossy(&text).replace(char::is_control, "?")
}
