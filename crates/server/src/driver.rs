//! The core thread: it owns the protocol, feeds it, and carries out what it asks.
//!
//! An iteration takes in everything that is waiting, lets the protocol advance, sends out what that produced, and
//! sleeps until the next deadline, datagram or ring of the wakeup. Nothing else here may block: a core
//! thread that waits for a disk, a name server or a log misses its slots, and its peers take it for dead.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use net::Wakeup;
use protocol::{Action, Node, Now};
use router::{Aftermath, Driver as _, Process};
use storage::{Done, StoreError};
use types::fault_injection::{Faults, NetworkLayer};
use types::{
    Answer, ArbiterReply, Grid, MemberId, Moment, NodeId, NodeSet, Outcome, RequestId, ShardId, Ticket,
};

use crate::admin::{ProcessReport, Timings};
use crate::clock::Clock;
use crate::datagrams::Datagrams;
use crate::feed::Barriers;
use crate::gateways::RouterHandle;
use crate::inbox::{self, Input, Order};
use crate::keys::{Keys, Need};
use crate::ledger_thread::LedgerThread;
use crate::members::{Life, Members};
use crate::monitor::{ReportPublisher, Stopwatch};
use crate::open_calls::OpenCalls;
use crate::{NodeError, events};

/// A flood of datagrams may not keep an iteration from ending. This many batches hold what 63 processes send in a
/// pause of twice the usual `crash_after`.
const MAX_BATCHES_PER_ITERATION: usize = 256;
/// However much the protocol has to do, it stops after this long, so that frames, syncs and answers are passed on. It must be
/// well within the leads of [`protocol::Timing`]: a tick that is later than those costs its requests a whole slot.
const LONGEST_WORK: Duration = Duration::from_micros(125);
/// While no tick is near, it may go on so many times as long. The rest of an iteration begins with a cold cache, and would
/// otherwise take much of the thread in a burst.
const STRETCH_BETWEEN_TICKS: u32 = 4;
/// A spare that has nothing to do still looks this often for a signal, and posts its report.
const LONGEST_REST: Duration = Duration::from_millis(50);
/// Fewer than the shortest time after which a job counts as stuck.
const SLOTS_BETWEEN_LOOKS_AT_DISKS: u32 = 8;

/// The core thread's ends of the socket and of the other threads.
pub(crate) struct DriverIo {
    pub(crate) inputs: Receiver<Input>,
    pub(crate) wakeup: Arc<Wakeup>,
    pub(crate) datagrams: Datagrams,
    pub(crate) keys: Keys,
    pub(crate) router: RouterHandle,
    /// A router on its own has none.
    pub(crate) members: Option<Members>,
    pub(crate) report_reader: ReportPublisher,
}

pub(crate) struct Driver {
    process: Process,
    outside: DriverIo,
    clock: Clock,
    network: NetworkLayer,
    faults: Faults,
    slot: Duration,
    open_calls: OpenCalls,
    barriers: Barriers,
    /// It starts with the first loan.
    ledger_thread: Option<LedgerThread>,
    /// Calls of this iteration that never left. The protocol learns of them in the next.
    failed_calls: Vec<Input>,
    /// The clocks at which this iteration took its last input.
    now: Now,
    next_look_at_disks: Moment,
    me: NodeId,
    /// The nodes of the process that it has been told to keep away after the drain.
    staying_away: NodeSet,
    timings: Timings,
    stopwatch: Stopwatch,
}

impl Driver {
    pub(crate) fn new(
        me: NodeId,
        start: impl FnOnce(Now) -> Process,
        slot: Duration,
        fault_seed: u64,
        outside: DriverIo,
    ) -> Self {
types::x::watch();        let mut clock = Clock::new(fault_seed);
        let now = clock.now();
        Self {
            slot,
            process: start(now),
            outside,
            clock,
            network: NetworkLayer::new(!fault_seed),
            faults: Faults::default(),
            open_calls: OpenCalls::default(),
            barriers: Barriers::default(),
            ledger_thread: None,
            failed_calls: Vec::new(),
            now,
            next_look_at_disks: Moment(0),
            me,
            staying_away: NodeSet::EMPTY,
            timings: Timings::default(),
            stopwatch: Stopwatch::default(),
        }
    }

