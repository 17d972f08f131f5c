//! What callers send to an edge. Both formats are text with no checksum, so here an input is the message itself.

use client::{Decision, Reply};
use edge::Order;
use edge::http::{Batch, Key};
use edge::iso8583::{Field, Message, Step, receive};
use types::{Instruction, Kind, NodeId, Outcome, Position, Request, Slot, UnixTime};

/// The last second of 2027.
const NOW: UnixTime = UnixTime(1_830_297_599_000_000_000);

/// An ISO 8583 message. It must read back as it was written, and so must every response that it can get.
pub fn iso8583(input: &[u8]) {
    if let Some((message, Ok(()))) = Message::decode(input) {
        read_back(&message);
    }
    for reply in replies() {
        let response = match receive(input, NOW) {
            Step::Ask(order, draft) => {
                assert_valid(&order);
                draft.complete(&reply)
            }
            Step::Respond(response) | Step::Object(response) => response,
            Step::Ignore | Step::HangUp => return,
        };
        assert!(response.get(Field::RESPONSE_CODE).is_some());
        read_back(&response);
    }
}

/// A key, or the body of a batch call, which can hold every value that any other call can.
pub fn http(input: &[u8]) {
    if let Ok(key) = String::from_utf8_lossy(input).parse::<Key>() {
        assert_eq!(key.to_string().parse(), Ok(key));
    }
    Batch::decode(input).into_iter().flat_map(Batch::into_orders).for_each(|order| assert_valid(&order));
}

fn read_back(message: &Message) {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    assert_eq!(Message::decode(&bytes[2..]), Some((message.clone(), Ok(()))));
}

/// What is malformed must be caught at the listener, where the error can say why.
fn assert_valid(order: &Order) {
    let request = order.request();
    let is_valid = match request.kind {
        Kind::AUTHORIZE | Kind::CREDIT => request.amount.cast_signed() > 0,
        Kind::OPEN => (8..=Request::MAX_PAYLOAD_BYTES).contains(&request.payload.len()),
        Kind::WRITE_PROFILE => (1..=Request::MAX_PROFILE_BYTES).contains(&request.payload.len()),
        Kind::REVERSE | Kind::READ_PROFILE | Kind::READ_SUMMARY | Kind::READ_STATEMENT => {
            request.payload.is_empty()
        }
        _ => Instruction::parse(&request).is_some(),
    };
    assert!(is_valid, "{request:?}");
}

fn replies() -> [Reply; 4] {
    let decided = |outcome, balance, payload: &[u8]| {
        let position = Position { slot: Slot(u64::MAX), place: u64::MAX };
        Reply::Decided(Decision { outcome, position, balance, payload: payload.into(), node: NodeId(0) })
    };
    [
        decided(Outcome::OK, -1, &1_u64.to_le_bytes()),
        decided(Outcome::INSUFFICIENT_FUNDS, i64::MIN, &[]),
        Reply::Refused(Outcome::TOO_OLD),
        Reply::Unknown,
    ]
}
