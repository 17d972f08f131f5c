//! What could not be applied, and what a person does about it: `docs/operating/clearing.md`.
//!
//! An exception is only a record in the feed, so the archive is the list. A person's choice is a *resolution*, which the ledger keeps
//! for good and lets nobody change. It is written before any money moves, and says under which ID that moves. So whoever carries it
//! out, however often, sends the same request. The resolution is on the shard of its key, so a copy goes to the account's shard
//! before the money does: a loss that leaves a posting then leaves its choice too. An exception is closed once the archive has what it or its resolution calls for.

mod by_key;
mod cases;
mod catch_up;
mod confirm;
mod earlier;
mod expiry;
mod reasons;
mod resolve;
mod sent;
mod unconfirmed;
mod unknown_cards;

pub(crate) use by_key::digests_by_key;
pub(crate) use cases::resolutions;
pub use cases::{Case, Cases};
pub use catch_up::await_archive;
pub(crate) use confirm::confirm_resolved;
pub use earlier::EarlierTally;
pub use expiry::prepare_expiry;
pub use reasons::explain;
pub(crate) use reasons::obstacle;
pub use resolve::{Resolver, Wish, option};
pub use sent::Sent;
pub(crate) use sent::record;
pub use unconfirmed::{Unconfirmed, unconfirmed};
pub use unknown_cards::UnknownCards;
