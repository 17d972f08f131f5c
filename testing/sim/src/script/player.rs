//! Carries out a script's commands on the world.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use protocol::{Event, Stage, State};
use register::VoterId;
use storage::FileKind;
use types::{MemberId, NodeId, NodeSet, Outcome, ShardId, Slot};

use super::language::{
    Command, Condition, DiskEvent, Forbidden, Line, NetworkEvent, ProcessEvent, Switch, VoterEvent,
};
use super::transcript::{names, summarize};
use crate::Trace;
use crate::checker::{Attempt, Expect};
use crate::failure::{Step, demand, fail};
use crate::random_scenarios::recover;
use crate::world::{Bottleneck, Death, LinkFaults, Observation, Party, Purpose, Roles, Snapshot, World};

/// Shorter than a reply's way from the arbiter, so that a script can strike between a swap and its reply.
const POLL: Duration = Duration::from_micros(50);
const SLOW_POLL: Duration = Duration::from_millis(2);
/// For the waits that are part of other commands.
const TIMEOUT: Duration = Duration::from_secs(10);

/// A `forbid` in force.
struct Ban {
    what: Forbidden,
    /// How many of the world's observations and of the nodes' attempts came before it.
    observations: usize,
    attempts: usize,
    sessions_lost: u64,
    /// The first of the gateways' attempts since then that may yet break it.
    first_open: Cell<usize>,
}

pub struct Player<'a> {
    world: &'a mut World,
    bans: Vec<Ban>,
    saved_disks: BTreeMap<NodeId, Snapshot>,
    /// The witnesses' bases when the present command began.
    bases: BTreeMap<MemberId, Slot>,
    is_transcribing: bool,
}

impl<'a> Player<'a> {
    pub fn new(world: &'a mut World) -> Self {
        world.keep_crashed_nodes_down();
        (world.is_scripted, world.operator_due) = (true, None);
        Self {
            world,
            bans: Vec::new(),
            saved_disks: BTreeMap::new(),
            bases: BTreeMap::new(),
            is_transcribing: true,
        }
    }

    /// Plays one line, and returns its transcript.
    pub fn play(&mut self, line: &str, command: &Command) -> Step<Vec<String>> {
        self.world.say(Trace::Events, format_args!("== SCRIPT: {line}"));
        let before = self.world.observations.len();
        self.bases = self.world.bases();
        self.perform(command)?;
        self.enforce_bans()?;
        let observed = &self.world.observations[before..];
        Ok(if self.is_transcribing { summarize(self.world.grid(), observed) } else { Vec::new() })
    }

