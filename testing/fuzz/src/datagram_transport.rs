//! The notes of a datagram transport, from an end that holds the keys and need not be honest.

use std::collections::BTreeSet;
use std::time::Duration;

use arbitrary::Arbitrary;
use datagram::{MAX_NOTE_BYTES, PathMonitor, ReliableChannel, Streamed, Way};
use types::gateway::{Framed, Outbox, Tag, ToGateway};
use types::{Answer, Malformed, Moment, Outcome};

use crate::edit::{Edit, edited};

#[derive(Arbitrary, Debug)]
pub enum Step {
    /// Both ends speak, with batches of these sizes.
    Send { of_gateway: u8, of_node: u8, millis_later: u8 },
    /// One of the notes so far arrives, perhaps not for the first time.
    Deliver { to_node: bool, age: u8, edits: Vec<Edit> },
}

/// One end's notes, and what has come of them.
#[derive(Default)]
struct Sent {
    notes: Vec<(Way, Vec<u8>)>,
    tags: u32,
    delivered: BTreeSet<Tag>,
}

impl Sent {
    fn send(&mut self, channel: &mut ReliableChannel, count: u8) {
        let (mut messages, mut stream) = (Outbox::default(), Outbox::default());
        for _ in 0..count {
            self.tags += 1;
            messages.push(Tag(self.tags), &Answer::undecided(Outcome::UNKNOWN));
        }
        channel
            .send(messages.unsent(), &mut stream, |pieces| self.notes.push((Way::Datagram, pieces.concat())));
        let mut stream = stream.unsent();
        while let Some(message) = Framed::take(&mut stream).unwrap() {
            if let Streamed::Note(note) = Streamed::sort(message).unwrap() {
                self.notes.push((Way::Stream, note.to_vec()));
            }
        }
    }

    fn count(&mut self, payload: Framed<'_>) {
        assert!(payload.whole().len() < MAX_NOTE_BYTES);
        let Ok(ToGateway::Answers(mut batch)) = ToGateway::decode(payload.message()) else {
            panic!("{payload:?}")
        };
        assert!(batch.all(|(tag, _)| self.delivered.insert(tag)), "nothing is delivered twice");
    }
}

/// No note panics an end. Until one is edited, none is an error or delivers anything twice, in any order.
pub fn exchange(steps: Vec<Step>) {
    let (mut now, mut is_honest) = (Moment(0), true);
    let (mut path_monitor, mut node) = (PathMonitor::new(now), ReliableChannel::default());
    let (mut up, mut down) = (Sent::default(), Sent::default());
    for step in steps {
        match step {
            Step::Send { of_gateway, of_node, millis_later } => {
                now = now + Duration::from_millis(millis_later.into());
                path_monitor.advance(now, true, Duration::ZERO);
                up.send(path_monitor.channel(), of_gateway);
                down.send(&mut node, of_node);
            }
            Step::Deliver { to_node, age, edits } => {
                let sent = if to_node { &mut up } else { &mut down };
                let Some((way, note)) = sent.notes.iter().rev().cycle().nth(age.into()) else { continue };
                let note = edited(note, &edits);
                is_honest &= edits.is_empty();
                let payload: Result<_, Malformed> = match to_node {
                    true => node.handle_note(*way, &note).map(|heard| heard.payload),
                    false => path_monitor.handle_note(*way, &note),
                };
                match payload {
                    Ok(Some(payload)) if is_honest => sent.count(payload),
                    Ok(_) => {}
                    Err(error) => return assert!(!is_honest, "{error}"),
                }
            }
        }
    }
}
