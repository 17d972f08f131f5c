//! Reads what earlier releases stored: data folders of format 13, and backups of formats 1, 4 and 8.
//!
//! A log leads to the answers that were given only under the rules of its own time. So this crate has those rules, and its own
//! copies of the types that they need. It turns an old checkpoint and its log into a [`Ledger`], which gives its state as plain
//! records, and its entries as blocks of the feed. It writes no file.
//!
//! **It is frozen.** Do not fix or tidy a rule here: a mistake that the old program made is part of the history that it answered
//! with. Only `migrate` and `restore` use it, and it goes as a whole once these formats are no longer supported.

mod backup;
mod checkpoint;
mod folder;
mod ledger;
mod settle;
mod types;

pub use backup::{Backup, Files};
pub use folder::FORMAT as FOLDER_FORMAT;
pub use ledger::{Account, Card, Controls, Hold, Ledger, Remembered};
pub use settle::{Cluster, Refusal, Settled};
pub use types::{Branch, Budgets, Configuration, Ended, Lineage, Loss, Origin, Point, Settings};

/// Stored data that is gone or wrong, as the text says.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damage(pub String);

impl From<types::Malformed> for Damage {
    fn from(types::Malformed(what): types::Malformed) -> Self {
        Self(what.into())
    }
}
