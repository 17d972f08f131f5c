//! What somebody with a router's key may try on a replica.

use types::{AccountId, Budgets, Kind, Malformed, NodeId, Request, RequestId, ShardId, Tuning};

use super::{NOW, started_with};
use crate::Node;
use crate::transport::Message;
use crate::transport::datagram::Header;
use crate::transport::link::Link;
use crate::transport::session::{DialId, SessionHeader, SessionId};

/// One that sends requests on an open session, and never says that a reply has arrived.
struct DeafRouter {
    id: NodeId,
    replica: Node,
    header: SessionHeader,
}

impl DeafRouter {
    fn new(id: NodeId) -> Self {
        let replica = started_with(NodeId(0), Tuning { sequencer_bytes: 0, ..Tuning::default() });
        let header = SessionHeader {
            shard: ShardId(0),
            dial: DialId(1),
            session: None,
            number: 0,
            offset: 0,
            heartbeat: None,
        };
        let mut router = Self { id, replica, header };
        router.write(&[]).unwrap();
        router.header.session = router.opened_session();
        router
    }

    fn opened_session(&mut self) -> Option<SessionId> {
        let mut datagram = Vec::new();
        loop {
            self.replica.poll_datagram(NOW, &mut datagram).expect("the replica replies");
            if let (Header::ToRouter(header), _) = Header::decode(&datagram).unwrap() {
                return header.session;
            }
        }
    }

    fn write(&mut self, piece: &[u8]) -> Result<(), Malformed> {
        self.header.number += 1;
        self.replica.handle_router_datagram(NOW, self.id, (&self.header, piece))?;
        self.header.offset += piece.len() as u64;
        self.replica.advance(NOW, || true);
        Ok(())
    }

    /// A link of its own encodes each message, as one for all would wait to hear from the replica.
    fn send(&mut self, attempt: u64, request: Request) -> Result<(), Malformed> {
        let (mut commands, mut link) = (Vec::new(), Link::new(0, 0));
        request.encode(&mut commands);
        link.send(Message::Requests(attempt, 0, &commands));
        let piece = link.next_piece(NOW.monotonic, 1, usize::MAX);
        self.write(&link.bytes_of(&piece).concat())
    }
}

#[test]
fn a_router_that_takes_no_replies_loses_its_session() {
    let mut router = DeafRouter::new(NodeId::router(0));
    let read = Request { kind: Kind::READ, id: RequestId(0), account: AccountId(1), amount: 0, payload: &[] };
    let taken = (1..20_000).take_while(|&attempt| router.send(attempt, read).is_ok()).count();
    assert!((1_000..10_000).contains(&taken), "{taken}");
}

#[test]
fn only_a_node_passes_on_an_operators_order_to_raise_the_budgets() {
    for (sender, is_taken) in [(NodeId(1), true), (NodeId::router(0), false)] {
        let sent = DeafRouter::new(sender).send(1, Budgets::default().request(RequestId(0), &mut [0; 8]));
        assert_eq!(sent.is_ok(), is_taken);
    }
}