    fn perform(&mut self, command: &Command) -> Step {
        match command {
            Command::Process(event) => self.act_on_processes(event)?,
            Command::Network(event) => self.act_on_network(event),
            Command::Disk(event) => self.act_on_disks(event),
            Command::Voter(event) => self.act_on_voters(event),
            Command::Boot => self.boot()?,
            Command::Traffic { switch: Switch::On } => self.world.set_traffic(true),
            Command::Traffic { switch: Switch::Off } => {
                self.world.set_traffic(false);
                self.wait_for(&Condition::Answers, TIMEOUT)?;
            }
            Command::Send { count } => (0..*count).for_each(|_| self.pay(ShardId(0), Purpose::Traffic)),
            Command::SetReplicas { count, nodes } => {
                self.nodes(nodes).iter().for_each(|process| self.world.set_replicas(process, *count))
            }
            Command::SetSpares { count, nodes } => {
                self.nodes(nodes).iter().for_each(|process| self.world.set_spares(process, *count))
            }
            Command::SetMinCopies { count, nodes } => {
                self.nodes(nodes).iter().for_each(|process| self.world.set_min_copies(process, *count))
            }
            Command::Split { child } => self.split(ShardId(*child))?,
            Command::OfferSplit { child } => self.world.order_split(ShardId(*child)),
            Command::CancelSplit { child } => self.world.cancel_split(ShardId(*child)),
            Command::GiveUp { node } => self.named(node).iter().for_each(|node| self.world.give_up(node)),
            Command::SetWitnessBytes { size } => self.world.parameters.tuning.witness_bytes = size.0,
            Command::SetLogBytes { size } => self.world.parameters.tuning.log_bytes = size.0,
            Command::SetCheckpointRoom { size } => self.world.parameters.tuning.checkpoint_room = size.0,
            Command::Run { span } => self.run(**span)?,
            Command::RunQuietly { span, most_per_s } => self.run_quietly(**span, *most_per_s)?,
            Command::DemandDecisions { span, least_per_s } => self.demand_decisions(**span, *least_per_s)?,
            Command::Await { condition, within } => self.wait_for(condition, **within)?,

            Command::Forbid { what } => self.forbid(what),
            Command::OfferLoss { without } => {
                _ = self.world.accept_loss_without(ShardId(0), self.nodes(without))
            }
            Command::AcceptLoss => {
                demand!(self.world.accept_loss(ShardId(0)), Progress, "the operator may not accept the loss")
            }
            Command::GiveUpAnswers => {
                self.world.checker.check_histories()?;
                self.world.checker.expect = Expect::LostAnswersIn(ShardId(0));
                self.perform(&Command::AcceptLoss)?;
            }
            Command::ExpectDivergence => self.world.checker.expect = Expect::Divergence,
            Command::GiveUpLostFolders => self.world.operator_due = Some(self.world.now()),
            Command::AcceptTime => self.world.confirm_time(),
            Command::Install { nodes } => self.world.install_release(self.nodes(nodes)),
            Command::Finalize => {
                demand!(self.world.finalize(), Progress, "the upgrade may not be finalized")
            }
            Command::Ambush { cue, fault } => self.world.lie_in_wait(*cue, *fault),
            Command::BeginBackup => self.world.begin_backup(),
            Command::Allow => self.allow(),
            Command::Repeat { times, commands } => self.repeat(*times, commands)?,
            Command::Transcript { switch } => self.is_transcribing = *switch == Switch::On,
            Command::Heal => {
                self.world.heal();
                self.world.keep_crashed_nodes_down();
            }
            Command::Recover => {
                // It cuts the power in some runs, so its transcript would depend on the seed.
                self.is_transcribing = false;
                self.allow();
                recover(self.world)?;
            }
        }
        Ok(())
    }

    fn forbid(&mut self, what: &Forbidden) {
        let world = &mut *self.world;
        if let Forbidden::Skew = what {
            world.checker.slot_clocks.demand_agreement(true);
        }
        self.bans.push(Ban {
            what: what.clone(),
            observations: world.observations.len(),
            attempts: world.checker.at_nodes.attempts().len(),
            sessions_lost: world.sessions_lost(),
            first_open: world
                .checker
                .at_gateways
                .attempts()
                .partition_point(|it| it.sent < world.now())
                .into(),
        });
    }

    fn allow(&mut self) {
        self.bans.clear();
        self.world.checker.slot_clocks.demand_agreement(false);
    }

    fn run_quietly(&mut self, span: Duration, most_per_s: u32) -> Step {
        let before = self.world.datagram_counts();
        self.run(span)?;
        let counts = self.world.datagram_counts().into_iter().zip(before);
        let (count, busiest) =
            counts.map(|((it, now), (_, then))| (now - then, it)).max().unwrap_or_default();
        let (rate, name) = ((count as f64 / span.as_secs_f64()) as u32, self.world.grid().name(busiest));
        self.world.say(Trace::Events, format_args!("the busiest is {name}, with {rate} datagrams a second"));
        demand!(rate <= most_per_s, Forbidden, "{name} had {rate} datagrams a second");
        Ok(())
    }

    fn demand_decisions(&self, span: Duration, least_per_s: u32) -> Step {
        let (began, deadline) = (self.world.now() - span, self.world.parameters.traffic.deadline);
        let is_in_time = |it: &Attempt| it.answered.is_some_and(|at| at > began && at - it.sent <= deadline);
        let attempts = self.world.checker.at_gateways.attempts().iter();
        let count = attempts.filter(|it| is_in_time(it) && it.is_decided()).count();
        let rate = (count as f64 / span.as_secs_f64()) as u32;
        self.world.say(Trace::Events, format_args!("the gateways got {rate} decisions a second"));
        demand!(rate >= least_per_s, Progress, "the gateways got {rate} decisions a second");
        Ok(())
    }