    /// Delays its datagrams to other sites, if those are played on one machine.
    pub(crate) fn set_distances(&mut self, cluster: &config::Cluster) {
        let far = cluster.grid.processes().filter(|it| !cluster.added_round_trip_to_process(it).is_zero());
        self.network.set_distance(far, cluster.site_round_trip);
    }

    pub(crate) fn set_faults(&mut self, faults: Faults) {
        self.clock.set_faults(faults.clock);
        self.network.set(faults.network, self.clock.monotonic());
        self.faults = faults;
        // A jump happens once, and must not be repeated when these faults are read, amended and set again.
        self.faults.clock.monotonic_jump_millis = 0;
    }

    /// Runs until every node of the process has drained, or this one must stop. Returns those that are not to start again.
    ///
    /// The `routers` may still have the keys of its former self. It calls them, so that they need not wait for a silence to
    /// find that out. The first iteration comes before, as the keys that it asks for are more urgent.
    pub(crate) fn run(
        mut self,
        routers: NodeSet,
        is_terminated: impl Fn() -> bool,
    ) -> Result<NodeSet, NodeError> {
        let mut datagram = Vec::new();
        self.iteration(&mut datagram)?;
        routers.iter().for_each(|router| self.outside.keys.request(router, Need::Restart));
        while !self.process.has_drained() {
            if is_terminated() {
                self.staying_away = self.staying_away.with(self.me);
                self.process.drain(self.clock.now());
            }
            let started = self.clock.monotonic();
            let deadline = self.iteration(&mut datagram)?;
            self.sleep(started, deadline);
        }
        Ok(self.staying_away)
    }

    /// Returns when the next iteration is due.
    fn iteration(&mut self, datagram: &mut Vec<u8>) -> Result<Moment, NodeError> {
        let (deadline, now) = (self.iterate(datagram)?, self.now);
        if self.outside.report_reader.is_due(now.monotonic, self.process.is_serving()) {
            self.outside.report_reader.post(self.report(now));
        }
        // The router counts on an iteration in every slot, whatever the protocol is doing. A spare's has no gateways.
        let is_spare = self.process.replica().is_none() && self.process.members().next().is_some();
        let longest = if is_spare && !self.process.is_serving() && self.process.forwarder().is_idle() {
            LONGEST_REST
        } else {
            self.slot
        };
        let deadline = deadline.min(now.monotonic + longest);
        Ok(self.network.next_deadline().map_or(deadline, |due| due.min(deadline)))
    }

    /// A ledger that is behind stands idle until this is called, so that is done both before and after the other inputs.
    fn take_back_ledger(&mut self, now: Now) -> Result<(), NodeError> {
        while let Some((life, applied, took)) = self.ledger_thread.as_ref().and_then(LedgerThread::take_back)
        {
            self.timings.apply.record(took); net::trace::add(15, took.as_micros() as u64);
            if self.members().is_present(life) {
                self.process.handle(now, router::Input::Applied(life.member, applied));
                if let Some(loan) = self.process.member_mut(life.member).and_then(Node::poll_loan) {
                    self.perform(life.member, loan)?;
                }
            }
        }
        Ok(())
    }

