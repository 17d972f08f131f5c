//! What one holder with many connections may take of an I/O thread.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;

use types::gateway::{Outbox, STREAM_ONLY_VERSION, Tag, ToNode};
use types::{
    AccountId, ClusterId, Grid, Kind, NodeId, Request, RequestId, Resolving, ResolvingMode, Version,
};

use super::*;
use crate::io::{Cipher, End};
use crate::{Caller, ConnectionLimits, Goodbye, Parcel, Permissions, RouterConfig, SendWindows, Verdict};

const CLUSTER: ClusterId = ClusterId(7);

/// A gateway that says hello, then sends the same bytes for ever, and reads nothing.
struct Repeating {
    next: Vec<u8>,
    repeated: Vec<u8>,
    reads: Rc<Cell<usize>>,
}

impl Stream for Repeating {
    type Cipher = Nothing;

    fn is_readable(&self) -> bool {
        !self.next.is_empty()
    }

    fn is_writable(&self) -> bool {
        false
    }

    fn is_distrusted(&self) -> bool {
        false
    }

    fn read(
        &mut self,
        _: &mut [u8],
        mut handle: impl FnMut(&[u8]) -> Result<(), Goodbye>,
    ) -> Result<(), End> {
        self.reads.update(|reads| reads + 1);
        handle(&mem::replace(&mut self.next, self.repeated.clone())).map_err(End::TurnedAway)
    }

    fn write(&mut self, _: &[u8]) -> Result<usize, End> {
        Ok(0)
    }
}

/// No datagrams, and a core that does not serve.
struct Nothing;

impl Cipher for Nothing {
    fn number(&self) -> u64 {
        unreachable!()
    }

    fn encrypt(&mut self, _: &[&[u8]], _: &mut Vec<u8>) -> bool {
        unreachable!()
    }

    fn decrypt<'a>(&mut self, _: &'a mut [u8]) -> Option<(&'a [u8], bool)> {
        unreachable!()
    }
}

impl DatagramSocket for Nothing {
    fn receive(&mut self) -> bool {
        false
    }

    fn received(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        std::iter::empty()
    }

    fn push(&mut self, _: SocketAddr, _: impl FnOnce(&mut Vec<u8>) -> bool) {}

    fn is_full(&self) -> bool {
        false
    }

    fn flush(&mut self) -> usize {
        0
    }
}

impl CoreQueues for Nothing {
    fn push_parcel(&mut self, _: Parcel, _: &[u8]) {}

    fn flush_parcels(&mut self) {}

    fn take_verdicts(&mut self, _: impl FnMut(Verdict, &[u8])) {}
}

fn sessions(limits: ConnectionLimits) -> Sessions<Repeating> {
    let config = RouterConfig {
        cluster: CLUSTER,
        grid: Grid::new(2, 1),
        me: NodeId(0),
        threads: 1,
        in_flight_limit: 1_000,
        slot: Duration::from_millis(1),
        retry_window: Duration::from_secs(120),
        send_windows: SendWindows::default(),
    };
    Sessions::new(0, Arc::new(Shared::new(config, limits)))
}

/// Returns how often the connection has been read. It has another owner for as long as the connection is open.
fn connect(sessions: &mut Sessions<Repeating>, name: &str, repeated: &[u8]) -> Rc<Cell<usize>> {
    let permissions = Permissions::new(|_| true);
    let caller = Caller { holder: &name, name, permissions, sessions: 1, is_within_role_quota: true };
    let (mut hello, reads, mut place) = (Outbox::default(), Rc::default(), 0);
    ToNode::Hello { version: STREAM_ONLY_VERSION, cluster: CLUSTER }.encode(&mut hello);
    let next = [hello.unsent(), repeated].concat();
    sessions.add(Moment(0), sessions.shared.admit_connection(&caller).unwrap(), |index, _| {
        place = index;
        Some((Repeating { next, repeated: repeated.into(), reads: Rc::clone(&reads) }, None))
    });
    sessions.mark_ready(place);
    reads
}

