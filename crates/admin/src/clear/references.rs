//! Noticing text that has run into a reference, as a trailer does when the line above it lacks its ending.
//!
//! Such a row is posted again if it later comes with a corrected step. A reference may be any text, so only the file's other rows can
//! show it: most of them have a number of one length, as networks' references do, and this one goes on after such a number.

use anyhow::bail;

use super::rows::MOST_REFERENCE_BYTES;
use crate::bulk::Line;

/// The references of a file, by how many digits they begin with.
pub(super) struct References {
    rows: u64,
    /// How many have nothing else.
    numbers: [u64; MOST_REFERENCE_BYTES + 1],
    /// The first line that has more, where other text can have run into it.
    with_more: [Option<Line>; MOST_REFERENCE_BYTES + 1],
}

impl References {
    pub fn new() -> Self {
        Self { rows: 0, numbers: [0; _], with_more: [None; _] }
    }

    /// Takes that of a well-formed row. It `is_open` if it ends its line without a quote.
    pub fn add(&mut self, line: Line, reference: &[u8], is_open: impl FnOnce() -> bool) {
        let digits = reference.iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.rows += 1;
        if digits == reference.len() {
            self.numbers[digits] += 1;
        } else if self.with_more[digits].is_none() && is_open() {
            self.with_more[digits] = Some(line);
        }
    }

    pub fn ensure_none_has_grown(&self) -> anyhow::Result<()> {
        let Some(usual) = self.numbers.iter().position(|&count| 2 * count > self.rows) else { return Ok(()) };
        let Some(Line(line)) = self.with_more[usual..].iter().flatten().min() else { return Ok(()) };
        bail!(
            "nothing was changed, since the reference on line {line} goes on after the {usual} digits that most have, so a trailer or \
             a title may have run into it; remove that text, or put the reference in quotes if it is right"
        )
    }
}
