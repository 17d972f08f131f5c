//! The ISO 8583 listener: the 1987 version in ASCII, each message after a two-byte big-endian length.
//!
//! `message` reads the bytes, `allowed` declines what is not fully understood, and `meaning` finds the `action` in the
//! rest, with its `price` and the IDs that its `origin` gives. `steps` makes the action's requests, and `response` turns
//! the reply into fields. None of them does I/O or reads a clock. That is left to `connection`.

mod action;
mod allowed;
mod connection;
mod field;
mod meaning;
mod message;
mod origin;
mod price;
#[cfg(test)]
mod purchase_tests;
mod response;
mod steps;
#[cfg(test)]
mod tests;

use types::UnixTime;

pub use action::{Action, Part};
pub(crate) use connection::converse;
pub use field::Field;
use meaning::Meaning;
pub use meaning::Task;
pub use message::{Flaw, Message, MessageType};
pub use origin::{message_id, request_id, sent_at};
pub use response::{Draft, Ending};

/// What to do about one message.
#[derive(Debug)]
pub enum Step {
    /// Ask the ledger, and complete the draft with its reply.
    Ask(Task, Draft),
    /// The ledger is not needed.
    Respond(Message),
    /// No request can be made of it, and the response says why.
    Object(Message),
    /// It is a response, or the empty message with which some switches keep a line open.
    Ignore,
    /// It is not ISO 8583, or its sender has lost count of the bytes.
    HangUp,
}

/// Takes a message's bytes, without their length.
pub fn receive(bytes: &[u8], now: UnixTime) -> Step {
    let Some((message, soundness)) = Message::decode(bytes) else {
        return if bytes.is_empty() { Step::Ignore } else { Step::HangUp };
    };
    let meaning = soundness.map_err(Into::into).and_then(|()| Meaning::of(&message, now));
    let action = if let Ok(Meaning::Task(task)) = &meaning { Some(task.action) } else { None };
    let Some(draft) = Draft::new(message, action) else { return Step::Ignore };
    match meaning {
        Ok(Meaning::Task(task)) => Step::Ask(task, draft),
        Ok(Meaning::Notice) => Step::Respond(draft.acknowledge()),
        Err(objection) => Step::Object(draft.object(objection)),
    }
}
