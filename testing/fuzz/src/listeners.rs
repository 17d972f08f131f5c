//! What callers send to an edge. Both formats are text with no checksum, so here an input is the message itself.

use client::{Decision, Reply};
use edge::Order;
use edge::http::{Batch, Key};
use edge::iso8583::{Field, Handling, Message, receive};
use types::{AccountId, Applied, Kind, LinkedCard, NodeId, Outcome, Position, RequestId, RulesVersion, Slot};

/// An ISO 8583 message. It must read back as it was written, and so must every response that it can get.
pub fn iso8583(input: &[u8]) {
    if let Some((message, Ok(()))) = Message::decode(input) {
        read_back(&message);
    }
    for reply in replies() {
        let response = match receive(input) {
            Handling::Ask(task, draft) => {
                let order = task.order(
                    Some(types::CardId(u128::MAX)),
                    LinkedCard { account: AccountId(1), is_blocked: false },
                    || RequestId(1),
                );
                assert!(order.request().is_valid_under(RulesVersion::CURRENT), "{order:?}");
                draft.complete(&reply.into())
            }
            Handling::Respond(response) | Handling::Object(response) => response,
            Handling::Ignore | Handling::HangUp => return,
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
    // No schema can say that an opening balance is below its limit, or that an event's fields do not go together.
    assert!(
        request.is_valid_under(RulesVersion::CURRENT)
            || matches!(request.kind.base(), Kind::OPEN | Kind::EVENT),
        "{request:?}"
    );
}

fn replies() -> [Reply; 7] {
    let decided = |outcome, balance, payload: &[u8]| {
        let position = Position { slot: Slot(u64::MAX), place: u64::MAX };
        Reply::Decided(Decision { outcome, position, balance, payload: payload.into(), node: NodeId(0) })
    };
    [
        decided(Outcome::OK, -1, &Applied { approved: 1, ..Applied::default() }.to_bytes()),
        decided(Outcome::INSUFFICIENT_FUNDS, i64::MIN, &[]),
        Reply::Refused(Outcome::TOO_OLD),
        Reply::Refused(Outcome::ID_CONFLICT),
        decided(Outcome::NOTHING_TO_REVERSE, 0, &[]),
        Reply::Refused(Outcome::UNREADABLE),
        Reply::Unknown,
    ]
}
