//! A real router in front of a pretend core, and a gateway that speaks bytes.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use client::Endpoints;
use clockwork_server::gateways::{Limits, RouterHandle, open_with_limits};
use router::{RouterConfig, RouterStats, SendWindows, Verdict};
use rustls::ClientConnection;
use tls::Credentials;
pub use tls::fixture::{CLUSTER, GRID};
use tls::fixture::{Fixture, Secured, secure_client};
use types::gateway::{Outbox, Reason, STREAM_ONLY_VERSION, Tag, ToGateway, ToNode};
use types::{
    AccountId, Answer, Grid, HashKey, Kind, NodeId, Outcome, Position, Request, RequestId, ShardMap, Slot,
    Ticket,
};

/// Reached only if something hangs.
pub const LONG: Duration = Duration::from_secs(60);

/// The certificates that all running nodes share. The last node to go removes them.
fn fixture() -> Arc<Fixture> {
    static SHARED: Mutex<Weak<Fixture>> = Mutex::new(Weak::new());
    let mut shared = SHARED.lock().unwrap();
    let fixture = shared.upgrade().unwrap_or_default();
    *shared = Arc::downgrade(&fixture);
    fixture
}

/// The credentials of a holder whom the running nodes trust.
pub fn holder(name: &str) -> Credentials {
    fixture().credentials(name)
}

/// Approves everything, with the amount as the balance. A profile that is read is as long as the amount.
pub struct Core {
    router: RouterHandle,
    in_flight: VecDeque<(Ticket, Kind, u64)>,
    /// Each request that reached it, encoded.
    pub seen: Vec<u8>,
    pub is_serving: bool,
    shard_map: ShardMap,
    pub is_answering: bool,
    pub is_frozen: bool,
    /// Requests for this account are never answered.
    pub stalled: Option<AccountId>,
}

impl Core {
    fn iteration(&mut self) {
        if self.is_frozen {
            return;
        }
        self.router.take_parcels(|parcel, commands| {
            self.seen.extend_from_slice(commands);
            let unstalled =
                parcel.unpack(commands).filter(|(_, request, _)| self.stalled != Some(request.account));
            self.in_flight
                .extend(unstalled.map(|(one, request, _)| (one.ticket, request.kind, request.amount)));
        });
        while let Some((ticket, kind, amount)) = self.in_flight.pop_front_if(|_| self.is_answering) {
            let payload = &[0; 4096][..if kind == Kind::READ_PROFILE { amount as usize } else { 0 }];
            let position = Position { slot: Slot(1), place: amount };
            let mut result = Vec::new();
            Answer { outcome: Outcome::OK, position, balance: amount as i64, payload }
                .encode_result(position, &mut result);
            self.router.answer(Verdict::applied(ticket, 1, position), &result);
        }
        self.router.flush(self.is_serving.then(|| self.shard_map.clone()));
    }
}

/// Dropping it closes its port and its connections, as a crash would.
pub struct Node {
    pub address: SocketAddr,
    credentials: Credentials,
    _fixture: Arc<Fixture>,
    core: Arc<Mutex<Core>>,
}

pub fn shard_map(grid: Grid) -> ShardMap {
    ShardMap::new(HashKey::new([1; 16]), grid.shards)
}

impl Node {
    pub fn start(me: u8) -> Self {
        Self::start_with(me, 100_000, Limits::default())
    }

    pub fn start_with(me: u8, in_flight_limit: usize, limits: Limits) -> Self {
        Self::start_at(TcpListener::bind("127.0.0.1:0").unwrap(), me, in_flight_limit, limits)
    }

    pub fn start_at(listener: TcpListener, me: u8, in_flight_limit: usize, limits: Limits) -> Self {
        Self::start_in(GRID, listener, me, in_flight_limit, limits)
    }

    pub fn start_in(
        grid: Grid,
        listener: TcpListener,
        me: u8,
        in_flight_limit: usize,
        limits: Limits,
    ) -> Self {
        let address = listener.local_addr().unwrap();
        let slot = Duration::from_millis(1);
        let config = RouterConfig {
            cluster: CLUSTER,
            grid,
            me: NodeId(me.into()),
            threads: 2,
            in_flight_limit,
            slot,
            retry_window: Duration::from_secs(120),
            send_windows: SendWindows::default(),
        };
        let fixture = fixture();
        let credentials = fixture.credentials(&GRID.name(NodeId(me.into())));
        let mut router =
            open_with_limits(listener, config, credentials.clone(), limits, Arc::new(|| {})).unwrap();
        router.flush(Some(shard_map(grid)));
        let (in_flight, seen) = Default::default();
        let core = Core {
            shard_map: shard_map(grid),
            router,
            in_flight,
            seen,
            is_serving: true,
            is_answering: true,
            is_frozen: false,
            stalled: None,
        };
        let core = Arc::new(Mutex::new(core));
        let running = Arc::downgrade(&core);
        thread::spawn(move || {
            while let Some(core) = running.upgrade() {
                core.lock().unwrap().iteration();
                drop(core);
                thread::sleep(slot);
            }
        });
        Self { address, credentials, _fixture: fixture, core }
    }

