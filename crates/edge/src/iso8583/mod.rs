//! The ISO 8583 listener: the 1987 version in ASCII, each message after a two-byte big-endian length.
//!
//! Field 62 names a message's purchase and step, so each message is one event, and the ledger does the rest. `message`
//! reads the bytes, `allowed` declines what is not fully understood, `meaning` makes a `task` of the rest with its `price`,
//! and `response` turns the reply into fields. None of them does I/O or reads a clock. That is left to `connection`.

mod allowed;
mod connection;
mod field;
mod meaning;
mod message;
mod price;
mod response;
mod task;
#[cfg(test)]
mod tests;

pub(crate) use connection::converse;
pub use field::Field;
pub use message::{Flaw, Message, MessageType};
pub use response::{Draft, Ending};
pub use task::{Deed, Task};

/// What to do about one message.
#[derive(Debug)]
pub enum Handling {
    /// Ask the ledger, and complete the draft with its reply.
    Ask(Task, Draft),
    /// The ledger is not needed.
    Respond(Message),
    /// It is a request that is not understood, and the response says why.
    Object(Message),
    /// It is a response, or the empty message with which some switches keep a line open.
    Ignore,
    /// It is not ISO 8583, or its sender has lost count of the bytes.
    HangUp,
}

/// Takes a message's bytes, without their length.
pub fn receive(bytes: &[u8]) -> Handling {
    let Some((message, soundness)) = Message::decode(bytes) else {
        return if bytes.is_empty() { Handling::Ignore } else { Handling::HangUp };
    };
    let (task, objection) = match soundness.map_err(Into::into).and_then(|()| meaning::task_of(&message)) {
        Ok(task) => (task, None),
        Err(objection) => {
            (meaning::report_of(&message, objection, soundness.err().map(|_| bytes)), Some(objection))
        }
    };
    let Some(draft) = Draft::new(message, task.as_ref(), objection) else { return Handling::Ignore };
    match task {
        Some(task) => Handling::Ask(task, draft),
        None if objection.is_some() => Handling::Object(draft.without_the_ledger()),
        None => Handling::Respond(draft.without_the_ledger()),
    }
}
