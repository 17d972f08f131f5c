//! What a purchase is, and what money follows from its events.
//!
//! The network gives each purchase one ID, and every message and clearing row about it is an [`Event`] under that ID. The set of
//! those is the purchase's [`Record`]. Its money is a function of that set, so their order, their repeats and their delays do not
//! matter, and nothing is matched by likeness.
//!
//! 1. An event counts once. One that differs from an earlier one of its step and class is a conflict.
//! 2. A step stands at its row's amount. Without a row it stands at its advice's, or else at what was approved, but at no more
//!    than any reversal leaves.
//! 3. The posted amount is the sum of the presentments.
//! 4. The hold is the sum of the authorizations less the posted amount, until something ends it for good.
//! 5. Only a request can be declined. It is, if its step already has an event, or if it would add to a hold that has ended.
//!
//! Rules 6 and 7 say where the whole record comes from, and Rule 8 what a person's choice does. Those are the ledger's, and so are
//! funds and controls. Six more are about clearing rows, of which 11 to 13 are the ledger's too.
//!
//! 9. One reference is posted once within a purchase, and nobody can overrule that.
//! 10. Every new row has a step and a reference. Beside a stored row that shows no reference, a new one goes to a person.
//! 11. An event that was dismissed on an unknown card is `resolved` on that card, and goes to a person anywhere else.
//! 12. A shard takes no new event of a purchase for which release 0.3 may have made a choice that the shard lacks.
//! 13. A hold's row must find that hold on its account, and a person can give a row only a purchase that has a record.
//! 14. A row that a person posts elsewhere still counts in its own purchase, whichever of the two comes to pay it first.
//!
//! `journal/decisions/purchases.md` and `journal/decisions/one-reference-is-posted-once.md` have the reasons.

mod admission;
mod captures;
mod daily_count;
mod doubt;
mod moved;
mod movement;
mod record;
mod reference;

pub use admission::Admission;
pub use daily_count::DailyCount;
pub use doubt::may_be_one_payment;
pub use movement::{HOLD_LIFETIME_MILLIS, HoldNow, Movement};
pub use record::Record;
pub use reference::have_one_reference;
pub use types::{Capture, Event, EventClass, Fact, Facts, Plain, Step};
