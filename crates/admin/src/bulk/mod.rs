//! What the tools that send a CSV file to the ledger share: reading it, pacing their requests, and telling of their progress.

mod card_numbers;
mod columns;
mod history;
mod lanes;
mod late;
mod ledger_clock;
mod observer;
mod read_ahead;
mod records;
mod rounding;
mod screening;
mod sender;
mod source;
mod titles;
mod unended;

pub use card_numbers::{CardCheck, LongAccounts};
pub(crate) use columns::Columns;
pub use history::again_if_outrun;
pub(crate) use history::{Branches, History};
pub use lanes::Lanes;
pub(crate) use late::{deliver, patiently};
pub use observer::{Observer, Pass};
pub(crate) use read_ahead::{CHUNKS_AHEAD, read_ahead};
pub use records::Line;
pub(crate) use records::{PLAIN, ROUNDED, Records, SEPARATORS};
pub use screening::Assurances;
pub(crate) use screening::Screening;
pub use sender::Sender;
pub(crate) use sender::Settled;
pub(crate) use source::Source;
pub(crate) use unended::{Unended, is_longest_number, is_whole_currency};

pub(crate) fn wall_clock() -> types::UnixTime {
    types::UnixTime(0) + std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
}
