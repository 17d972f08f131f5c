//! Runs the shipped router's sessions in a process, as its I/O threads would, and records every request that they take.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use router::{
    Caller, ConnectionLimits, Controller, Parcel, Path, Permissions, RouterConfig, RouterStats, Sessions,
    Shared, Takers, Verdict,
};
use types::{Answer, Moment, NodeId, Outcome, ShardId, Ticket};

use super::gateways::GatewayEvent;
use super::host::{Input, Pid};
use super::router_io::{Line, NoCipher, Output, PlainQueues, PlainSocket, PlainStream, SharedOutputs};
use super::{CLUSTER, World};
use crate::Trace;
use crate::checker::Checker;
use crate::failure::{Step, demand, fail};
use crate::parameters::{Parameters, RequestPath};
use crate::probe::Probe;
use crate::workload::Ask;

/// The name in every gateway's certificate.
pub const SENDER: &str = "bank";

/// What happens to a connection, as its router learns of it.
pub enum LineEvent {
    Connected,
    Bytes(Vec<u8>),
    Datagram(Vec<u8>),
    /// The gateway has all that was written.
    Drained,
    HungUp,
}

struct IoThread {
    sessions: Sessions<PlainStream>,
    socket: PlainSocket,
    queues: PlainQueues,
}

/// The half of a process that faces the gateways.
pub struct Router {
    shared: Arc<Shared>,
    controller: Controller,
    pub takers: Takers,
    io_threads: Vec<IoThread>,
    outputs: SharedOutputs,
    /// Each open connection's I/O thread, and its index there.
    lines: BTreeMap<Line, (usize, usize)>,
    /// The cost of the requests that were admitted and have not been answered.
    in_flight: u64,
    /// By ticket, the gateway of each request that has been admitted, and is in no parcel yet.
    admitted: BTreeMap<u64, u32>,
    /// The same for those on their way to this node's core, from any router of the process.
    senders: BTreeMap<u64, u32>,
    /// By ticket, the number in the history of each attempt that the core has yet to answer.
    tickets: BTreeMap<u64, usize>,
    /// When the sessions must advance again.
    pub due: Duration,
}

impl Router {
    pub fn new(parameters: &Parameters, me: NodeId, takers: Takers) -> Self {
        let RequestPath { io_threads: threads, in_flight_limit, send_windows, .. } = parameters.request_path;
        let (grid, slot) = (parameters.grid, parameters.settings.slot());
        let retry_window = Duration::from_millis(parameters.settings.retry_window_millis);
        let config = RouterConfig {
            cluster: CLUSTER,
            grid,
            me,
            threads,
            in_flight_limit,
            slot,
            retry_window,
            send_windows,
        };
        let (shared, outputs) =
            (Arc::new(Shared::new(config, ConnectionLimits::default())), SharedOutputs::default());
        let io_thread = |number| IoThread {
            sessions: Sessions::new(number, Arc::clone(&shared)),
            socket: PlainSocket::new(Rc::clone(&outputs)),
            queues: PlainQueues::new(Rc::clone(&outputs)),
        };
        Self {
            io_threads: (0..threads as u8).map(io_thread).collect(),
            controller: Controller::new(Arc::clone(&shared)),
            takers,
            shared,
            outputs,
            lines: BTreeMap::new(),
            in_flight: 0,
            admitted: BTreeMap::new(),
            senders: BTreeMap::new(),
            tickets: BTreeMap::new(),
            due: Duration::MAX,
        }
    }

    pub fn lines(&self) -> impl Iterator<Item = Line> {
        self.lines.keys().copied()
    }

    pub fn stats(&self) -> RouterStats {
        self.shared.stats()
    }

    /// Returns the gateway of each request.
    pub fn note_sent(&mut self, parcel: Parcel) -> Vec<u32> {
        self.in_flight += u64::from(parcel.cost);
        let tickets = (0..parcel.count).map(|index| parcel.ticket.after(index));
        tickets.map(|ticket| self.admitted.remove(&ticket.0).expect("it was admitted")).collect()
    }

    pub fn note_coming(&mut self, parcel: Parcel, gateways: Vec<u32>) {
        self.senders.extend((parcel.ticket.0..).zip(gateways));
    }

    pub fn take_verdict(&mut self, verdict: Verdict, results: &[u8], cost: u64) {
        self.in_flight -= cost;
        self.io_threads[router::io_thread_of(verdict.ticket)].queues.verdicts.push(verdict, results);
        self.due = Duration::ZERO;
    }