    fn sleep(&mut self, iteration_started: Moment, deadline: Moment) {
        let now = self.clock.monotonic();
        net::trace::add(9, (now - iteration_started).as_micros() as u64);
            for (column, value) in self.process.members().take(1).flat_map(Node::probe).enumerate() { net::trace::max(column, value) }
for i in [12usize, 13, 14, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31] { net::trace::add(i, types::x::T[i].swap(0, std::sync::atomic::Ordering::Relaxed)); }
for i in 0..3 { net::trace::add(18 + i, storage::XT[i].swap(0, std::sync::atomic::Ordering::Relaxed)); } net::trace::max(21, (now - iteration_started).as_micros() as u64);
self.timings.iteration.record(now - iteration_started);
        let awaits_ledger = self.process.replica().is_some_and(Node::awaits_ledger);
        if now < deadline && self.ledger_thread.as_ref().is_none_or(|it| it.allows_sleep(awaits_ledger)) {
            let socket = (!self.network.is_paused(now)).then(|| self.outside.datagrams.as_fd());
            self.outside.wakeup.wait(socket, deadline - now);
            let woken = self.clock.monotonic();
            if woken >= deadline {
                self.timings.lateness.record(woken - deadline);
            }
        }
    }

    /// Reads every datagram that is waiting, and returns an instant up to which all have been read.
    ///
    /// The clock is read *before* the socket is found empty. Were it read after, a pause of this process
    /// between the two would look to the protocol like a silence of all its peers.
    fn hear_peers(&mut self) -> Now {
        let mut now = self.clock.now();
        for _ in 0..MAX_BATCHES_PER_ITERATION {
            if self.network.is_paused(now.monotonic) || !self.outside.datagrams.receive() {
                break;
            }
            now = self.clock.now();
            self.outside.datagrams.deliver(|from, datagram| {
                let is_heard = self.network.can_hear(now.monotonic, from);
                if is_heard { self.process.handle_datagram(now, from, datagram) } else { Ok(()) }
            });
        }
        now
    }

    fn handle(&mut self, input: Input) -> Result<(), NodeError> {
        let now = self.clock.now();
        match input {
            // Rule 11: a disk that has failed a sync is not to be trusted with any folder.
            Input::MemberFailed(_, error @ NodeError::Store(StoreError::SyncFailed { .. })) => {
                return Err(error);
            }
            Input::Disk(life, ..)
            | Input::MemberFailed(life, _)
            | Input::Arbiter(life, _)
            | Input::ReplyProgress(life, _)
            | Input::Reply { life, .. }
                if !self.members().is_present(life) => {}
            Input::Disk(life, done, took) => {
if let Done::LogRead{..} = done { types::x::add(22, took.as_micros() as u64) } if let Done::PartRead{..} = done { types::x::add(23, took.as_micros() as u64) }
                if let Done::Synced(_) = done {
                    types::x::add(12, took.as_micros() as u64); types::x::add(13, 1000); self.timings.sync.record(took); net::trace::max(16, took.as_micros() as u64 / 100);
                }
                self.process.handle(now, router::Input::Disk(life.member, done));
            }
            Input::Failed(error) => return Err(error),
            Input::MemberFailed(life, error) => self.fail_member(life.member, error)?,
            Input::Arbiter(life, reply) => {
                if let ArbiterReply::Current { configuration, .. } = &reply {
                    let grid = self.process.grid();
                    self.members().dial_ahead(configuration, grid);
                }
                let arrives = self.network.reaches_arbiter(now.monotonic);
                let reply = if arrives { reply } else { ArbiterReply::Unreachable };
                self.process.handle(now, router::Input::Arbiter(life.member, reply));
            }
            Input::Call(from, request, responder) => {
                let to = MemberId { shard: request.shard, replica: request.to };
                if self.has_stream_to(from)
                    && let Some(call) = self.open_calls.open_for_peer(to, responder)
                {
                    self.process.handle(now, router::Input::Call(from, call, request));
                }
            }
            Input::BackupRead(shard, request, responder) => {
                if let Some(to) = self.process.replica_of(shard)
                    && let Some(call) = self.open_calls.open_for_backup(to, responder)
                {
                    self.process.handle(now, router::Input::BackupRead(to, call, request));
                }
            }
            Input::ReplyProgress(life, call) => {
                self.process.handle(now, router::Input::ReplyProgress(life.member, call))
            }
            Input::Reply { life, source, call, reply } => {
                let reply = reply.filter(|_| self.has_stream_to(source));
                self.process.handle(now, router::Input::Reply(life.member, call, reply));
            }
            Input::Grid(grid) => self.set_grid(now, grid),
            Input::MinCopies(copies) => self.process.handle(now, router::Input::MinCopies(copies)),
            Input::Route(peer, route) => {
                self.outside.datagrams.set_address(peer, route.address);
                self.process.handle(now, router::Input::DatagramBytes(peer, route.datagram_bytes));
            }
            Input::Decryptor(peer, decryptor, responder) => {
                self.outside.datagrams.add_decryptor(peer, *decryptor);
                responder.respond(());
            }
            Input::Encryptor(peer, encryptor) => self.outside.datagrams.set_encryptor(peer, *encryptor),
            Input::Frontier(shard, call, responder) => {
                let store =
                    self.process.replica_of(shard).and_then(|member| self.members().store(member).cloned());
                responder
                    .respond(store.and_then(|store| Some((store, self.process.handle_reader(shard, call)?))));
            }
            Input::Barrier(shard, responder) if self.replica_of(shard).is_none() => responder.respond(None),
            Input::Barrier(_, responder) => {
                if let Some(ticket) =
                    self.barriers.open(responder).filter(|&it| !self.process.handle_barrier(it))
                {
                    self.barriers.answer(ticket, &Answer::undecided(Outcome::UNAVAILABLE));
                }
            }
            Input::Lineage(shard, responder) => {
                responder.respond(self.replica_of(shard).and_then(Node::lineage).map(Box::new))
            }
            Input::Ended(shard, responder) => responder.respond(self.replica_of(shard).and_then(Node::ended)),
            Input::Order(order) => self.obey(now, order),
        }
        Ok(())
    }

