//! The gateway link's bytes, as `docs/reference/wire.md` gives them.

use std::time::Duration;

use clockwork_types::gateway::{
    Inbox, MAX_MESSAGE_BYTES, Outbox, Reason, STREAM_ONLY_VERSION, Tag, ToGateway, ToNode,
};
use clockwork_types::{
    AccountId, Answer, ClusterId, Kind, Malformed, Outcome, Position, Request, RequestId, Slot,
};

fn authorization(payload: &[u8]) -> Request<'_> {
    let id = RequestId::new(0x019b_0000_0000, 0x0201);
    Request { kind: Kind::AUTHORIZE, id, account: AccountId(42), amount: 1_250, payload }
}

fn split(stream: &[u8], piece: usize) -> Result<Vec<Vec<u8>>, Malformed> {
    let (mut inbox, mut messages) = (Inbox::default(), Vec::new());
    for bytes in stream.chunks(piece) {
        inbox.receive(bytes, |message| {
            messages.push(message.to_vec());
            Ok::<_, Malformed>(())
        })?;
    }
    Ok(messages)
}

/// The bytes of the document's example that go in the direction of `arrow`.
fn documented(arrow: &str) -> Vec<u8> {
    let lines = include_str!("../../../docs/reference/wire.md")
        .lines()
        .filter_map(|line| line.trim().strip_prefix(arrow));
    let digits: String = lines.flat_map(|line| line.split('#').next().unwrap().split_whitespace()).collect();
    (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap()).collect()
}

#[test]
fn the_documented_example_is_what_each_end_writes() {
    let mut gateway = Outbox::default();
    ToNode::Hello { version: STREAM_ONLY_VERSION, cluster: ClusterId(0x5eed) }.encode(&mut gateway);
    gateway.push(Tag(7), &authorization(&[]));
    ToNode::Ping.encode(&mut gateway);
    assert_eq!(gateway.unsent(), documented("> "));

    let mut node = Outbox::default();
    ToGateway::Welcome(1).encode(&mut node);
    ToGateway::Serving(true).encode(&mut node);
    let position = Position { slot: Slot(1_000), place: 1 << 32 };
    node.push(Tag(7), &Answer { outcome: Outcome::OK, position, balance: 8_750, payload: &[] });
    ToGateway::SendWindow { period: Duration::from_millis(2), first_in: Duration::from_micros(300) }
        .encode(&mut node);
    ToGateway::Pong.encode(&mut node);
    ToGateway::Goodbye { reason: Reason::TOO_SLOW, text: "slow" }.encode(&mut node);
    assert_eq!(node.unsent(), documented("< "));
}

#[test]
fn every_message_reads_back_as_it_was_written() {
    let (mut gateway, mut node) = (Outbox::default(), Outbox::default());
    for message in split(&documented("> "), 1).unwrap() {
        ToNode::decode(&message).unwrap().encode(&mut gateway);
    }
    for message in split(&documented("< "), 1).unwrap() {
        ToGateway::decode(&message).unwrap().encode(&mut node);
    }
    assert_eq!((gateway.unsent(), node.unsent()), (&documented("> ")[..], &documented("< ")[..]));
}

#[test]
fn requests_survive_partial_writes_and_any_cutting_of_the_stream() {
    let payload = [9; Request::MAX_PAYLOAD_BYTES];
    let sent: Vec<_> = (0..300).map(|tag| (Tag(tag), authorization(&payload[..tag as usize * 13]))).collect();
    let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
    for (tag, request) in &sent {
        outbox.push(*tag, request);
        if tag.0 % 70 == 0 {
            let written = outbox.unsent().len() * 2 / 3;
            stream.extend_from_slice(&outbox.unsent()[..written]);
            outbox.mark_sent(written);
        }
    }
    stream.extend_from_slice(outbox.unsent());

    for piece in [1, 3, 4, 5, 1_000, MAX_MESSAGE_BYTES, stream.len()] {
        let messages = split(&stream, piece).unwrap();
        assert!(messages.len() < 20, "requests share messages");
        let received = messages.iter().flat_map(|message| match ToNode::decode(message) {
            Ok(ToNode::Requests(batch)) => batch,
            other => panic!("{other:?}"),
        });
        assert!(received.eq(sent.iter().copied()), "in pieces of {piece}");
    }
}

#[test]
fn an_impossible_length_is_an_error_before_any_more_is_read() {
    for length in [0, MAX_MESSAGE_BYTES as u32 + 1, u32::MAX] {
        assert!(split(&length.to_le_bytes(), 1).is_err());
        assert!(split(&length.to_le_bytes(), 4).is_err());
    }
}

#[test]
fn a_later_versions_longer_hello_can_still_be_read() {
    let hello = [&[1][..], b"CLOCKWRK", &9u16.to_le_bytes(), &3u64.to_le_bytes(), b"more"].concat();
    assert_eq!(ToNode::decode(&hello), Ok(ToNode::Hello { version: 9, cluster: ClusterId(3) }));
}
