//! Accounts, holds, cards and the idempotency table: one shard's pure state machine.
//!
//! A [`Ledger`] applies committed entries and answers each command. Every answer, the horizon and the use of
//! each memory budget are functions of the log and the shared settings and key alone, so replicas agree whether they
//! applied the whole log or loaded a checkpoint on the way.
//!
//! It can also apply entries ahead of their commit, and undo them without a trace. And it can stop within an entry
//! and go on later, so that its caller keeps its deadlines however long the entry takes.
//!
//! Each entry says which buckets the shard has. After a split the ledger keeps its own half, and gives back the other's memory.
//!
//! A snapshot is exact at one slot although entries keep being applied. It comes out as [`Part`]s and an
//! [`Image`] that lists them, from which a [`Loader`] builds the ledger again. A [`Resharder`] deals the accounts
//! of some ledgers out to others, and a [`Builder`] makes one out of plain records.

mod accounts;
mod annex;
mod batch;
mod builder;
mod calendar;
mod decisions;
mod earlier;
mod fence;
mod hashing;
mod idempotency;
mod image;
mod ledger;
mod linked_cards;
mod live_account;
mod loader;
mod memory;
mod pool;
mod profiles;
mod purchase;
mod region;
mod resharder;
mod resolutions;
mod rules;
mod scan;
mod self_check;
mod tally;
mod tidying;
mod trail;
mod transfers;
mod undo;

pub use accounts::ACCOUNT_BYTES;
pub use annex::{CONTROLS_BYTES, HOLD_BYTES, HOLDS_PART_OF_MEMORY};
pub use builder::{AccountRecord, AnswerRecord, Builder, ControlsRecord, HoldRecord, Start};
pub use calendar::{Calendar, Gap};
pub use idempotency::{PageSpan, Streams, page_from, residue_of};
pub use image::{Image, Part, PartKey, SnapshotStep};
pub use ledger::{Ledger, Stats};
pub use loader::{LoadError, Loader};
pub use memory::{Memory, OutOfMemory, Warmer};
pub use profiles::LABEL_BYTES;
pub use resharder::{Misfit, Resharder};
pub use resolutions::RESOLUTION_BYTES;
pub use self_check::{Damage, check_of};
pub use trail::{Balances, Trail};
pub use transfers::{TransferStats, Transfers};