    fn boot(&mut self) -> Step {
        self.perform(&Command::Heal)?;
        self.wait_for(&Condition::Serving { nodes: vec!["*".to_owned()] }, TIMEOUT)?;
        self.world.set_traffic(true);
        self.run(Duration::from_millis(100))
    }

    fn split(&mut self, child: ShardId) -> Step {
        self.world.demand("the split has begun", |world| {
            world.order_split(child);
            world.is_being_split_off(child)
        })
    }

    fn repeat(&mut self, times: u32, words: &[String]) -> Step {
        let parse = |words| match Line::try_parse_from(words) {
            Ok(Line::Step(command)) => command,
            other => panic!("{words:?} cannot be repeated: {other:?}"),
        };
        let commands: Vec<_> = words.split(|word| word == ";").map(parse).collect();
        (0..times).flat_map(|_| &commands).try_for_each(|command| self.perform(command))
    }

    fn pay(&mut self, shard: ShardId, purpose: Purpose) {
        let payment = self.world.workload.proof(shard, self.world.gateways_time());
        self.world.submit(Duration::ZERO, payment, purpose);
    }

    fn act_on_processes(&mut self, event: &ProcessEvent) -> Step {
        use ProcessEvent::*;
        let nodes = match event {
            Start { nodes } | Crash { nodes } | Drain { nodes } | Resume { nodes } => self.nodes(nodes),
            FindSuccessor { nodes } => self.nodes(nodes),
            Destroy { nodes } | Pause { nodes, .. } | StepWallClock { nodes, .. } => self.nodes(nodes),
            Move { node }
            | SkewClock { node, .. }
            | Starve { node, .. }
            | PauseAtWork { node, .. }
            | StallAtEpochs { node, .. }
            | SlowLedger { node, .. }
            | BreakLedger { node }
            | MendLedger { node }
            | JumpClocks { node, .. } => self.named(node),
            WeighDrain { nodes, harmful } => {
                let verdict = self.world.weigh_drain(self.nodes(nodes));
                demand!(verdict.is_err() == *harmful, Membership, "the drain is weighed as {verdict:?}");
                NodeSet::EMPTY
            }
            ExactClocks => {
                self.world.set_clocks_exactly();
                NodeSet::EMPTY
            }
            StepArbitersClock { millis } => {
                self.world.step_wall_clocks(NodeSet::EMPTY, millis * 1_000_000);
                NodeSet::EMPTY
            }
        };
        for node in nodes.iter() {
            match event {
                ExactClocks | StepArbitersClock { .. } | WeighDrain { .. } => {}
                Start { .. } => self.world.start(node),
                Crash { .. } => self.world.stop(node, Death::PowerCut),
                Destroy { .. } => self.world.destroy(node)?,
                Move { .. } => self.world.move_to_new_host(node)?,
                Drain { .. } => self.world.drain(node),
                FindSuccessor { .. } => self.world.find_successor(node),
                Pause { span, suspend: false, .. } => self.world.pause(node, **span),
                Pause { span, knowingly: true, .. } => self.world.put_to_sleep(node, **span),
                Pause { span, suspend: true, .. } => self.world.suspend(node, **span),
                PauseAtWork { sending, .. } => self.world.pause_at_work(node, *sending),
                Resume { .. } => self.world.pause(node, Duration::ZERO),
                Starve { longest, .. } => self.world.starve(node, Some(**longest)),
                StallAtEpochs { span, .. } => self.world.stall_at_epochs(node, **span),
                BreakLedger { .. } => self.world.break_ledger(node),
                MendLedger { .. } => self.world.mend_ledger(node),
                SlowLedger { span, .. } => self.world.slow_ledger(node, **span),
                SkewClock { span, behind, .. } => self.world.change_layers(node, |faults| {
                    faults.clock.skew_micros = span.as_micros() as i64 * if *behind { -1 } else { 1 }
                }),
                StepWallClock { millis, .. } => self.world.set_wall_clock(node, millis * 1_000_000),
                JumpClocks { span, .. } => self.world.change_layers(node, |faults| {
                    faults.clock.monotonic_jump_millis = span.as_millis() as u64;
                    faults.clock.wall_follows = true;
                }),
            }
        }
        Ok(())
    }