    fn obey(&mut self, now: Now, order: Order) {
        match order {
            Order::Report(responder) => responder.respond(self.report(now)),
            Order::ReplicaShard(responder) => responder.respond(self.process.replica().map(Node::shard)),
            Order::RaiseBudgets(budgets, responder) => {
                let Some(shard) = self.process.replica().map(Node::shard) else {
                    return responder.respond(None);
                };
                if let Some(ticket) = self.barriers.open(responder) {
                    let id = RequestId::new(now.wall.millis(), 0);
                    self.process.handle_request(shard, ticket, budgets.request(id, &mut [0; 8]));
                }
            }
            Order::Configuration(responder) => {
                responder.respond(self.process.replica().and_then(Node::configuration).cloned())
            }
            Order::Testify(shard, responder) => responder.respond(self.process.testify(shard)),
            Order::SetFaults(faults, responder) => {
                self.set_faults(*faults);
                responder.respond(());
            }
            Order::NeedToStay(responder) => responder.respond(self.process.need_to_stay()),
            Order::Drain(nodes, responder) => {
                let outcome = self.process.ask_to_drain(now).map(|()| self.staying_away = *nodes);
                responder.respond(outcome.err());
            }
            Order::FindSuccessor(responder) => {
                self.process.find_successor();
                responder.respond(());
            }
            Order::Split(epoch, child, spares, responder) => {
                responder.respond(self.process.split(epoch, child, *spares))
            }
            Order::AcceptTime(responder) => {
                self.process.accept_time();
                responder.respond(());
            }
            Order::CancelSplit(responder) => {
                self.process.cancel_split();
                responder.respond(());
            }
            Order::GiveUp(lost, epoch, responder) => responder.respond(self.process.give_up(lost, epoch)),
            Order::AcceptLoss(consent, responder) => {
                self.process.accept_loss(consent);
                responder.respond(());
            }
        }
    }

    /// A process drains when the replica set in which it has a place is removed. If it is still in the file, it is a spare.
    fn set_grid(&mut self, now: Now, grid: Grid) {
        let was_draining = self.process.members().any(Node::is_draining);
        self.process.handle(now, router::Input::Grid(grid));
        if !was_draining && self.process.members().any(Node::is_draining) && !self.process.is_in_grid() {
            self.staying_away = self.staying_away.with(self.me);
        }
    }

