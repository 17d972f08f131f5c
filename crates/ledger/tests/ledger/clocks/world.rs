//! One shard at the peak for which its memory is sized, under clocks that do what a story says. It checks every promise as it goes.
//!
//! One step is one second. Gateways also retry old IDs, directly and as late requests through an archive that lags and lets changes
//! expire. A twin of the ledger guesses wrong entries, undoes them and reloads itself, and must never answer otherwise.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use clockwork_ledger::Calendar;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::feed::{Block, BlockHeader, Change, ClockGaps, OpenGap};
use types::{Clocks, Kind, LateStep, Outcome, RequestId, Settings, ShardId, Slot, UnixTime};

use crate::resharding::reshard;
use crate::support::{Ask, Reply, START_MILLIS, Shard};

pub const ACCOUNT: u64 = 1;
pub const DAY: i64 = 86_400;
const WINDOW: i64 = 120;
/// IDs are forgotten in buckets of 8.2 s.
const KEPT: i64 = WINDOW + 9;
const AHEAD: i64 = 60;
const RATE: usize = 40;
/// A calm shard needs 180 KiB, so this has a tenth to spare.
const ID_MEMORY: u64 = 198 << 10;
const LONGEST_STEP: i64 = Calendar::LONGEST_STEP.as_secs() as i64;
const IDLE_ENTRY: i64 = 4;
const ARCHIVE_LAG: usize = 3;
const ARCHIVE_KEEPS: Duration = Duration::from_secs(200);

/// What happens as a phase begins, or throughout it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum What {
    #[default]
    Busy,
    Idle,
    /// Busy, and some IDs are from the time that ledger time has yet to make up.
    Advices,
    /// The shard is down, but most machines run.
    Down,
    /// Every machine is down.
    Dark,
    /// The slots jump by so many seconds.
    Jump(i64),
    Accept,
    Split,
    Restore,
    NewArchive,
}

/// All in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Phase {
    pub lasts: i64,
    pub what: What,
    /// How far the cluster's wall clocks are ahead.
    pub error: i64,
    pub gateways_error: i64,
}

/// The worst that a story has come to, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    pub early: i64,
    pub late: i64,
    /// For how long some new payment was refused.
    pub refused: i64,
    /// For how long there was a hole.
    pub with_hole: i64,
    /// How far from its true time a record is settled.
    pub misdated: i64,
}

fn at(seconds: i64) -> UnixTime {
    UnixTime(seconds as u64 * 1_000_000_000)
}

fn seconds(time: UnixTime) -> i64 {
    (time.millis() / 1_000) as i64
}

fn second_of(id: RequestId) -> i64 {
    (id.millis() / 1_000) as i64
}

#[derive(Default)]
struct Archive {
    unread: VecDeque<(BlockHeader, Vec<Change>)>,
    kept: VecDeque<Change>,
    by_id: BTreeMap<RequestId, Change>,
    since: Option<UnixTime>,
    through: UnixTime,
    clock_gaps: ClockGaps,
    open: Option<OpenGap>,
}

impl Archive {
    fn follow(&mut self, head: BlockHeader, changes: &[Change]) {
        self.unread.push_back((head, changes.to_vec()));
        let is_due = self.unread.len() > ARCHIVE_LAG;
        let Some((head, changes)) = self.unread.pop_front_if(|_| is_due) else { return };
        (self.open, self.through) = (self.clock_gaps.note(&head, self.open), head.time);
        self.by_id.extend(changes.iter().map(|it| (it.id, it.clone())));
        self.kept.extend(changes);
        let since =
            self.since.unwrap_or(head.time).max(UnixTime(head.time.0 - ARCHIVE_KEEPS.as_nanos() as u64));
        while let Some(expired) = self.kept.pop_front_if(|it| it.time < since) {
            self.by_id.remove(&expired.id);
        }
        self.since = Some(since);
    }
}

/// What settlement knows, which reads the whole feed.
#[derive(Default)]
struct Books {
    clock_gaps: ClockGaps,
    open: Option<OpenGap>,
    /// Each entry's slot, ledger time, wall time and true time.
    entries: Vec<(Slot, [UnixTime; 3])>,
    /// Times that were closed, each with how many entries were dated before it then.
    closed: Vec<(UnixTime, usize)>,
}

impl Books {
    fn dates(&self) -> impl Iterator<Item = (UnixTime, UnixTime)> {
        self.entries.iter().map(|&(slot, [time, wall, truth])| {
            let gaps =
                self.clock_gaps.datings().filter(|&(gap, end)| wall > time && gap.has(time) && slot < end);
            (gaps.map(|(gap, _)| wall.min(time + gap.jump).min(gap.last)).min().unwrap_or(time), truth)
        })
    }