    fn act_on_network(&mut self, event: &NetworkEvent) {
        use NetworkEvent::*;
        match event {
            Cut { from, to } => self.change_links(from, to, |link| link.is_cut = true),
            CutGateways { node } => self.named(node).iter().for_each(|it| self.world.cut_from_gateways(it)),
            Drop { from, to, over, in_a_row } => self
                .change_links(from, to, |link| (link.drops_over, link.drops_in_a_row) = (*over, *in_a_row)),
            Bursts { node, length, every } => self.named(node).iter().for_each(|node| {
                self.world.change_layers(node, |it| {
                    (it.network.burst_length, it.network.burst_every_millis) =
                        (*length, every.as_millis() as u32)
                })
            }),
            Delay { from, to, span } => self.change_links(from, to, |link| link.delay = **span),
            Narrow { from, to, rate, queue } => {
                self.change_links(from, to, |link| link.bottleneck = Some(Bottleneck::new(rate.0, queue.0)))
            }
            NarrowUplink { rate, nodes } => {
                self.nodes(nodes).iter().for_each(|node| self.world.narrow_uplink(node, rate.0))
            }
            DelayCalls { from, to, span } => self.change_links(from, to, |link| link.call_delay = **span),
            Repair { from, to } => self.change_links(from, to, |link| *link = LinkFaults::default()),
            Record { from, to } => self.change_links(from, to, |link| link.is_recorded = true),
            LossySite { node, outward, inward } => {
                let site = self
                    .named(node)
                    .iter()
                    .next()
                    .map(|it| self.world.parameters.site_of(Party::Process(it)));
                self.world.lossy_site =
                    site.map(|site| crate::world::LossySite { site, outward: *outward, inward: *inward });
            }
            Replay => self.world.replay_datagrams(),
            StallCalls => self.world.stall_calls(),
            ReleaseCalls => self.world.release_calls(),
            CutArbiter { nodes } => {
                self.nodes(nodes).iter().for_each(|node| self.world.set_reaches_arbiter(node, false))
            }
            RepairArbiter { nodes } => {
                self.nodes(nodes).iter().for_each(|node| self.world.set_reaches_arbiter(node, true))
            }
            Partition { nodes } => self.partition(nodes),
            Isolate { nodes } => {
                self.change_links("*", "*", |link| link.is_cut = false);
                self.world.parties().for_each(|party| self.world.repair_voters_links(party));
                self.partition(nodes)
            }
        }
    }

    fn partition(&mut self, names: &[String]) {
        let (voters, nodes): (Vec<_>, Vec<_>) =
            names.iter().cloned().partition(|it| it.starts_with("arbiter"));
        let side = self.nodes(&nodes);
        let voters = self.voters(&voters).into_iter().map(Party::Voter);
        self.world.partition_voters(&side.iter().map(Party::Process).chain(voters).collect::<Vec<_>>());
        for inside in side.iter() {
            for outside in (self.world.grid().processes() - side).iter() {
                self.world.link_faults(inside, outside).is_cut = true;
                self.world.link_faults(outside, inside).is_cut = true;
            }
        }
    }

    fn change_links(&mut self, from: &str, to: &str, change: impl Fn(&mut LinkFaults)) {
        for from in self.named(from).iter() {
            self.named(to).iter().for_each(|to| change(self.world.link_faults(from, to)));
        }
    }

    fn act_on_voters(&mut self, event: &VoterEvent) {
        use VoterEvent::*;
        let voters = match event {
            SaveVoters => return self.world.save_voters(),
            StopVoters { voters, .. } | RestartVoters { voters, .. } => self.voters(voters),
            PauseVoters { voters } | CutVoters { voters } | MendVoters { voters } => self.voters(voters),
        };
        for voter in voters {
            match event {
                SaveVoters => {}
                StopVoters { disk, .. } => self.world.replace_voters_disk(voter, *disk),
                RestartVoters { disk, .. } => {
                    self.world.replace_voters_disk(voter, *disk);
                    self.world.start_voter(voter);
                }
                PauseVoters { .. } => self.world.pause_voter(voter),
                CutVoters { .. } => self.world.unplug_voter(voter),
                MendVoters { .. } => self.world.revive_voter(voter),
            }
        }
    }