    pub fn core(&self) -> MutexGuard<'_, Core> {
        self.core.lock().unwrap()
    }

    pub fn stats(&self) -> RouterStats {
        self.core().router.stats()
    }
}

pub fn endpoints(nodes: &[Node; 2]) -> Endpoints {
    Endpoints::resolve(holder("issuer"), GRID, nodes.iter().map(|node| node.address)).unwrap()
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < LONG, "it never happened");
        thread::sleep(Duration::from_millis(1));
    }
}

pub fn request(kind: Kind, amount: u64) -> Request<'static> {
    Request { kind, id: RequestId(amount.into()), account: AccountId(1), amount, payload: &[] }
}

/// A connection with no client behind it.
pub struct Raw(pub Secured<ClientConnection>);

impl Raw {
    pub fn connect(node: &Node) -> Self {
        Self::connect_as("issuer", node)
    }

    pub fn connect_as(name: &str, node: &Node) -> Self {
        let socket = TcpStream::connect(node.address).unwrap();
        socket.set_read_timeout(Some(LONG)).unwrap();
        Self(secure_client(socket, &holder(name), node.credentials.identity()))
    }

    /// Connects to a node that is serving.
    pub fn greet(node: &Node) -> Self {
        Self::greet_as("issuer", node)
    }

    pub fn greet_as(name: &str, node: &Node) -> Self {
        let mut raw = Self::connect_as(name, node);
        raw.say(&ToNode::Hello { version: STREAM_ONLY_VERSION, cluster: CLUSTER });
        assert!(matches!(ToGateway::decode(&raw.read_message()), Ok(ToGateway::Welcome(_))));
        raw.expect(&ToGateway::Serving(true));
        raw
    }

    pub fn say(&mut self, message: &ToNode<'_>) {
        let mut outbox = Outbox::default();
        message.encode(&mut outbox);
        self.0.write_all(outbox.unsent()).unwrap();
    }

    /// Sends `count` copies of `request`, tagged from 0.
    pub fn send(&mut self, count: u32, request: Request<'_>) -> std::io::Result<()> {
        let encrypted = self.encrypt(count, request);
        self.0.sock.write_all(&encrypted)
    }

    /// What [`Self::send`] would write.
    pub fn encrypt(&mut self, count: u32, request: Request<'_>) -> Vec<u8> {
        let (mut outbox, mut encrypted, tls) = (Outbox::default(), Vec::new(), &mut self.0.conn);
        (0..count).for_each(|tag| outbox.push(Tag(tag), &request));
        tls.set_buffer_limit(None);
        tls.writer().write_all(outbox.unsent()).unwrap();
        while tls.write_tls(&mut encrypted).unwrap() > 0 {}
        encrypted
    }

    #[track_caller]
    pub fn expect(&mut self, message: &ToGateway<'_>) {
        assert_eq!(ToGateway::decode(&self.read_message()).as_ref(), Ok(message));
    }

    /// Reads at least `count` answers, and returns their outcomes and balances.
    pub fn answers(&mut self, count: usize) -> Vec<(Outcome, i64)> {
        let mut answers = Vec::new();
        while answers.len() < count {
            match ToGateway::decode(&self.read_message()).unwrap() {
                ToGateway::Answers(batch) => answers.extend(batch.map(|(_, it)| (it.outcome, it.balance))),
                other => panic!("expected answers, not {other:?}"),
            }
        }
        answers
    }

    /// Reads a goodbye, and then the end of the stream.
    pub fn goodbye(mut self) -> Reason {
        let message = self.read_message();
        let Ok(ToGateway::Goodbye { reason, .. }) = ToGateway::decode(&message) else {
            panic!("{message:?}")
        };
        assert_eq!(self.0.read(&mut [0]).unwrap_or(0), 0);
        reason
    }

    /// The next message that is not about send windows.
    pub fn read_message(&mut self) -> Vec<u8> {
        loop {
            let mut length = [0; 4];
            self.0.read_exact(&mut length).unwrap();
            let mut message = vec![0; u32::from_le_bytes(length) as usize];
            self.0.read_exact(&mut message).unwrap();
            if !matches!(ToGateway::decode(&message), Ok(ToGateway::SendWindow { .. })) {
                return message;
            }
        }
    }
}