    fn count_before(&self, end: UnixTime) -> usize {
        self.dates().filter(|&(date, _)| date < end).count()
    }

    fn close(&mut self, through: UnixTime) {
        let end = self.clock_gaps.gap_at(through).map_or(through, |gap| gap.first);
        self.closed.push((end, self.count_before(end)));
    }
}

pub struct World {
    pub shard: Shard,
    twin: Shard,
    random: Xoshiro256PlusPlus,
    archive: Archive,
    books: Books,
    /// The true time, that of the slots, and that of the last entry's slot.
    now: i64,
    slot: i64,
    logged: i64,
    phase: Phase,
    /// Since when the slots have run unbroken, and since when the wall clocks have.
    running_since: i64,
    steady_since: i64,
    /// For how long the clocks have been wrong, and how far ahead an operator has accepted them.
    wrong_for: i64,
    accepted_lead: i64,
    has_any_clock_lied: bool,
    settles_at: i64,
    applied: BTreeSet<RequestId>,
    in_order: Vec<(RequestId, Reply)>,
    /// How many entries the table has had for each second of ID time.
    filed: BTreeMap<i64, usize>,
    seen: Seen,
}

/// Plays a story, and panics if it breaks a promise.
pub fn play(story: &[Phase], seed: u64) -> Seen {
    let mut world = World::new(seed);
    story.iter().for_each(|&phase| world.go_through(phase));
    world.finish()
}

impl World {
    pub fn new(seed: u64) -> Self {
        let (settings, now) =
            (Settings { id_memory: ID_MEMORY, ..Settings::default() }, START_MILLIS as i64 / 1_000);
        let mut world = Self {
            shard: Shard::new(settings),
            twin: Shard::new(settings),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            archive: Archive::default(),
            books: Books::default(),
            now,
            slot: now + DAY,
            logged: 0,
            phase: Phase::default(),
            running_since: now,
            steady_since: now,
            wrong_for: 0,
            accepted_lead: 0,
            has_any_clock_lied: false,
            settles_at: 0,
            applied: BTreeSet::new(),
            in_order: Vec::new(),
            filed: BTreeMap::new(),
            seen: Seen::default(),
        };
        world.shard.ledger.leave_trails();
        world.log(&[Ask::open(ACCOUNT, RequestId::new(START_MILLIS, 0), 0, 0, &[])]);
        world
    }

    pub fn calendar(&self) -> Calendar {
        self.shard.ledger.calendar().unwrap()
    }

    pub fn go_through(&mut self, phase: Phase) {
        if phase.error != self.phase.error {
            self.steady_since = self.now;
        }
        self.has_any_clock_lied |= phase.error != 0 || phase.gateways_error != 0;
        self.phase = phase;
        match phase.what {
            What::Down | What::Dark => {
                [&mut self.shard, &mut self.twin].into_iter().for_each(|it| it.epoch = it.epoch.next());
                (self.now, self.slot) = (self.now + phase.lasts, self.slot + phase.lasts);
                self.running_since = self.now;
                self.steady_since = if phase.what == What::Dark { self.now } else { self.steady_since };
                self.wrong_for += if phase.what == What::Down && phase.error != 0 { phase.lasts } else { 0 };
                return;
            }
            What::Jump(by) => (self.slot, self.running_since) = (self.slot + by, self.now),
            What::Split => self.split(),
            What::Restore => self.restore(),
            What::NewArchive => self.archive = Archive::default(),
            What::Busy | What::Idle | What::Advices | What::Accept => {}
        }
        if phase.what == What::Accept {
            self.accepted_lead = self.accepted_lead.max(phase.error);
        }
        let gap = self.now + phase.error - seconds(self.calendar().time);
        self.settles_at = self.now + 3 * LONGEST_STEP + gap.abs() / 2 + (-gap).max(0);
        (0..phase.lasts).for_each(|_| self.step());
    }

    fn split(&mut self) {
        for shard in [&mut self.shard, &mut self.twin] {
            let (child, middle) = (ShardId(shard.id.0 + 1), shard.buckets().middle().unwrap());
            let bucket =
                types::AccountHash::of(&crate::support::HASH_KEY, types::AccountId(ACCOUNT)).bucket();
            shard.split(child, bucket >= middle);
        }
    }