    fn act_on_disks(&mut self, event: &DiskEvent) {
        use DiskEvent::*;
        let nodes = match event {
            HangDisk { node }
            | HangParts { node }
            | SlowDisk { node, .. }
            | SlowParts { node, .. }
            | LimitDisk { node, .. }
            | RepairDisk { node } => self.named(node),
            SaveDisk { nodes } | RollBackDisk { nodes } | WipeDisk { nodes } => self.nodes(nodes),
            DeleteLog { nodes }
            | CorruptLog { nodes, .. }
            | CorruptPart { nodes }
            | ZeroLastEntries { nodes }
            | TakeBackLastEntries { nodes }
            | DeleteFeed { nodes } => self.nodes(nodes),
        };
        let world = &mut *self.world;
        let log_bytes = world.parameters.tuning.log_bytes as usize;
        for node in nodes.iter() {
            let replica = world.as_replica(node);
            // Without spares nothing counts a shard's lost machines.
            if world.grid().spares > 0
                && !matches!(
                    event,
                    HangDisk { .. }
                        | HangParts { .. }
                        | SlowDisk { .. }
                        | SlowParts { .. }
                        | LimitDisk { .. }
                        | RepairDisk { .. }
                        | SaveDisk { .. }
                )
            {
                world.count_as_bad(node, &world.disk(node).members().collect::<Vec<_>>());
            }
            let folder = world.disk(node).in_use().first().copied().unwrap_or(replica);
            match event {
                HangDisk { .. } => world.disk_trouble(node).is_hung_once_read = true,
                HangParts { .. } => world.disk_trouble(node).are_parts_hung = true,
                SlowDisk { span, .. } => world.disk_trouble(node).delay = **span,
                SlowParts { span, .. } => world.disk_trouble(node).part_delay = **span,
                LimitDisk { free, .. } => {
                    world.disk(node).all().for_each(|it| it.set_capacity(Some(it.bytes_used() + free.0)))
                }
                RepairDisk { .. } => {
                    *world.disk_trouble(node) = Default::default();
                    world.disk(node).all().for_each(|it| it.set_capacity(None));
                }
                SaveDisk { .. } => drop(self.saved_disks.insert(node, world.disk(node).snapshot())),
                RollBackDisk { .. } => world.disk(node).restore(&self.saved_disks[&node]),
                WipeDisk { .. } => world.disk(node).wipe(),
                DeleteLog { .. } => assert!(world.disk_to_damage(node)[folder].remove_file(FileKind::Log)),
                ZeroLastEntries { .. } => {
                    assert!(world.disk_to_damage(node)[folder].zero_sector_of_last_entries())
                }
                TakeBackLastEntries { .. } => {
                    assert!(world.disk_to_damage(node)[folder].take_back_sector_of_last_entries())
                }
                DeleteFeed { .. } => while world.disk_to_damage(node)[folder].remove_file(FileKind::Feed) {},
                CorruptPart { .. } => assert!(world.disk_to_damage(node)[folder].flip_bit(FileKind::Part)),
                CorruptLog { first, .. } => {
                    let bytes = first.map_or(log_bytes, |size| size.0 as usize);
                    world.disk_to_damage(node)[folder].corrupt("log", 0..bytes, |byte| !byte)
                }
            }
        }
    }

