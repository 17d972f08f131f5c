//! What could not be applied, and what a person does about it: `docs/operating/clearing.md`.
//!
//! An exception is only a record in the feed, so the archive is the list. The list only suggests. A person's choice is a *resolution*:
//! one command on the shard of the exception's account, which checks it, moves the money and keeps it for good, or does nothing.
//! An exception is closed once the archive has its resolution, or its event as it was sent.

mod binding;
mod by_key;
mod cases;
mod catch_up;
mod command;
mod confirm;
mod dismissals;
mod earlier;
mod expiry;
mod reasons;
mod resolve;
mod sent;
mod twins;
mod unconfirmed;
mod unknown_cards;

pub use binding::{complete_binding, complete_binding_without_archive, tell_of_linked_cards};
pub use cases::{Case, Cases};
pub(crate) use cases::{Standing, resolutions};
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
