//! A gateway's path monitor and a node's reliable channel, on a pretend path in pretend time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use clockwork_datagram::{MAX_NOTE_BYTES, PathMonitor, ReliableChannel, Streamed, Way};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::gateway::{Framed, Outbox, Tag, ToGateway, ToNode};
use types::{AccountId, Answer, Kind, Moment, Outcome, Request, RequestId};

const TICK: Duration = Duration::from_millis(1);
/// The ticks that the node takes to answer.
const WORK: u64 = 3;

#[derive(Clone, Copy, Debug, Default)]
struct Conditions {
    loss: f64,
    duplication: f64,
    /// A datagram takes up to this many ticks more than one.
    jitter: u64,
}

const BLACK: Conditions = Conditions { loss: 1.0, duplication: 0.0, jitter: 0 };

/// One direction.
struct Line {
    conditions: Conditions,
    random: Xoshiro256PlusPlus,
    datagrams: Vec<(u64, Vec<u8>)>,
    stream: Outbox,
    datagram_count: usize,
    streamed_count: usize,
}

impl Line {
    fn new(seed: u64) -> Self {
        let (conditions, datagrams, stream) = Default::default();
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { conditions, random, datagrams, stream, datagram_count: 0, streamed_count: 0 }
    }

    fn send(&mut self, tick: u64, channel: &mut ReliableChannel, messages: &Outbox) {
        let datagram = |pieces: &[&[u8]]| {
            let (note, Conditions { loss, duplication, jitter }) = (pieces.concat(), self.conditions);
            assert!(note.len() <= MAX_NOTE_BYTES);
            self.datagram_count += 1;
            for _ in 0..=u8::from(self.random.random_bool(duplication)) {
                if !self.random.random_bool(loss) {
                    self.datagrams.push((tick + self.random.random_range(0..=jitter), note.clone()));
                }
            }
        };
        channel.send(messages.unsent(), &mut self.stream, datagram);
    }

    /// The messages that arrive now, with the notes among them passed through `handle`.
    fn receive(
        &mut self,
        tick: u64,
        mut handle: impl FnMut(Way, &[u8]) -> Option<Framed<'_>>,
    ) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        let mut keep = |framed: Option<Framed<'_>>| messages.extend(framed.map(|it| it.message().to_vec()));
        for (_, note) in self.datagrams.extract_if(.., |(sent, _)| *sent < tick) {
            keep(handle(Way::Datagram, &note));
        }
        if self.random.random_range(0..=self.conditions.jitter) == 0 {
            let stream = std::mem::take(&mut self.stream);
            let mut bytes = stream.unsent();
            while let Some(framed) = Framed::take(&mut bytes).unwrap() {
                self.streamed_count += 1;
                match Streamed::sort(framed).unwrap() {
                    Streamed::Note(note) => keep(handle(Way::Stream, note)),
                    _ => keep(Some(framed)),
                }
            }
        }
        messages
    }
}

struct World {
    tick: u64,
    path_monitor: PathMonitor,
    node: ReliableChannel,
    up: Line,
    down: Line,
    is_node_paused: bool,
    is_shard_stalled: bool,
    period: Duration,
    taken: BTreeSet<Tag>,
    working: VecDeque<(u64, Tag)>,
    requests: u32,
    unanswered: BTreeMap<Tag, u64>,
    longest_wait: u64,
}

impl World {
    fn new(seed: u64) -> Self {
        Self {
            tick: 0,
            path_monitor: PathMonitor::new(Moment(0)),
            node: ReliableChannel::default(),
            up: Line::new(seed),
            down: Line::new(!seed),
            is_node_paused: false,
            is_shard_stalled: false,
            period: Duration::ZERO,
            taken: BTreeSet::new(),
            working: VecDeque::new(),
            requests: 0,
            unanswered: BTreeMap::new(),
            longest_wait: 0,
        }
    }

    fn opened() -> Self {
        let mut world = Self::new(0);
        world.run(5, 0);
        assert!(world.is_open());
        (world.up.datagram_count, world.down.datagram_count) = (0, 0);
        world
    }

    fn is_open(&mut self) -> bool {
        self.path_monitor.channel().is_open()
    }

    fn run(&mut self, ticks: u64, requests_in_each: u32) {
        for _ in 0..ticks {
            self.tick += 1;
            self.run_gateway(requests_in_each);
            if !self.is_node_paused {
                self.run_node();
            }
        }
    }

    fn run_gateway(&mut self, requests: u32) {
        for message in
            self.down.receive(self.tick, |way, note| self.path_monitor.handle_note(way, note).unwrap())
        {
            let Ok(ToGateway::Answers(answers)) = ToGateway::decode(&message) else { panic!("{message:?}") };
            for (tag, _) in answers {
                let sent = self.unanswered.remove(&tag).expect("an answer comes once");
                self.longest_wait = self.longest_wait.max(self.tick - sent);
            }
        }
        let mut messages = Outbox::default();
        let request =
            Request { kind: Kind::READ, id: RequestId(0), account: AccountId(0), amount: 0, payload: &[] };
        for tag in (self.requests..self.requests + requests).map(Tag) {
            messages.push(tag, &request);
            self.unanswered.insert(tag, self.tick);
        }
        self.requests += requests;
        if !self.period.is_zero() {
            self.up.send(self.tick, self.path_monitor.channel(), &std::mem::take(&mut messages));
        }
        self.path_monitor.advance(
            Moment(0) + TICK * self.tick as u32,
            !self.unanswered.is_empty(),
            self.period,
        );
        self.up.send(self.tick, self.path_monitor.channel(), &messages);
    }

