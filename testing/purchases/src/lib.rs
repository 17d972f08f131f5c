//! Tries every order, loss and repeat of a purchase's messages on the real ledger, and so on the real rules of `cards`.
//!
//! A [`Story`] is what the network did: its messages and rows, and its own books, which are kept without the ledger's rules. The
//! search delivers them in every order. A message stays deliverable for ever, so it may be repeated any number of times. Every
//! state is checked, so any message may be lost. Between two deliveries the ledger may age or forget an ID, forget its marks, expire
//! a hold, or drop a hold's copy of its record. A sender may read the archive, and use what it has read at any later time.
//!
//! It steps back with the ledger's own undo. Two states count as one if they differ only in positions, times and the order of
//! their events. `journal/decisions/purchases.md` has the results.

mod bank;
mod promises;
mod resolutions;
mod search;
mod stories;
mod story;
mod suite;
mod versions;

pub use resolutions::{search_disputes, search_resolutions};
pub use story::Story;
pub use suite::{Removal, Totals, run, suites};
pub use versions::search_versions;
