//! One gateway and its scripted nodes.

use std::collections::VecDeque;
use std::time::Duration;

use clockwork_client::{Action, Completion, ConnectionId, Gateway, Options};
use types::gateway::{Inbox, Outbox, Tag, ToGateway, ToNode};
use types::{AccountId, Answer, ClusterId, Grid, Kind, Malformed, Moment, Outcome, Request, RequestId};

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A request that a node has received. Its ID is also its token, and the balance in its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub tag: Tag,
    pub id: u64,
    pub at: Moment,
}

/// Greets and answers pings by itself. Requests wait for the test.
#[derive(Default)]
pub struct Node {
    pub connection: Option<ConnectionId>,
    pub is_down: bool,
    pub is_frozen: bool,
    pub is_joining: bool,
    /// What it says arrives at the gateway's first look after this long.
    pub delay: Duration,
    pub attempts: Vec<Attempt>,
    pub dials: usize,
    pub pings: usize,
    /// Whether the gateway's driver can send it questions by datagram, and whether those are lost.
    pub has_datagrams: bool,
    pub loses_datagrams: bool,
    pub questions: usize,
    owes_note: bool,
    pub messages: usize,
    pub outbox: Outbox,
    inbox: Inbox,
    unread: Vec<u8>,
    on_the_way: VecDeque<(Moment, Outbox)>,
}

impl Node {
    fn read(&mut self, now: Moment, connection: ConnectionId) {
        let read = self.inbox.receive(&self.unread, |message| {
            match ToNode::decode(message)? {
                ToNode::Hello { .. } => {
                    ToGateway::Welcome(connection.node.0 as u8).encode(&mut self.outbox);
                    ToGateway::Serving(!self.is_joining).encode(&mut self.outbox);
                }
                ToNode::Ping => {
                    self.pings += 1;
                    ToGateway::Pong.encode(&mut self.outbox);
                }
                ToNode::Requests(batch) => {
                    self.messages += 1;
                    self.attempts.extend(batch.map(|(tag, it)| Attempt { tag, id: it.id.0 as u64, at: now }));
                }
            }
            Ok::<_, Malformed>(())
        });
        read.unwrap();
        self.unread.clear();
    }

    fn start_afresh(&mut self, connection: Option<ConnectionId>) {
        (self.inbox, self.outbox, self.unread, self.attempts, self.on_the_way) = Default::default();
        self.connection = connection;
    }

    pub fn ids(&self) -> Vec<u64> {
        self.attempts.iter().map(|attempt| attempt.id).collect()
    }
}

pub struct World {
    pub gateway: Gateway<u64>,
    pub now: Moment,
    pub nodes: Vec<Node>,
    pub completions: Vec<(Moment, Completion<u64>)>,
    pub wake_ups: usize,
    /// Whether the sockets take no bytes.
    pub is_blocked: bool,
}

impl World {
    /// Gateway 0, connected: node 0 is its home.
    pub fn new(replicas: u8, shards: u16) -> Self {
        Self::with(Grid::new(replicas, shards), Options::default())
    }

    pub fn with(grid: Grid, options: Options) -> Self {
        let last = grid.processes().iter().last().unwrap();
        let mut world = Self {
            gateway: Gateway::new(ClusterId(1), grid, options, 1),
            now: Moment(0),
            nodes: (0..=last.index()).map(|_| Node::default()).collect(),
            completions: Vec::new(),
            wake_ups: 0,
            is_blocked: false,
        };
        world.settle();
        world
    }

    pub fn submit(&mut self, id: u64, timeout: Duration) {
        let request = Request {
            kind: Kind::AUTHORIZE,
            id: RequestId(id.into()),
            account: AccountId(1),
            amount: 1,
            payload: &[],
        };
        if let Err(refused) = self.gateway.submit(request, self.now + timeout, id) {
            self.completions.push((self.now, refused));
        }
        self.settle();
    }

    pub fn answer(&mut self, node: usize, id: u64, outcome: Outcome) {
        let node = &mut self.nodes[node];
        let attempt =
            node.attempts.extract_if(.., |attempt| attempt.id == id).next().expect("no such attempt");
        node.outbox.push(attempt.tag, &Answer { balance: id as i64, ..Answer::undecided(outcome) });
        self.settle();
    }

    pub fn say(&mut self, node: usize, message: &ToGateway<'_>) {
        message.encode(&mut self.nodes[node].outbox);
        self.settle();
    }

    pub fn set_serving(&mut self, node: usize, serving: bool) {
        self.nodes[node].is_joining = !serving;
        self.say(node, &ToGateway::Serving(serving));
    }

    pub fn crash(&mut self, node: usize) {
        self.nodes[node].is_down = true;
        self.settle();
    }

    /// Lets time pass, waking the gateway only when it asked to be.
    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        self.settle();
        while self.gateway.next_deadline() <= end {
            self.now = self.now.max(self.gateway.next_deadline());
            self.wake_ups += 1;
            assert!(self.wake_ups < 1_000_000, "the gateway spins");
            self.settle();
        }
        self.now = end;
    }

    /// Takes the outcomes so far, by token.
    pub fn outcomes(&mut self) -> Vec<(u64, Outcome)> {
        self.completions.drain(..).map(|(_, completion)| (completion.token, completion.outcome)).collect()
    }

    /// The active node and the standby.
    pub fn route(&self) -> [Option<u16>; 2] {
        [self.gateway.active(), self.gateway.standby()].map(|node| node.map(|node| node.0))
    }

    pub fn connected(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].connection.is_some()).collect()
    }

    /// Carries bytes both ways until nobody has any more to say.
    fn settle(&mut self) {
        loop {
            self.run_gateway();
            if !self.run_nodes() {
                return;
            }
        }
    }

    fn run_gateway(&mut self) {
        self.gateway.advance(self.now);
        while let Some(action) = self.gateway.poll_action() {
            let (Action::Connect(connection) | Action::Close(connection)) = action;
            let (node, is_new) =
                (&mut self.nodes[connection.node.index()], action == Action::Connect(connection));
            assert_eq!(node.connection, (!is_new).then_some(connection), "connects and closes alternate");
            node.dials += usize::from(is_new);
            node.start_afresh(is_new.then_some(connection));
        }
        self.gateway.poll_questions(|connection| {
            let node = &mut self.nodes[connection.node.index()];
            node.questions += usize::from(node.has_datagrams);
            node.owes_note |= node.has_datagrams && !node.loses_datagrams;
            node.has_datagrams
        });
        self.gateway.poll_output(|connection, bytes| {
            let taken = if self.is_blocked { &[] } else { bytes };
            self.nodes[connection.node.index()].unread.extend_from_slice(taken);
            taken.len()
        });
        while let Some(completion) = self.gateway.poll_completion() {
            self.completions.push((self.now, completion));
        }
    }

    /// Returns whether the gateway has had input.
    fn run_nodes(&mut self) -> bool {
        let mut has_events = false;
        for node in &mut self.nodes {
            let Some(connection) = node.connection else { continue };
            if node.is_down {
                self.gateway.handle_closed(self.now, connection, "connection refused");
                has_events = true;
            } else if !node.is_frozen {
                node.read(self.now, connection);
                if std::mem::take(&mut node.owes_note) || !node.outbox.unsent().is_empty() {
                    node.on_the_way.push_back((self.now + node.delay, std::mem::take(&mut node.outbox)));
                }
                while let Some((_, said)) = node.on_the_way.pop_front_if(|(due, _)| *due <= self.now) {
                    self.gateway.handle_bytes(self.now, connection, said.unsent());
                    has_events = true;
                }
            }
        }
        has_events
    }
}