    /// Gives the error back if the process must end.
    fn fail_member(&mut self, member: MemberId, error: NodeError) -> Result<(), NodeError> {
        let is_disk_full = matches!(error, NodeError::Store(StoreError::Full { .. }));
        let aftermath = self.process.fail_member(member, is_disk_full);
        match aftermath {
            Aftermath::ProcessEnds => return Err(error),
            Aftermath::Restarts => {}
            Aftermath::Withdraws => self.members().disk(member).discard_copy(),
        }
        events::log_failure(member, aftermath, &error);
        self.members().close(member);
        self.open_calls.hang_up(member);
        Ok(())
    }

    /// Tells each member whose disk is at work on a long job that it is not hung.
    fn watch_disks(&mut self, now: Now) {
        if now.monotonic < self.next_look_at_disks {
            return;
        }
        self.next_look_at_disks = now.monotonic + self.slot * SLOTS_BETWEEN_LOOKS_AT_DISKS;
        let Some(members) = &self.outside.members else { return };
        let waiting = self.process.members().filter(|node| node.waits_for_disk()).map(Node::member);
        for member in waiting.filter(|&member| members.disk_has_moved(member)).collect::<Vec<_>>() {
            self.process.handle(now, router::Input::DiskProgress(member));
        }
    }

    fn replica_of(&self, shard: ShardId) -> Option<&Node> {
        self.process.replica().filter(|replica| replica.shard() == shard)
    }

    fn members(&mut self) -> &mut Members {
        self.outside.members.as_mut().expect("only a member has a disk and makes calls")
    }

    fn life(&mut self, member: MemberId) -> Life {
        self.members().life(member)
    }

    /// TCP needs both directions, so a one-way cut breaks it.
    fn has_stream_to(&self, peer: NodeId) -> bool {
        let now = self.clock.monotonic();
        self.network.can_send(now, peer) && self.network.can_hear(now, peer)
    }

    fn report(&self, now: Now) -> ProcessReport {
        let witnesses = self.process.members().filter(|node| node.member().replica.is_witness());
        let outcomes = self.outside.router.outcomes();
        ProcessReport {
            version: types::Versions::release().to_owned(),
            pid: std::process::id(),
            uptime: now.monotonic - Moment(0),
            is_serving: self.process.is_serving(),
            is_draining_router: self.process.is_draining_router(),
            status: self.process.replica().map(|replica| replica.status(now)),
            witnesses: witnesses.map(|witness| witness.status(now)).collect(),
            has_room: self.process.has_room(),
            forwarder: self.process.forwarder().status().with_outcomes(&outcomes),
            replayed_commands: self.outside.members.as_ref().map_or(0, Members::replayed_commands),
            outcomes,
            router: self.outside.router.stats(),
            datagrams: self.outside.datagrams.stats(),
            timings: Timings {
                answer: self.outside.router.latencies(),
                stages: self.stopwatch.stages(self.outside.router.stages()),
                ..self.timings.clone()
            },
            faults: self.faults.clone(),
            lacks_revocation_list: false,
            neighbours: NodeSet::EMPTY,
            leaves_with_neighbours: self.process.leaves_with_neighbours(),
            earlier_corruption: self.process.earlier_corruption(),
            lost_verdicts: self.process.lost_verdicts(),
            backup: crate::backups::latest(),
        }
    }
}

impl router::Driver for Driver {
    type Stop = NodeError;

    fn process(&mut self) -> &mut Process {
        &mut self.process
    }

