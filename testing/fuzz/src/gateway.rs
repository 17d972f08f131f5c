//! The stream between a gateway and a node, in both directions.

use std::collections::BTreeSet;
use std::time::Duration;

use arbitrary::Arbitrary;
use client::{Action, ConnectionId, Gateway, Options};
use types::gateway::{Inbox, Outbox, Reason, Tag, ToGateway, ToNode};
use types::{AccountId, Answer, Grid, Kind, Malformed, Moment, Outcome, Request};

use crate::cluster::{ID, START};
use crate::edit::{Edit, edited};

/// However a stream is cut up it holds the same messages, and a message that is written again reads the same.
pub fn to_node((piece_bytes, stream): (u8, &[u8])) {
    let whole = reencode([stream]);
    assert_eq!(reencode(stream.chunks(usize::from(piece_bytes) + 1)), whole);
    assert_eq!(reencode([&whole.0[..]]), (whole.0.clone(), Ok(())));
}

fn reencode<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> (Vec<u8>, Result<(), Malformed>) {
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    let end = pieces.into_iter().try_for_each(|piece| {
        inbox.receive(piece, |message| {
            match ToNode::decode(message)? {
                ToNode::Requests(batch) => batch.for_each(|(tag, request)| outbox.push(tag, &request)),
                other => other.encode(&mut outbox),
            }
            Ok(())
        })
    });
    (outbox.unsent().to_vec(), end)
}

#[derive(Arbitrary, Debug)]
pub enum Step {
    Submit(u8),
    Wait { millis: u8 },
    Say { connection: u8, speech: Speech, edits: Vec<Edit> },
    HangUp { connection: u8 },
}

/// What a node might say, true or not.
#[derive(Arbitrary, Debug)]
pub enum Speech {
    Welcome,
    Serving(bool),
    Pong,
    SendWindow(u16, u16),
    Goodbye(u8),
    Answers(Vec<(u8, u8)>),
}

impl Speech {
    fn encode(&self, connection: ConnectionId) -> Outbox {
        let (mut out, micros) = (Outbox::default(), |micros: &u16| Duration::from_micros((*micros).into()));
        match self {
            Self::Welcome => {
                ToGateway::Welcome(connection.node.0 as u8).encode(&mut out);
                ToGateway::Serving(true).encode(&mut out);
            }
            Self::Serving(serving) => ToGateway::Serving(*serving).encode(&mut out),
            Self::Pong => ToGateway::Pong.encode(&mut out),
            Self::SendWindow(period, first) => {
                ToGateway::SendWindow { period: micros(period), first_in: micros(first) }.encode(&mut out);
            }
            Self::Goodbye(reason) => {
                ToGateway::Goodbye { reason: Reason(*reason), text: "bye" }.encode(&mut out)
            }
            Self::Answers(answers) => {
                for &(tag, outcome) in answers {
                    out.push(Tag(tag.into()), &Answer::undecided(Outcome(outcome)));
                }
            }
        }
        out
    }
}

/// Whatever the nodes say, each request ends exactly once, and by its deadline.
pub fn to_gateway(steps: Vec<Step>) {
    const DEADLINE: Duration = Duration::from_millis(500);
    let options = Options { max_outstanding: 32, ..Options::default() };
    let mut gateway = Gateway::new(ID, Grid::new(3, 1), options, 1);
    let (mut now, mut connections, mut unfinished) = (Moment(0), Vec::new(), BTreeSet::new());
    let mut tokens = 0u32..;
    let drain = (0..3).map(|_| Step::Wait { millis: u8::MAX });
    for step in steps.into_iter().chain(drain) {
        let pick = |number: u8| connections.get(usize::from(number) % connections.len().max(1)).copied();
        match step {
            Step::Submit(count) => {
                for token in tokens.by_ref().take(usize::from(count % 16)) {
                    let (id, account) = (gateway.new_id(START), AccountId(1));
                    let request = Request { kind: Kind::AUTHORIZE, id, account, amount: 1, payload: &[] };
                    unfinished.extend(gateway.submit(request, now + DEADLINE, token).ok().map(|()| token));
                }
            }
            Step::Wait { millis } => now = now + Duration::from_millis(millis.into()),
            Step::Say { connection, speech, edits } => {
                if let Some(connection) = pick(connection) {
                    gateway.handle_bytes(
                        now,
                        connection,
                        &edited(speech.encode(connection).unsent(), &edits),
                    );
                }
            }
            Step::HangUp { connection } => {
                pick(connection).into_iter().for_each(|it| gateway.handle_closed(now, it, "hung up"));
            }
        }
        gateway.advance(now);
        while let Some(action) = gateway.poll_action() {
            match action {
                Action::Connect(connection) => connections.push(connection),
                Action::Close(connection) => connections.retain(|open| *open != connection),
            }
        }
        gateway.poll_output(|_, bytes| bytes.len());
        while let Some(completion) = gateway.poll_completion() {
            assert!(unfinished.remove(&completion.token), "a request ends once");
        }
    }
    assert!(unfinished.is_empty(), "every request ends by its deadline");
}