    fn run(&mut self, span: Duration) -> Step {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.world.run_for(self.world.parameters.slots(1).min(end - self.world.now()))?;
            self.enforce_bans()?;
        }
        Ok(())
    }

    fn wait_for(&mut self, condition: &Condition, limit: Duration) -> Step {
        if let Condition::Payment { shards } = condition {
            let asked = self.world.shards().filter(|it| shards.is_empty() || shards.contains(&it.0));
            asked.iter().for_each(|shard| self.pay(shard, Purpose::Proof));
        }
        // These read whole files or copy the tally, and no script races them.
        let is_costly = matches!(condition, Condition::WholeFeed | Condition::Reached { .. });
        let (end, poll) = (self.world.now() + limit, if is_costly { SLOW_POLL } else { POLL });
        while !self.holds(condition) {
            demand!(self.world.now() < end, Progress, "waited {limit:?} in vain\n{}", self.world.describe());
            self.run(poll)?;
        }
        Ok(())
    }

    fn holds(&self, condition: &Condition) -> bool {
        let (world, members) = (&*self.world, self.world.in_any_shard(Roles::members));
        // `*` stands for the nodes here.
        let nodes_among =
            |names: &[String]| if names == ["*"] { world.grid().nodes() } else { self.nodes(names) };
        let status = |name: &str| world.status(self.named(name).iter().next()?);
        match condition {
            Condition::Members { nodes } => members == nodes_among(nodes),
            Condition::Serving { nodes } => {
                members == nodes_among(nodes) && world.serving() == world.members()
            }
            Condition::Replicas { nodes } => world.members() == nodes_among(nodes),
            Condition::Retired { nodes } => world.in_any_shard(|roles| roles.retired) == nodes_among(nodes),
            Condition::Recruited { node } => world.in_any_shard(|roles| roles.recruits) == self.named(node),
            Condition::Born { child } => world.shards().contains(ShardId(*child)),
            Condition::Whole => world.are_shards_whole(),
            Condition::Sealed { node } => status(node).is_some_and(|status| status.state == State::Sealed),
            Condition::BaseMoved => world
                .bases()
                .iter()
                .any(|(witness, base)| self.bases.get(witness).is_some_and(|was| was < base)),
            Condition::Erased { node } => self.named(node).iter().all(|node| self.is_erased(node)),
            Condition::PartsUnder { node, size } => self.bytes_used(node, "parts/") < size.0,
            Condition::Cleared { node } => self.bytes_used(node, "log") == 0,
            Condition::Payment { .. } => world.unfinished(Purpose::Proof) == 0,
            Condition::WholeFeed => world.members().iter().all(|node| world.has_whole_feed(node)),
            Condition::Recovered { node } => {
                status(node).is_some_and(|it| it.state == State::Serving && !it.is_completing_feed)
            }
            Condition::OnTime => world.checker.time.latest_error() < Duration::from_millis(250),
            Condition::OffTime => !self.holds(&Condition::OnTime),
            Condition::Answers => world.unfinished_errands() == 0,
            Condition::Stuck { node } => status(node).is_some_and(|status| status.stuck.is_some()),
            Condition::Alarm { node, event } => {
                let is_it = |it: &Event| it.is_alarm() && <&str>::from(it) == event;
                self.find_event(&world.observations, self.named(node), is_it).is_some()
            }
            Condition::Stalled { node } => status(node).is_some_and(|status| status.state == State::Stalled),
            Condition::Withdrawn { router } => !self.named(router).iter().any(|it| world.serves_gateways(it)),
            Condition::Fetching { joiner, source } => {
                status(joiner).and_then(|it| it.progress?.source).map(NodeSet::only)
                    == Some(self.named(source))
            }
            Condition::Hung { node } => {
                status(node).is_some_and(|it| it.unhealthy == Some(protocol::Unhealthy::Disk))
            }
            Condition::Copying { node } => {
                status(node).and_then(|it| it.progress).is_some_and(|it| it.stage == Stage::Copying)
            }
            Condition::Ready { node } => {
                status(node).and_then(|it| it.progress).is_some_and(|it| it.stage == Stage::Ready)
            }
            Condition::CaughtUp { node } => {
                let cut = |node| world.configuration_of(node).last_cut().slot;
                status(node)
                    .is_some_and(|it| self.named(node).iter().all(|node| it.durable.slot >= cut(node)))
            }
            Condition::LogFull { node, percent } => {
                status(node).is_some_and(|it| it.log_fullness * 100.0 >= f64::from(*percent))
            }
            Condition::Reached { probes } => probes.iter().all(|&probe| world.has_reached(probe)),
            Condition::Checkpoint { node } => status(node).and_then(|it| it.checkpoint).is_some_and(|it| {
                self.named(node).iter().all(|node| it.slot >= world.configuration_of(node).first_slot)
            }),
        }
    }

    /// What the files whose names begin so take on the process's disk.
    fn bytes_used(&self, node: &str, prefix: &str) -> u64 {
        let folders = self.named(node).iter().flat_map(|node| self.world.disk(node).all());
        folders.map(|folder| folder.bytes_used_by(prefix)).sum()
    }

    fn is_erased(&self, node: NodeId) -> bool {
        self.world.disk(node).in_use().iter().all(|it| it.replica.is_witness())
    }

    fn enforce_bans(&self) -> Step {
        self.bans.iter().try_for_each(|ban| self.enforce(ban))
    }

    fn enforce(&self, ban: &Ban) -> Step {
        let (world, grid) = (&*self.world, self.world.grid());
        let observed = &world.observations[ban.observations..];
        let mut epochs =
            observed.iter().filter_map(Observation::epoch).map(|roles| (roles.shard, roles.members()));
        match &ban.what {
            Forbidden::Epochs { over } => {
                let count = |shard| epochs.clone().filter(|&(its, _)| its == shard).count();
                demand!(
                    world.shards().iter().all(|it| count(it) <= *over as usize),
                    Forbidden,
                    "more than {over} new epochs"
                )
            }
            Forbidden::Eviction { nodes } => {
                let bad = epochs.find(|&(shard, members)| {
                    !((self.nodes(nodes) & grid.home_nodes(shard)) - members).is_empty()
                });
                demand!(
                    bad.is_none(),
                    Forbidden,
                    "an epoch has only {}",
                    names(grid, bad.unwrap_or_default().1)
                );
            }
            Forbidden::Admission { nodes } => {
                let bad = epochs.find(|&(_, members)| !(self.nodes(nodes) & members).is_empty());
                demand!(bad.is_none(), Forbidden, "an epoch has {}", names(grid, bad.unwrap_or_default().1));
            }
            Forbidden::Erasure { nodes } => {
                let bad = self.nodes(nodes).filter(|node| self.is_erased(node));
                demand!(bad.is_empty(), Forbidden, "{} has no replica's folder", names(grid, bad));
            }
            Forbidden::Unhealthy { nodes } => self
                .forbid_event(observed, nodes, |it| matches!(it, Event::Unhealthy(_) | Event::LedgerHung))?,
            Forbidden::Calls { nodes } => {
                self.forbid_event(observed, nodes, |it| matches!(it, Event::StretchBegan { .. }))?
            }
            Forbidden::Copying { nodes } => {
                self.forbid_event(observed, nodes, |it| matches!(it, Event::Copying { .. }))?
            }
            Forbidden::NoRecruit { nodes } => {
                self.forbid_event(observed, nodes, |it| matches!(it, Event::NoRecruit(_)))?
            }
            Forbidden::Unready { nodes } => {
                let progress = |node| world.status(node)?.progress;
                let bad = self
                    .nodes(nodes)
                    .filter(|node| progress(node).is_some_and(|it| it.stage != Stage::Ready));
                demand!(bad.is_empty(), Forbidden, "{} is not ready\n{}", names(grid, bad), world.describe());
            }
            Forbidden::WholeFeed { nodes } => {
                let says_so = |node| {
                    world.status(node).is_some_and(|it| it.state == State::Serving && !it.feed_is_short)
                };
                let bad = self.nodes(nodes).filter(says_so);
                demand!(bad.is_empty(), Forbidden, "{} says that it lacks no feed", names(grid, bad));
            }
            Forbidden::LostSessions => {
                demand!(world.sessions_lost() <= ban.sessions_lost, Forbidden, "{}", world.describe())
            }
            Forbidden::Datagrams => {
                demand!(!world.has_recorded_datagrams(), Forbidden, "a datagram was sent")
            }
            Forbidden::Unreachable => demand!(world.all_serve(), Forbidden, "{}", world.describe()),
            // The checker sees every reading of every clock.
            Forbidden::Skew => {}
            Forbidden::Lead { over } => {
                let lead = world.checker.time.greatest_lead();
                demand!(lead <= **over, Forbidden, "ledger time was {lead:?} ahead");
            }
            Forbidden::Lag { over } => {
                let lag = world.checker.time.greatest_lag();
                demand!(lag <= **over, Forbidden, "ledger time was {lag:?} behind");
            }
            Forbidden::Misdating { over } => {
                let error = world.checker.time.greatest_wall_error();
                demand!(error <= **over, Forbidden, "an entry's wall time was {error:?} off");
            }
            Forbidden::Disorder => {
                let decided =
                    || world.checker.at_nodes.attempts()[ban.attempts..].iter().filter(|it| it.is_decided());
                let overtakes = |it: &&Attempt| {
                    decided().any(|first| first.answered < Some(it.sent) && first.position > it.position)
                };
                let bad = decided().find(overtakes);
                demand!(bad.is_none(), Forbidden, "{bad:?}");
            }
            Forbidden::Decisions => {
                let bad = world.checker.at_nodes.attempts()[ban.attempts..].iter().find(|it| it.is_decided());
                demand!(bad.is_none(), Forbidden, "{bad:?}");
            }
            Forbidden::Misses { or_over } => {
                let recent = &world.checker.at_gateways.attempts()[ban.first_open.get()..];
                let waited = |it: &Attempt| it.answered.unwrap_or(world.now()) - it.sent;
                // Some of the traffic is wrong on purpose. Its refusal becomes `unknown` if an earlier attempt met a dead node.
                let is_wrong = |it: &Attempt| {
                    let mut at_nodes = world.checker.at_nodes.attempts()[ban.attempts..].iter();
                    at_nodes.any(|at| {
                        (at.ask.id, at.gateway) == (it.ask.id, it.gateway)
                            && !at.is_miss()
                            && !at.is_decided()
                    })
                };
                let mut bad = recent.iter().filter(|it| {
                    (it.answered.is_some() && it.is_miss() && !is_wrong(it)) || waited(it) > **or_over
                });
                bad.next().map_or(Ok(()), |bad| fail!(Forbidden, "after {:?}: {bad}", waited(bad)))?;
                ban.first_open.update(|it| it + recent.iter().take_while(|it| it.answered.is_some()).count());
            }
            Forbidden::OldStates { node, over } => {
                let bytes = self.bytes_used(node, "feed/remake-");
                demand!(bytes <= over.0, Forbidden, "the old states of {node} take {bytes} bytes");
            }
            Forbidden::Throttling => {
                let bad = grid.nodes().filter(|node| world.status(node).is_some_and(|it| it.throttle > 0));
                demand!(bad.is_empty(), Forbidden, "{} asks the others to slow down", names(grid, bad));
            }
            Forbidden::Invalid => {
                let attempts = &world.checker.at_nodes.attempts()[ban.attempts..];
                let bad = attempts.iter().find(|attempt| attempt.outcome == Outcome::INVALID);
                demand!(bad.is_none(), Forbidden, "{bad:?}");
            }
        }
        Ok(())
    }

    fn forbid_event(&self, observed: &[Observation], nodes: &[String], is_bad: fn(&Event) -> bool) -> Step {
        let bad = self.find_event(observed, self.nodes(nodes), is_bad);
        demand!(bad.is_none(), Forbidden, "{bad:?}");
        Ok(())
    }

    fn find_event<'o>(
        &self,
        observed: &'o [Observation],
        nodes: NodeSet,
        is_it: impl Fn(&Event) -> bool,
    ) -> Option<&'o Observation> {
        let is_theirs = |member| nodes.contains(self.world.process_of(member));
        observed
            .iter()
            .find(|it| matches!(it, Observation::Event(member, event) if is_it(event) && is_theirs(*member)))
    }

    fn nodes(&self, names: &[String]) -> NodeSet {
        names.iter().fold(NodeSet::EMPTY, |nodes, name| nodes | self.named(name))
    }

    fn voters(&self, names: &[String]) -> Vec<VoterId> {
        let named = |name: &String| {
            let all = self.world.parameters.voter_ids();
            let found: Vec<_> = all.filter(|it| name == "arbiter" || *name == it.to_string()).collect();
            assert!(!found.is_empty(), "the script's cluster has no voter {name}");
            found
        };
        names.iter().flat_map(named).collect()
    }

    fn named(&self, name: &str) -> NodeSet {
        match self.world.grid().find(name) {
            Some(node) => NodeSet::only(node),
            None if name == "*" => self.world.grid().processes(),
            None => panic!("the script's cluster has no node {name}"),
        }
    }
}