#[test]
fn only_a_few_of_a_floods_connections_are_read_before_others_are_answered_and_each_gets_its_turn() {
    let (mut sessions, mut ping) = (sessions(ConnectionLimits::default()), Outbox::default());
    ToNode::Ping.encode(&mut ping);
    let flood = [(); 80].map(|()| connect(&mut sessions, "greedy", &ping.unsent().repeat(13_000)));
    let modest = connect(&mut sessions, "modest", ping.unsent());
    for iteration in 1..=10 {
        sessions.advance(Moment(0), &mut Nothing, &mut Nothing);
        assert_eq!(flood.iter().map(|reads| reads.get()).sum::<usize>(), 8 * iteration);
        assert_eq!(modest.get(), iteration);
    }
    assert!(flood.iter().all(|reads| reads.get() == 1));
}

#[test]
fn beyond_the_budget_for_buffers_the_holder_who_has_most_loses_connections() {
    let mut sessions = sessions(ConnectionLimits { buffer_bytes: 4 << 20, ..ConnectionLimits::default() });
    let (read, mut reads) = (
        Request { kind: Kind::READ, id: RequestId(0), account: AccountId(1), amount: 0, payload: &[] },
        Outbox::default(),
    );
    (0..1_000).for_each(|tag| reads.push(Tag(tag), &read));
    let modest = connect(&mut sessions, "modest", reads.unsent());
    let _hoard = [(); 50].map(|()| connect(&mut sessions, "greedy", reads.unsent()));
    for now in (0..8).map(|sweep| Moment(0) + sweep * SWEEP_EVERY) {
        for _ in 0..100 {
            sessions.connections.mark_all_ready();
            sessions.advance(now, &mut Nothing, &mut Nothing);
        }
    }
    assert!((2..=16).contains(&sessions.shared.stats().connections), "each has 256 KiB unread");
    assert_eq!(Rc::strong_count(&modest), 2);
}

#[test]
fn a_request_that_no_version_takes_is_invalid_however_long_the_core_has_been_silent() {
    let (mut sessions, mut message) = (sessions(ConnectionLimits::default()), Outbox::default());
    let of_nothing =
        Request { kind: Kind::CREDIT, id: RequestId(1), account: AccountId(1), amount: 0, payload: &[] };
    message.push(Tag(0), &of_nothing);
    let _gateway = connect(&mut sessions, "issuer", message.unsent());
    let shared = Arc::clone(&sessions.shared);
    shared.beat(Moment(0), Duration::ZERO, Some(types::ShardMap::new(types::HashKey::NONE, 1)));
    for (millis, so_far) in [(0, 1), (500, 2)] {
        sessions.advance(Moment(0) + Duration::from_millis(millis), &mut Nothing, &mut Nothing);
        assert_eq!((shared.stats().invalid, shared.stats().unavailable), (so_far, 0));
    }
}

#[test]
fn a_request_that_only_a_later_version_takes_is_never_invalid() {
    let (mut sessions, mut message) = (sessions(ConnectionLimits::default()), Outbox::default());
    let asking = Resolving::without_exception(ResolvingMode::LiftFloor, 0);
    message.push(Tag(0), &asking.request(AccountId(1), RequestId(1), &mut Vec::new()));
    let _gateway = connect(&mut sessions, "issuer", message.unsent());
    let shared = Arc::clone(&sessions.shared);
    shared.beat(Moment(0), Duration::ZERO, Some(types::ShardMap::new(types::HashKey::NONE, 1)));
    // To a thread that was paused after it read the clock, the core's word is as fresh as this.
    for version in [Version::PREVIOUS, Version::CURRENT] {
        shared.raise_version_in_use(version);
        sessions.advance(Moment(0), &mut Nothing, &mut Nothing);
        assert_eq!((shared.stats().invalid, shared.stats().unavailable), (0, 1), "under {version}");
    }
    assert_eq!(shared.stats().requests, 2);
}