    fn accept(&mut self, now: Moment, line: Line, path: RequestPath) -> Step {
        let permissions = Permissions::new(|_| true);
        let caller = Caller {
            holder: &line.gateway,
            name: SENDER,
            permissions,
            sessions: 1,
            is_within_role_quota: true,
        };
        let admitted = match self.shared.admit_connection(&caller) {
            Ok(admitted) => admitted,
            Err(goodbye) => fail!(Messages, "{line:?} is turned away: {}", goodbye.text),
        };
        let io_thread = admitted.io_thread;
        self.io_threads[io_thread].sessions.add(now, admitted, |index, number| {
            self.lines.insert(line, (io_thread, index));
            let datagrams =
                path.has_datagrams.then(|| Path::new(NoCipher::new(number, line), line.address()));
            Some((PlainStream::new(line, Rc::clone(&self.outputs), path.stream_buffer_bytes), datagrams))
        });
        Ok(())
    }

    fn change_stream(&mut self, line: Line, change: impl FnOnce(&mut PlainStream)) {
        if let Some(&(io_thread, index)) = self.lines.get(&line) {
            change(self.io_threads[io_thread].sessions.mark_ready(index).expect("the line is open"));
        }
    }
}

impl World {
    /// Puts a read to `node` itself, past all gateways.
    pub fn examine(&mut self, node: NodeId) {
        if let Some(pid) = self.pid_of(node) {
            self.deliver(pid, Duration::ZERO, Input::Examination);
        }
    }

    /// Whether some node that runs has yet to answer a request.
    pub fn owes_answers(&self) -> bool {
        let mut routers = self.hosts.iter().flat_map(|host| &host.process).map(|process| &process.router);
        routers.any(|router| router.in_flight > 0 || !router.tickets.is_empty())
    }

    pub(super) fn handle_line_event(&mut self, pid: Pid, line: Line, event: LineEvent) -> Step {
        let (now, path) = (self.hosts[pid.node].clock.monotonic(self.now), self.parameters.request_path);
        let router = &mut self.running(pid).router;
        router.due = Duration::ZERO;
        match event {
            LineEvent::Connected => router.accept(now, line, path)?,
            LineEvent::Bytes(bytes) => router.change_stream(line, |stream| stream.received.extend(bytes)),
            // The kernel steers a datagram by its first byte.
            LineEvent::Datagram(datagram) => {
                router.io_threads[usize::from(datagram[0])].socket.arrived.push_back((line, datagram))
            }
            LineEvent::Drained => {
                router.change_stream(line, |stream| stream.space = path.stream_buffer_bytes)
            }
            LineEvent::HungUp => router.change_stream(line, |stream| stream.has_ended = true),
        }
        Ok(())
    }

    /// Lets the sessions advance if they have cause to, and acts on what they do.
    pub(super) fn advance_sessions(&mut self, pid: Pid) -> Step {
        let (true_now, now) = (self.now, self.hosts[pid.node].clock.monotonic(self.now));
        let router = &mut self.running(pid).router;
        if router.due > true_now {
            return Ok(());
        }
        let advance = |it: &mut IoThread| it.sessions.advance(now, &mut it.queues, &mut it.socket);
        router.due =
            true_now + router.io_threads.iter_mut().map(advance).min().expect("there is an I/O thread");
        let outputs = std::mem::take(&mut router.outputs.borrow_mut().all);
        outputs.into_iter().try_for_each(|output| self.act_for_sessions(pid, output))?;

        let router = &self.running(pid).router;
        let (charged, owed) = (router.stats().in_flight, router.in_flight);
        demand!(
            charged == owed,
            Admission,
            "{:?} counts a cost of {charged} in flight, but owes {owed}",
            pid.node
        );
        Ok(())
    }

    fn act_for_sessions(&mut self, pid: Pid, output: Output) -> Step {
        match output {
            Output::Bytes(line, bytes) => {
                self.fingerprint = self.fingerprint.then(&bytes);
                self.send_to_gateway(line, GatewayEvent::Bytes(line.connection, bytes));
            }
            Output::Full(line) => {
                self.tally.reach(Probe::GatewayStreamFull);
                self.deliver(pid, self.stream_delay(line), Input::FromGateway(line, LineEvent::Drained));
            }
            Output::Closed(line) => {
                self.running(pid).router.lines.remove(&line);
                self.reset_line(line);
            }
            Output::Datagram(to, datagram) => {
                self.fingerprint = self.fingerprint.then(&datagram);
                self.send_datagram_to_gateway(pid.node, to, datagram);
            }
            Output::Admitted(gateway, ticket) => {
                _ = self.running(pid).router.admitted.insert(ticket.0, gateway)
            }
            Output::Parcel(parcel, commands) => self.send_parcel(pid, parcel, commands),
            Output::Refused(gateway, ask, outcome) => {
                if outcome == Outcome::OVERLOADED {
                    self.tally.reach(Probe::RefusedByAdmission);
                }
                self.record_refusal(pid.node, gateway, ask, outcome)?;
            }
        }
        Ok(())
    }