    /// The new cluster has twice the memory, as a restore refuses to begin with a table that is too full.
    fn restore(&mut self) {
        for shard in [&mut self.shard, &mut self.twin] {
            let settings = Settings { id_memory: 2 * ID_MEMORY, ..shard.settings };
            shard.now_millis = shard.ledger.calendar().unwrap().wall.millis();
            *shard =
                reshard(crate::support::SHARD.0, settings, std::slice::from_mut(shard), |_| true).unwrap();
        }
        self.shard.ledger.leave_trails();
        self.running_since = self.now;
    }

    fn step(&mut self) {
        (self.now, self.slot, self.wrong_for) = (self.now + 1, self.slot + 1, self.wrong_for + 1);
        if self.phase.what == What::Idle {
            if self.slot - self.logged >= IDLE_ENTRY {
                self.log(&[]);
            }
            return;
        }
        let made = self.now + self.phase.gateways_error;
        let new = Vec::from_iter((0..RATE).map(|_| self.credit_from(made)));
        let mut others = Vec::new();
        if self.phase.what == What::Advices {
            let made = self.random.random_range(seconds(self.calendar().time).min(self.now)..=self.now);
            others.push(self.credit_from(made));
        }
        let reach = [1_000, 10_000, 100_000][self.random.random_range(0..3)];
        let retried = self.in_order.len().checked_sub(self.random.random_range(1..=reach));
        let retry = retried.map(|index| Ask::new(Kind::CREDIT, ACCOUNT, self.in_order[index].0, 1));
        others.extend(retry.as_ref().and_then(|ask| self.as_late(ask)));
        others.extend(retry);
        let replies = self.log(&[&new[..], &others].concat());
        self.check_service(made, &replies[..RATE]);
        if let Some((id, first)) = retried.map(|index| &self.in_order[index]) {
            let again = replies.last().unwrap();
            let may_be_forgotten = self.has_any_clock_lied || second_of(*id) + WINDOW <= self.now;
            assert!(
                again == first || (again.outcome == Outcome::TOO_OLD && may_be_forgotten),
                "a retry got {again:?}"
            );
        }
    }

    fn credit_from(&mut self, second: i64) -> Ask {
        Ask::new(Kind::CREDIT, ACCOUNT, RequestId::new(at(second).millis(), self.random.random()), 1)
    }

    /// What an edge would send once the ledger has called the request too old.
    fn as_late(&self, ask: &Ask) -> Option<Ask> {
        let Archive { by_id, since, through, clock_gaps, .. } = &self.archive;
        let (known, branch) =
            (Vec::from_iter(by_id.get(&ask.id).cloned()), self.shard.ledger.lineage().newest()?);
        match LateStep::of(&ask.request(), &known, *through, branch) {
            LateStep::Send(late) if ask.id.millis() > clock_gaps.newest_id_before((*since)?) => {
                Some(ask.late(late))
            }
            _ => None,
        }
    }

    /// Applies one entry now.
    pub fn log(&mut self, asks: &[Ask]) -> Vec<Reply> {
        let since = |moment: i64| Duration::from_secs((self.now - moment) as u64);
        let clocks = Clocks {
            wall: at(self.now + self.phase.error),
            ran: since(self.running_since),
            vouched: since(self.steady_since),
            is_accepted: self.phase.what == What::Accept && self.logged != 0,
            enforces_window: false,
        };
        let before = self.shard.ledger.calendar().map_or(UnixTime(0), |it| it.time);
        self.logged = self.slot;
        for shard in [&mut self.shard, &mut self.twin] {
            (shard.now_millis, shard.clocks) = (at(self.slot).millis(), Some(clocks));
        }
        let replies = self.shard.apply_frames(&[asks]);
        assert_eq!(self.apply_to_twin(asks), replies);
        assert!(self.calendar().time >= before, "time ran back");
        self.check_time();
        self.read_feed();
        let first_answers = asks.iter().zip(&replies).filter(|(ask, reply)| {
            ask.kind == Kind::CREDIT && reply.position.slot == self.shard.ledger.applied().slot
        });
        self.in_order
            .extend(first_answers.filter(|it| it.1.outcome == Outcome::OK).map(|it| (it.0.id, it.1.clone())));
        replies
    }

