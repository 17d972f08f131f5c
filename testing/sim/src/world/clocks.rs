//! Showing the checker which wall clocks each process has heard, and which slots it then took up (Rules 5 and 14).

use std::time::Duration;

use protocol::Now;
use protocol::datagram::{FrameHeader, Header};
use types::{ArbiterReply, Incarnation, MemberId, NodeId, Slot, UnixTime};

use super::World;
use super::host::{Host, Pid, Process};
use crate::checker::Source;
use crate::clock::lead;
use crate::failure::{Step, demand};
use crate::probe::Probe;

/// No run's outage is this long, so only the wall clocks can carry ledger time so far ahead.
const JUMP_NANOS: i64 = 60_000_000_000;

impl World {
    pub(super) fn note_own_clock(&mut self, pid: Pid, wall: UnixTime) {
        let (now, source) = (self.now, self.source(pid.node, Incarnation::default()));
        let Process { core, parts, .. } = self.running(pid);
        for node in core.members() {
            parts.entry(node.member()).or_default().heard.note(now, source, 0, wall);
        }
    }

    pub(super) fn note_clock_in(&mut self, pid: Pid, from: NodeId, datagram: &[u8]) {
        if let Ok((Header::Frame(header), _)) = Header::decode(datagram)
            && let FrameHeader { shard, to, incarnation, number, heartbeat: Some(heartbeat), .. } = header
            // A recruit drops the frames of a child that it does not know to be born.
            && self.node(pid.node).is_none_or(|it| it.member() != MemberId { shard, replica: to } || it.speaks_as() == it.member())
        {
            let (now, source) = (self.now, self.source(from, incarnation));
            let heard = &mut self.running(pid).addressed_part(MemberId { shard, replica: to }).heard;
            heard.note(now, source, number, heartbeat.clocks.wall);
        }
    }

    /// The checker goes by the wall clocks in datagrams, so each must be its sender's true reading.
    pub(super) fn demand_true_clock(pid: Pid, clocks: Now, datagram: &[u8]) -> Step {
        if let Ok((Header::Frame(FrameHeader { heartbeat: Some(heartbeat), .. }), _)) =
            Header::decode(datagram)
        {
            let (said, read) = (heartbeat.clocks.wall, clocks.wall);
            demand!(said == read, LedgerTime, "{:?} said {said:?} for a wall clock of {read:?}", pid.node);
        }
        Ok(())
    }

    pub(super) fn note_arbiters_clock(&mut self, pid: Pid, member: MemberId, reply: &ArbiterReply) {
        let now = self.now;
        for clock in reply.clocks() {
            self.running(pid).part(member).heard.note(now, (clock.machine, None), 0, clock.time);
        }
    }

    fn source(&self, process: NodeId, incarnation: Incarnation) -> Source {
        (self.parameters.spares.machine_of(process).0.into(), Some((process, incarnation)))
    }

    /// Checks the slots that the process has closed in this iteration.
    pub(super) fn check_slots(&mut self, pid: Pid) -> Step {
        let Process { core, parts, .. } = self.hosts[pid.node].process.as_mut().expect("it is its turn");
        for core in core.members() {
            let (part, node) = (parts.entry(core.member()).or_default(), pid.node);
            self.checker.time.note_heard(&part.heard);
            let Some(configuration) = core.configuration() else { continue };
            let schedule = configuration.schedule();
            let (shard, closed) = (core.shard(), core.last_closed_slot());
            if let Some(slot) = closed.filter(|_| closed != part.closed) {
                let time = core.wall_time().unwrap_or(UnixTime(u64::MAX));
                part.heard.demand_allowed(|| format!("{node:?} closed slot {slot}"), time)?;
                let first = part.closed.map_or(configuration.first_slot, Slot::next).min(slot);
                self.checker.time.note_closed(
                    self.now,
                    shard,
                    schedule.time_of(first)..=schedule.time_of(slot),
                );
                if lead(time, self.now) > JUMP_NANOS {
                    self.tally.reach(Probe::LedgerTimeJumped);
                }
            }
            if let Some(calendar) = core.ledger().and_then(|it| it.calendar()).filter(|_| !core.is_mute()) {
                self.checker.time.note_calendar(self.now, node, shard, calendar)?;
            }
            part.closed = closed;
        }
        Ok(())
    }

    /// Shows the checker what every machine's wall clock shows now.
    pub(super) fn note_wall_clocks(&mut self) {
        let of_host =
            |it| (self.parameters.spares.machine_of(it).0.into(), self.hosts[it].clock.wall(self.now));
        let of_voters = self.parameters.voter_ids().map(|it| self.voters_clocks(it));
        let walls: Vec<_> = self.machines().iter().map(of_host).chain(of_voters).collect();
        self.checker.time.note_walls(self.now, walls.into_iter());
    }

    /// Tells the checker if a fault is in force that can part the shards' clocks (Rule 14). A wrong wall clock is none.
    pub(super) fn note_faults_that_part_clocks(&mut self) {
        self.note_wall_clocks();
        let is_stopped = |host: &Host| match &host.process {
            Some(process) => process.busy_until > self.now + self.parameters.machines.iteration,
            None => host.lives > 0,
        };
        let mut hosts = self.machines().iter().map(|node| &self.hosts[node]);
        if hosts.any(|host| host.has_bad_clock() || host.has_bad_network() || is_stopped(host)) {
            self.checker.slot_clocks.note_fault(self.now, Duration::ZERO);
        }
    }

    /// Shows the checker the slot clock of a member that may close slots by it (Rule 14).
    pub(super) fn note_slot_clock(&mut self, pid: Pid, clocks: Now) -> Step {
        let Some(core) = self.node(pid.node).filter(|core| core.is_member() && !core.is_resetting_clock())
        else {
            self.checker.slot_clocks.forget(pid.node);
            return Ok(());
        };
        let (shard, reading) = (core.shard(), core.schedule_time(clocks));
        self.checker.slot_clocks.note(self.now, pid.node, shard, reading)
    }
}