    /// A node is asked about its own shard.
    pub(super) fn take_examination(&mut self, pid: Pid) -> Step {
        let shard = self.node(pid.node).map_or(ShardId(0), protocol::Node::shard);
        let ask = Ask::read(self.workload.unopened_account(shard));
        if self.running(pid).core.shard_map().is_none() {
            return self.record_refusal(pid.node, u32::MAX, ask, Outcome::UNAVAILABLE);
        }
        let number = self.checker.at_nodes.begin(self.now, u32::MAX, ask.clone());
        let (process, ticket) = (self.running(pid), Ticket::FIRST_INTERNAL.after(number as u32));
        process.router.tickets.insert(ticket.0, number);
        ask.wrapped(|request| process.core.handle_request(shard, ticket, request));
        Ok(())
    }

    /// A request can stall for good, so its answer cannot be left to show that.
    pub(super) fn check_unanswered(&self) -> Step {
        for process in self.hosts.iter().flat_map(|host| &host.process) {
            for &number in process.router.tickets.values() {
                self.checker.demand_unhindered(
                    self.now,
                    process.pid.node,
                    &self.checker.at_nodes.attempts()[number],
                )?;
            }
        }
        Ok(())
    }

    pub(super) fn hand_to_core(&mut self, pid: Pid, parcel: Parcel, commands: &[u8]) {
        for (Parcel { ticket, .. }, request, _) in parcel.unpack(commands) {
            let gateway = self.running(pid).router.senders.remove(&ticket.0).expect("it was admitted");
            let number = self.checker.at_nodes.begin(self.now, gateway, request.into());
            self.running(pid).router.tickets.insert(ticket.0, number);
        }
        self.running(pid).core.handle_parcel(parcel, commands);
    }

    fn record_refusal(&mut self, node: NodeId, gateway: u32, ask: Ask, outcome: Outcome) -> Step {
        let number = self.checker.at_nodes.begin(self.now, gateway, ask);
        self.checker.at_nodes.end(self.now, number, Some(node), Answer::undecided(outcome))?;
        self.note_answer(node, number)
    }

    pub(super) fn give_answers(&mut self, pid: Pid) -> Step {
        let (node, monotonic) = (pid.node, self.hosts[pid.node].clock.monotonic(self.now));
        let in_use = self.version_told_to(node);
        let (mut verdicts, mut numbers) = (Vec::new(), Vec::new());
        self.running(pid).core.poll_verdicts(|verdict, results| verdicts.push((verdict, results.to_vec())));
        for (verdict, results) in verdicts {
            let mut cost = 0;
            for (index, answer) in (0..).zip(verdict.answers(&results)) {
                let Some(number) = self.running(pid).router.tickets.remove(&verdict.ticket.after(index).0)
                else {
                    fail!(AnsweredOnce, "{node:?} does not owe {answer:?}");
                };
                let attempt = self.checker.at_nodes.end(self.now, number, Some(node), answer)?;
                cost += attempt.ask.wrapped(|request| request.cost()) as u64;
                numbers.push(number);
            }
            if verdict.ticket.0 < Ticket::FIRST_INTERNAL.0 {
                self.send_verdict(pid, verdict, &results, cost);
            }
        }
        let process = self.running(pid);
        let router = &mut process.router;
        let serving = process.core.shard_map().filter(|_| process.core.is_serving());
        process.core.inform(&mut router.controller, in_use);
        if router.controller.advance(monotonic, serving) || !numbers.is_empty() {
            router.due = Duration::ZERO;
        }
        numbers.into_iter().try_for_each(|number| self.note_answer(node, number))?;
        self.advance_sessions(pid)
    }

    fn note_answer(&mut self, node: NodeId, number: usize) -> Step {
        let attempt = &self.checker.at_nodes.attempts()[number];
        self.say_of(Trace::Answers, node, format_args!("{attempt}"));
        if let Some(probe) = Probe::of_outcome(attempt.outcome) {
            self.tally.reach(probe);
        }
        if attempt.is_decided() && !self.checker.has_given_up_answers(attempt.shard) {
            self.checker.copies[attempt.shard.index()].note_answer(attempt.sent, attempt.position.slot)?;
            if !self.arbiter.roles[attempt.shard.index()].witnesses.is_empty() {
                self.tally.reach(Probe::AnsweredWithWitness);
            }
        }
        self.checker.demand_unhindered(self.now, node, attempt)?;
        Checker::note_outcome(self.checker.expect, attempt)
    }
}