    fn apply_to_twin(&mut self, asks: &[Ask]) -> Vec<Reply> {
        let (last, clocks) = (self.twin.ledger.applied(), self.twin.clocks.unwrap());
        let entry = self.twin.entry_after(last, &[asks]);
        if !self.twin.ledger.can_speculate(&entry) || self.random.random() {
            return self.twin.apply_frames(&[asks]);
        }
        if self.random.random_ratio(1, 20) {
            let wall = self.now + self.random.random_range(-DAY..DAY);
            self.twin.clocks = Some(Clocks { wall: at(wall), ..clocks });
            let flood = Vec::from_iter((0..10 * RATE).map(|_| self.credit_from(wall)));
            self.twin.apply_speculatively(&self.twin.entry_after(last, &[&flood]));
            self.twin.ledger.undo_after(last.slot);
        }
        let replies = self.twin.apply_speculatively(&entry);
        self.twin.ledger.keep();
        if self.random.random_ratio(1, 50) && !asks.is_empty() {
            self.twin.snapshot(4096);
            self.twin.ledger = self.twin.load().unwrap();
            assert_eq!(self.twin.ledger.state_digest(), self.shard.ledger.state_digest());
            assert_eq!(self.twin.ledger.stats(), self.shard.ledger.stats());
        }
        replies
    }

    fn check_time(&mut self) {
        let Calendar { time, wall, .. } = self.calendar();
        let lead = seconds(time) - self.now;
        (self.seen.early, self.seen.late) = (self.seen.early.max(lead), self.seen.late.max(-lead));
        // The first entry after a change may be credited with the time before it.
        assert!(
            lead <= self.accepted_lead + 2 * (self.wrong_for + LONGEST_STEP),
            "holds expire {lead} s early"
        );
        assert!(self.now < self.settles_at || time == wall, "time has not settled");
        if self.phase.error == 0 && lead == 0 {
            (self.wrong_for, self.accepted_lead) = (0, 0);
        }
        self.seen.with_hole += i64::from(!self.shard.ledger.holes().is_empty());
    }

    fn read_feed(&mut self) {
        let (mut bytes, mut changes) = (Vec::new(), Vec::new());
        self.shard.ledger.take_trails(usize::MAX).iter().for_each(|trail| trail.encode(&mut bytes));
        let block = Block::take(&mut bytes.into()).unwrap();
        block.decode(&mut changes).unwrap();
        for change in changes.iter().filter(|it| it.kind == Kind::CREDIT) {
            assert!(self.applied.insert(change.id), "an ID was applied twice");
            *self.filed.entry(second_of(change.id)).or_default() += 1;
            // An old ID leaves a mark, which takes twice the space of a payment.
            let is_old = second_of(change.id) + WINDOW < seconds(change.time);
            *self.filed.entry(seconds(change.time)).or_default() += 2 * usize::from(is_old);
        }
        let newest = self.applied.last().map_or(0, |id| id.millis());
        assert!(block.head.newest_id_millis >= Some(newest), "a block hides an ID from an archive");
        self.archive.follow(block.head, &changes);
        let BlockHeader { time, wall, .. } = block.head;
        self.books.open = self.books.clock_gaps.note(&block.head, self.books.open);
        self.books.entries.push((block.head.point.slot, [time, wall, at(self.now)]));
        if !changes.is_empty() && self.books.entries.len() < 10_000 && self.random.random_ratio(1, 100) {
            self.books.close(time);
        }
    }

    /// Service is owed to gateways that agree with ledger time, or with wall clocks that are ahead of it.
    fn check_service(&mut self, made: i64, replies: &[Reply]) {
        let Some(refusal) = replies.iter().map(|it| it.outcome).find(|&it| it != Outcome::OK) else { return };
        self.seen.refused += 1;
        let (time, latest) = (seconds(self.calendar().time), seconds(self.calendar().latest()));
        let is_in_hole = self.shard.ledger.holes().iter().any(|hole| hole.contains(&at(made).millis()));
        // IDs from clocks that disagreed must be kept beside those of the peak, whenever their time comes.
        let is_kept = |second: i64| {
            [time, seconds(self.calendar().wall).max(time)]
                .iter()
                .any(|now| (now - KEPT..=now + AHEAD).contains(&second))
        };
        let kept: usize = self.filed.range(time - KEPT..).filter(|it| is_kept(*it.0)).map(|it| it.1).sum();
        let is_excused = match refusal {
            Outcome::OVERLOADED => kept > KEPT as usize * RATE,
            Outcome::TOO_OLD => is_in_hole,
            _ => false,
        };
        let is_owed = made == time || made == latest;
        assert!(
            !is_owed || (is_excused && self.has_any_clock_lied),
            "a payment was {refusal}, with {kept} IDs to keep"
        );
    }

    pub fn finish(mut self) -> Seen {
        for &(end, count) in &self.books.closed {
            assert_eq!(self.books.count_before(end), count, "a closed day has changed");
        }
        let errors = self.books.dates().map(|(date, truth)| (seconds(date) - seconds(truth)).abs());
        self.seen.misdated = errors.max().unwrap();
        self.seen
    }
}
