//! A stand-in for a cluster: the real ledger behind a socket, which mistreats requests as a test says.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::SystemTime;

use config::{Address, Cluster, Draft};
use ledger::{Ledger, Memory};
use tempfile::TempDir;
use tls::fixture::secure_server;
use tls::{Authority, Credentials};
use types::gateway::{Inbox, Outbox, Tag, ToGateway, ToNode};
use types::{
    Answer, Entry, Epoch, Grid, Kind, Malformed, NodeId, Outcome, Position, ReplicaId, Request, Results,
};
use types::{ShardId, UnixTime};

pub enum Treatment {
    Answer,
    Refuse(Outcome),
    ApplyInSilence,
    /// Slips in a debit that nobody asked for.
    DebitTwice,
    /// Answers a debit, and then gives the money back.
    Forget,
    /// Applies it rightly, and answers wrongly.
    Distort(fn(&mut Answer)),
}

type Policy = Box<dyn FnMut(&Request) -> Treatment + Send>;

struct State {
    ledger: Ledger,
    policy: Policy,
}

pub struct Node {
    pub cluster: Cluster,
    state: Arc<Mutex<State>>,
    _folder: TempDir,
}

impl Node {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = |host: usize| -> Address {
            format!("127.0.0.{host}:{}", listener.local_addr().unwrap().port()).parse().unwrap()
        };
        // Only the address for gateways, which is the second, is ever used.
        let draft = Draft::new(Grid::new(1, 1), &[[8, 9].map(address)], |_| [2, 1, 3, 4, 5].map(address));
        let folder = tempfile::tempdir().unwrap();
        let cluster = draft.check(&folder.path().join("cluster.toml")).unwrap();
        Authority::create(&cluster.certificates.folder, cluster.id, cluster.grid).unwrap();
        let credentials = cluster.credentials_of(&cluster.identity_of(NodeId(0))).unwrap();
        let ledger =
            Ledger::new(ShardId(0), &cluster.settings, types::HashKey::new([1; 16]), &Memory::default())
                .unwrap();
        let state = Arc::new(Mutex::new(State { ledger, policy: Box::new(|_| Treatment::Answer) }));
        let shared = state.clone();
        thread::spawn(move || {
            for stream in listener.incoming() {
                let (state, credentials) = (shared.clone(), credentials.clone());
                thread::spawn(move || serve(stream?, &credentials, &state));
            }
        });
        Self { cluster, state, _folder: folder }
    }

    pub fn treat(&self, policy: impl FnMut(&Request) -> Treatment + Send + 'static) {
        self.state.lock().unwrap().policy = Box::new(policy);
    }
}

fn serve(socket: TcpStream, credentials: &Credentials, state: &Mutex<State>) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let mut stream = secure_server(socket, credentials);
    let (mut inbox, mut outbox, mut buffer) = (Inbox::default(), Outbox::default(), vec![0; 4096]);
    while let count @ 1.. = stream.read(&mut buffer)? {
        let handle = |message: &[u8]| {
            match ToNode::decode(message)? {
                ToNode::Hello { .. } => {
                    ToGateway::Welcome(0).encode(&mut outbox);
                    ToGateway::Serving(true).encode(&mut outbox);
                }
                ToNode::Ping => ToGateway::Pong.encode(&mut outbox),
                ToNode::Requests(batch) => {
                    let mut state = state.lock().unwrap();
                    batch.for_each(|(tag, request)| state.handle(tag, request, &mut outbox));
                }
            }
            Ok::<(), Malformed>(())
        };
        inbox.receive(&buffer[..count], handle).unwrap();
        stream.write_all(outbox.unsent())?;
        outbox.mark_sent(outbox.unsent().len());
    }
    Ok(())
}

impl State {
    fn handle(&mut self, tag: Tag, request: Request, outbox: &mut Outbox) {
        match (self.policy)(&request) {
            Treatment::Answer => self.apply(request, |answer| outbox.push(tag, &answer)),
            Treatment::Refuse(outcome) => outbox.push(tag, &Answer::undecided(outcome)),
            Treatment::ApplyInSilence => self.apply(request, |_| {}),
            Treatment::Distort(distort) => self.apply(request, |mut answer| {
                distort(&mut answer);
                outbox.push(tag, &answer);
            }),
            Treatment::Forget => {
                self.apply(request, |answer| outbox.push(tag, &answer));
                self.apply(Request { kind: Kind::REVERSE, ..request }, |_| {});
            }
            Treatment::DebitTwice => {
                self.apply(request, |answer| outbox.push(tag, &answer));
                let id = types::RequestId(request.id.0 ^ 1 << 70);
                self.apply(Request { kind: Kind::AUTHORIZE, id, amount: 1, ..request }, |_| {});
            }
        }
    }

    fn apply(&mut self, request: Request, mut answered: impl FnMut(Answer)) {
        let (mut command, mut body) = (Vec::new(), Vec::new());
        request.encode(&mut command);
        Entry::push_frame(&mut body, ReplicaId(0), &command);
        let (last, time) = (self.ledger.applied(), UnixTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap());
        let entry = Entry::new(last.digest, Epoch(1), last.slot.next(), time, body.into());
        let position = Position::new(entry.point.slot, ShardId(0), ReplicaId(0), 0);
        self.ledger.apply(&entry, |_, results| answered(Results::new(position, results).take().unwrap()));
    }
}
