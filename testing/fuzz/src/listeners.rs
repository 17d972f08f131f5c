//! What callers send to an edge. Both formats are text with no checksum, so here an input is the message itself.

use std::future::ready;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use client::{Decision, Reply};
use edge::Order;
use edge::http::{Batch, Key};
use edge::iso8583::{Field, Message, Step, receive};
use types::{AccountId, Kind, LinkedCard, NodeId, Outcome, Position, Slot, UnixTime};

/// The last second of 2027.
const NOW: UnixTime = UnixTime(1_830_297_599_000_000_000);

/// An ISO 8583 message. It must read back as it was written, and so must every response that it can get.
pub fn iso8583(input: &[u8]) {
    if let Some((message, Ok(()))) = Message::decode(input) {
        read_back(&message);
    }
    for reply in replies() {
        let response = match receive(input, NOW) {
            Step::Ask(task, draft) => {
                let ask = |order: Order| {
                    assert_valid(&order);
                    ready(reply.clone())
                };
                let action = pin!(
                    task.carry_out(LinkedCard { account: AccountId(task.card), is_blocked: false }, ask)
                );
                let Poll::Ready(ending) = action.poll(&mut Context::from_waker(Waker::noop())) else {
                    unreachable!("every reply is ready at once")
                };
                draft.complete(&ending)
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
    // Only the ledger can say that an opening balance is below its limit, as no schema can.
    assert!(request.is_valid() || request.kind.base() == Kind::OPEN, "{request:?}");
}

fn replies() -> [Reply; 7] {
    let decided = |outcome, balance, payload: &[u8]| {
        let position = Position { slot: Slot(u64::MAX), place: u64::MAX };
        Reply::Decided(Decision { outcome, position, balance, payload: payload.into(), node: NodeId(0) })
    };
    [
        decided(Outcome::OK, -1, &1_u64.to_le_bytes()),
        decided(Outcome::INSUFFICIENT_FUNDS, i64::MIN, &[]),
        Reply::Refused(Outcome::TOO_OLD),
        Reply::Refused(Outcome::ID_CONFLICT),
        decided(Outcome::NOTHING_TO_REVERSE, 0, &[]),
        decided(Outcome::UNKNOWN_HOLD, 0, &[]),
        Reply::Unknown,
    ]
}