    fn take_inputs(&mut self) -> Result<Now, NodeError> {
        self.outside.wakeup.forget_rings();
        let began = self.clock.now();
        self.take_back_ledger(began)?;
        while let Some(failure) = self.failed_calls.pop() {
            self.handle(failure)?;
        }
        for _ in 0..inbox::CAPACITY {
            let Ok(input) = self.outside.inputs.try_recv() else { break };
            self.handle(input)?;
        }
        self.outside.router.take_parcels(|parcel, commands| {
            self.stopwatch.note_parcel(parcel.ticket, || self.clock.monotonic());
            self.process.handle_parcel(parcel, commands);
        });
        let now = self.hear_peers();
        self.take_back_ledger(now)?;
        self.watch_disks(now);
        self.now = now;
        Ok(now)
    }

    fn time_for_work(&mut self, Now { monotonic: now, .. }: Now) -> impl FnMut() -> bool + use<> {
        let usual = LONGEST_WORK.min(self.slot / 8);
        let tick = self.process.members().map(Node::next_tick).fold(self.process.next_intake(), Moment::min);
        let until = Instant::now() + (tick.max(now) - now).clamp(usual, usual * STRETCH_BETWEEN_TICKS);
        move || Instant::now() < until
    }

    fn perform(&mut self, member: MemberId, action: Action) -> Result<(), NodeError> {
        match action {
            Action::Disk(job) => self.members().disk(member).run(job),
            Action::Apply(loan) => {
                let (life, start) = (self.life(member), || LedgerThread::start(self.outside.wakeup.clone()));
                let thread = self.ledger_thread.take().map_or_else(start, Ok)?;
                self.ledger_thread.insert(thread).lend(life, loan);
            }
            Action::Discard(ledger) => self.members().disk(member).discard(ledger),
            Action::Arbiter(request) => {
                let (life, is_cut) =
                    (self.life(member), !self.network.reaches_arbiter(self.clock.monotonic()));
                if is_cut || !self.members().ask_arbiter(life, request) {
                    self.failed_calls.push(Input::Arbiter(life, ArbiterReply::Unreachable));
                }
            }
            Action::Call { call, to, request } => {
                let life = self.life(member);
                if !(self.has_stream_to(to) && self.members().call(life, call, to, request)) {
                    self.failed_calls.push(Input::Reply { life, source: to, call, reply: None });
                }
            }
            Action::Reply { call, reply } => self.open_calls.reply(call, reply),
            Action::Tell(event) => events::log(member, &event),
            Action::Close => self.members().close(member),
            Action::Stop(fatal) if member.replica.is_witness() => self.fail_member(member, fatal.into())?,
            Action::Stop(fatal) => return Err(fatal.into()),
        }
        Ok(())
    }

    fn begin_sending(&mut self) -> Result<Now, NodeError> {
        let now = self.clock.now();
        while let Some((to, datagram)) = self.network.poll_delayed(now.monotonic) {
            self.outside.datagrams.send(to, &datagram);
        }
        Ok(now)
    }

    fn send(&mut self, now: Now, to: NodeId, datagram: &[u8]) -> Result<(), NodeError> {
        if self.network.send(now.monotonic, to, datagram) {
            self.outside.datagrams.send(to, datagram);
        }
        Ok(())
    }

    fn answer(&mut self) -> Result<(), NodeError> {
        self.outside.datagrams.flush(|peer, need| self.outside.keys.request(peer, need));
        self.process.poll_verdicts(|verdict, results| match verdict.ticket.0 < Ticket::FIRST_INTERNAL.0 {
            true => {
                self.stopwatch.note_verdict(verdict, results);
                self.outside.router.answer(verdict, results)
            }
            false => {
                verdict.answers(results).for_each(|answer| self.barriers.answer(verdict.ticket, &answer))
            }
        });
        let (intake, later) = (self.process.next_intake(), self.clock.monotonic());
        self.stopwatch.watch(self.process.replica(), self.now, later);
        if intake > later {
            self.outside.router.expect_requests_in(intake - later);
        }
        if self.process.replica().is_some_and(Node::is_losing_member) {
            self.outside.router.expect_surge();
        }
        self.process.inform(self.outside.router.controller(), net::versions::in_use());
        self.outside.router.flush(self.process.shard_map().filter(|_| self.process.is_serving()));
        Ok(())
    }
}