    fn run_node(&mut self) {
        for message in
            self.up.receive(self.tick, |way, note| self.node.handle_note(way, note).unwrap().payload)
        {
            let Ok(ToNode::Requests(requests)) = ToNode::decode(&message) else { panic!("{message:?}") };
            for (tag, _) in requests {
                assert!(self.taken.insert(tag), "a request comes once");
                self.working.push_back((self.tick + WORK, tag));
            }
        }
        let mut messages = Outbox::default();
        while let Some((_, tag)) =
            self.working.pop_front_if(|(due, _)| *due <= self.tick && !self.is_shard_stalled)
        {
            messages.push(tag, &Answer::undecided(Outcome::UNKNOWN));
        }
        self.down.send(self.tick, &mut self.node, &messages);
    }
}

#[test]
fn every_request_and_answer_arrives_exactly_once_on_any_path() {
    for seed in 0..1_000 {
        // The harness shows this only if the test fails.
        println!("to replay, run only seed {seed}");
        let (mut world, mut random) = (World::new(seed), Xoshiro256PlusPlus::seed_from_u64(seed << 32));
        for _ in 0..30 {
            for line in [&mut world.up, &mut world.down] {
                let [loss, duplication] =
                    [(); 2].map(|()| [0.0, 0.0, 0.02, 0.1, 0.5, 1.0][random.random_range(0..6)]);
                line.conditions =
                    Conditions { loss, duplication, jitter: [0, 0, 0, 2, 20][random.random_range(0..5)] };
            }
            world.is_node_paused = random.random_bool(0.1);
            world.run(random.random_range(1..20), [0, 1, 6, 40, 150][random.random_range(0..5)]);
            if random.random_bool(0.5) {
                world.is_node_paused = false;
                world.run(1_000, 0);
                assert_eq!(world.unanswered, BTreeMap::new());
            }
        }
    }
}

#[test]
fn steady_traffic_takes_one_datagram_each_way_for_each_batch_and_nothing_else() {
    let mut world = World::opened();
    world.run(500, 6);
    world.run(100, 0);
    assert_eq!(
        [&world.up, &world.down].map(|line| (line.datagram_count, line.streamed_count)),
        [(500, 0); 2]
    );
}

#[test]
fn with_send_windows_each_batch_gets_one_datagram_back_even_while_the_shard_stalls() {
    for (is_shard_stalled, replies) in [(false, 10), (true, 9)] {
        let mut world = World { is_shard_stalled, period: 6 * TICK, ..World::opened() };
        for _ in 0..10 {
            world.run(1, 6);
            world.run(5, 0);
        }
        let counts = [&world.up, &world.down].map(|line| (line.datagram_count, line.streamed_count));
        assert_eq!(counts, [(10, 0), (replies, 0)]);
    }
}

#[test]
fn answers_that_take_longer_than_a_send_window_bring_no_question() {
    let mut world = World { period: 4 * TICK, ..World::opened() };
    for _ in 0..10 {
        // Each is answered just after the next has left.
        world.is_shard_stalled = true;
        world.run(1, 6);
        world.run(3, 0);
        world.run(1, 6);
        world.is_shard_stalled = false;
        world.run(7, 0);
    }
    assert_eq!([&world.up, &world.down].map(|line| line.datagram_count), [20, 20]);
}

#[test]
fn a_batch_is_cut_to_fit_and_a_large_one_goes_on_the_stream() {
    let mut world = World::opened();
    for requests in [100, 1_000] {
        world.run(1, requests);
        world.run(6, 0);
    }
    assert_eq!((world.up.datagram_count, world.up.streamed_count, world.unanswered.len()), (3, 1, 0));
}

#[test]
fn a_last_datagram_that_is_lost_is_retransmitted_well_within_the_gateways_timeout() {
    for is_request in [true, false] {
        let mut world = World::opened();
        if is_request { &mut world.up } else { &mut world.down }.conditions = BLACK;
        world.run(1, 1);
        world.run(5, 0);
        (world.up.conditions, world.down.conditions) = Default::default();
        world.run(10, 0);
        assert!(world.unanswered.is_empty() && world.is_open());
    }
}

#[test]
fn a_pause_brings_two_questions_and_no_repairs() {
    let mut world = World::opened();
    world.is_node_paused = true;
    world.run(20, 6);
    world.run(200, 0);
    assert_eq!(world.up.datagram_count, 20, "the first question goes with a batch");
    world.is_node_paused = false;
    world.run(10, 0);
    assert_eq!((world.up.streamed_count, world.down.streamed_count), (1, 1));
    assert!(world.unanswered.is_empty() && world.is_open());
}

#[test]
fn a_node_that_keeps_pausing_is_soon_asked_only_by_datagram() {
    let mut world = World::opened();
    for _ in 0..20 {
        world.is_node_paused = true;
        world.run(25, 1);
        world.is_node_paused = false;
        world.run(10, 0);
    }
    assert_eq!((world.up.streamed_count, world.unanswered.len()), (2, 0));
}

#[test]
fn a_path_that_turns_black_is_left_soon_and_used_again_once_it_heals() {
    for [up, down] in [[BLACK, BLACK], [BLACK, Conditions::default()], [Conditions::default(), BLACK]] {
        let mut world = World::opened();
        world.run(50, 6);
        (world.up.conditions, world.down.conditions) = (up, down);
        world.run(3_000, 6);
        assert!(!world.is_open() && world.longest_wait < 30, "{}", world.longest_wait);
        (world.up.conditions, world.down.conditions) = Default::default();
        world.run(1_010, 6);
        assert!(world.is_open());
    }
}

#[test]
fn an_occasional_loss_does_not_close_the_datagram_transport() {
    let mut world = World::opened();
    (world.up.conditions.loss, world.down.conditions.loss) = (0.01, 0.01);
    world.run(20_000, 6);
    assert!(world.up.streamed_count < 2_000, "{}", world.up.streamed_count);
}
