//! Measures one shard on one core: opening, payments, a snapshot under load, and loading it. It may be split on the way.
//!
//! `cargo run --release -p clockwork-ledger --example ledger_speed -- --help`
//!
//! As in a running replica, entries are applied before their commit, with undo records, and leave trails for the feed.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "a benchmark needs a clock and threads"
)]

use std::collections::VecDeque;
use std::error::Error;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use clockwork_ledger::{Image, Ledger, Loader, Memory, Part, PartKey, SnapshotStep};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::time::{ClockId, clock_gettime};
use types::{
    AccountId, Annotations, Buckets, Class, Currency, Digest, Entry, Epoch, HashKey, Instruction, Kind,
    Outcome, Point, ReplicaId, Request, RequestId, Scope, Settings, ShardId, Split, UnixTime,
};

const HASH_KEY: HashKey = HashKey::new(*b"not much secret.");
const START_MILLIS: u64 = 1_800_000_000_000;
const SPECULATIVE_ENTRIES: usize = 2;

#[derive(Parser)]
struct Options {
    /// How many millions of accounts to open.
    #[arg(long, default_value_t = 20)]
    millions: u64,
    #[arg(long, default_value_t = 0)]
    profile_bytes: usize,
    /// What every account gets besides.
    #[arg(long)]
    with: Vec<Extra>,
    /// How many commands a slot has.
    #[arg(long, default_value_t = 3_000)]
    in_slot: u64,
    /// How many slots each kind of traffic lasts.
    #[arg(long, default_value_t = 2_000)]
    slots: u64,
    #[arg(long, default_value_t = 8)]
    id_gib: u64,
    #[arg(long, default_value_t = 120_000)]
    retry_window_millis: u64,
    /// With none, the ledger uses ordinary pages and takes its own faults.
    #[arg(long, default_value_t = 4)]
    warmers: usize,
    /// Split it after the snapshot, and go on as the child.
    #[arg(long)]
    split: bool,
    /// Only open the accounts and send these kinds of traffic.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Traffic>,
    /// Sleep for so long before each slot of payments, as a replica's thread does.
    #[arg(long, default_value_t = 0)]
    rest_micros: u64,
    /// With one seed, any two builds must print the same digest of their answers.
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Extra {
    Hold,
    DailyCap,
    /// Every payment names it too.
    Currency,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Traffic {
    Even,
    /// With exponent 1, in which a rank's logarithm is uniform.
    Zipf,
    /// One account takes half, and the rest is even.
    Hot,
    /// Zipf, and one request in fifty is a retry, as in `clockwork bench`.
    Usual,
    /// Zipf, and a tenth are reads, retries and reversals.
    Mixed,
}

impl Traffic {
    /// What a request may do with an earlier payment, and how many in a thousand do each.
    fn sequels(self) -> (&'static [Kind], usize) {
        match self {
            Self::Even | Self::Zipf | Self::Hot => (&[], 1),
            Self::Usual => (&[Kind::AUTHORIZE], 20),
            Self::Mixed => (&[Kind::AUTHORIZE, Kind::READ, Kind::REVERSE], 33),
        }
    }
}

/// How many payments a sequel may lie behind. The logarithm of that distance is uniform.
const FURTHEST_SEQUEL: usize = 3_000_000;
/// Not every payment can have one.
const KEEPS_ONE_IN: usize = 8;

/// The processor time that this thread has used, faults included. Other work on the machine disturbs it less
/// than the wall clock.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the time is positive")
}

/// How long each of many calls took.
#[derive(Default)]
struct Calls(Vec<Duration>);

impl Calls {
    fn time<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = thread_time();
        let result = call();
        self.0.push(thread_time() - start);
        result
    }

    fn report(mut self, what: &str, items: u64, unit: &str) {
        self.0.sort();
        let total: Duration = self.0.iter().sum();
        let [p50, p99, p999, worst] =
            [500, 990, 999, 1000].map(|rank| self.0[(self.0.len() - 1) * rank / 1000]);
        let each = total.as_nanos() as f64 / items as f64;
        println!(
            "{what:18} {each:6.1} ns for each {unit}, {total:.2?}; a call: p50 {p50:.0?} p99 {p99:.0?} p99.9 {p999:.0?} worst {worst:.1?}"
        );
    }
}

struct Run {
    ledger: Ledger,
    options: Options,
    accounts: u64,
    /// What every request says besides, encoded.
    annotations: Vec<u8>,
    /// Those of the last slot.
    commands: Vec<u8>,
    last: Point,
    scope: Scope,
    random: Xoshiro256PlusPlus,
    /// Some of the latest payments, newest first.
    paid: VecDeque<Request<'static>>,
    answers: Digest,
}

impl Run {
    /// Applies one slot of requests that are like `model`, but for these accounts and amounts.
    fn apply(&mut self, calls: &mut Calls, model: Request, orders: impl Iterator<Item = (u64, u64)>) {
        self.commands.clear();
        for (account, amount) in orders {
            let id = self.new_id();
            self.push(Request { id, account: AccountId(account), amount, ..model });
        }
        self.apply_commands(calls);
    }

    fn new_id(&mut self) -> RequestId {
        // Gateways' clocks differ.
        RequestId::new(
            START_MILLIS + self.last.slot.0 - self.random.random_range(0..20),
            self.random.random(),
        )
    }

    fn push(&mut self, request: Request) {
        if self.annotations.is_empty() || request.kind == Kind::READ {
            return request.encode(&mut self.commands);
        }
        let payload = &[&self.annotations, request.payload].concat();
        Request { kind: Kind(request.kind.0 | Kind::ANNOTATED), payload, ..request }
            .encode(&mut self.commands);
    }

    /// A second call makes retries of them all.
    fn apply_commands(&mut self, calls: &mut Calls) {
        let (last, mut body) = (self.last, Vec::with_capacity(self.commands.len() + 64));
        let millis = START_MILLIS + last.slot.0;
        Entry::push_frame(&mut body, ReplicaId(1), &self.commands);
        Entry::push_scope(&mut body, &self.scope);
        let entry =
            Entry::new(last.digest, Epoch(1), last.slot.next(), UnixTime(millis * 1_000_000), body.into());
        self.last = entry.point;
        let check = |_, results: &[u8]| {
            let outcome = Outcome(results[0]);
            assert!(outcome.class() == Class::Decided || outcome == Outcome::MOVED, "outcome {outcome}");
            self.answers = self.answers.then(results);
        };
        calls.time(|| {
            if self.ledger.can_speculate(&entry) {
                (SPECULATIVE_ENTRIES..=self.ledger.speculative()).for_each(|_| self.ledger.keep());
                self.ledger.apply_speculatively(&entry, check);
            } else {
                (0..self.ledger.speculative()).for_each(|_| self.ledger.keep());
                self.ledger.apply(&entry, check);
            }
            self.ledger.take_trails(usize::MAX)
        });
    }

    fn apply_to_all(&mut self, what: &str, model: Request) {
        let (mut calls, accounts, in_slot) = (Calls::default(), self.accounts, self.options.in_slot);
        for first in (0..accounts).step_by(in_slot as usize) {
            let numbers = first..accounts.min(first + in_slot);
            self.apply(&mut calls, model, numbers.map(|number| (number, model.amount)));
        }
        calls.report(what, accounts, "account");
    }

    fn open(&mut self) {
        self.apply_to_all(
            "opening",
            model(Kind::OPEN, 100_000_000, &vec![0; 8 + self.options.profile_bytes]),
        );
        for extra in self.options.with.clone() {
            let (what, instruction) = match extra {
                Extra::Hold => (
                    "holds",
                    Instruction::PlaceHold { amount: 500, lifetime_millis: 86_400_000, up_to: false },
                ),
                Extra::DailyCap => ("caps", Instruction::SetDailyCap { cap: Some(1 << 50), day_starts: 0 }),
                Extra::Currency => continue,
            };
            self.apply_to_all(what, instruction.request(AccountId(0), RequestId(0), &mut Default::default()));
        }
    }

    /// One slot of authorizations.
    fn pay(&mut self, calls: &mut Calls, traffic: Traffic) {
        let (kinds, share) = traffic.sequels();
        self.commands.clear();
        for _ in 0..self.options.in_slot {
            let request = match kinds.get(self.random.random_range(0..1_000) / share) {
                Some(&kind) if !self.paid.is_empty() => self.sequel(kind),
                _ => self.payment(traffic),
            };
            self.push(request);
        }
        std::thread::sleep(Duration::from_micros(self.options.rest_micros));
        self.apply_commands(calls);
    }

    fn payment(&mut self, traffic: Traffic) -> Request<'static> {
        let rank = match traffic {
            Traffic::Hot if self.random.random() => 0,
            Traffic::Even | Traffic::Hot => self.random.random_range(0..self.accounts),
            _ => (self.accounts as f64).powf(self.random.random()) as u64,
        };
        let amount = self.random.random_range(1..if rank == 0 { 5 } else { 20_000 });
        let (id, account) = (self.new_id(), AccountId(rank * 2_654_435_761 % self.accounts));
        let payment = Request { id, account, ..model(Kind::AUTHORIZE, amount, &[]) };
        if self.random.random_ratio(1, KEEPS_ONE_IN as u32) {
            self.paid.truncate(FURTHEST_SEQUEL / KEEPS_ONE_IN);
            self.paid.push_front(payment);
        }
        payment
    }

    fn sequel(&mut self, kind: Kind) -> Request<'static> {
        let behind = (self.paid.len() as f64).powf(self.random.random()) as usize - 1;
        let first = self.paid.swap_remove_front(behind).expect("there are so many");
        Request { kind, amount: if kind == Kind::AUTHORIZE { first.amount } else { 0 }, ..first }
    }

    /// Undoes the entries that are applied speculatively, and applies others, many times over.
    fn undo(&mut self) {
        let (mut calls, mut entries) = (Calls::default(), 0);
        for _ in 0..200 {
            self.last = self.ledger.applied();
            entries += calls.time(|| self.ledger.undo_after(self.last.slot)) as u64;
            (0..=SPECULATIVE_ENTRIES).for_each(|_| self.pay(&mut Calls::default(), Traffic::Zipf));
        }
        calls.report("undoing", entries * self.options.in_slot, "command");
    }

    fn split(&mut self) {
        let (before, child, first_bucket) =
            (resident(), ShardId(1), Buckets::ALL.middle().expect("they are many"));
        let splits = vec![Split { parent: ShardId(0), child, first_bucket, cut: self.last.slot }];
        self.scope = Scope::new(child, Buckets { first: first_bucket, ..Buckets::ALL }, splits);
        let (mut narrowing, mut steps) = (Calls::default(), Calls::default());
        self.apply(&mut narrowing, model(Kind::READ, 0, &[]), [(0, 0)].into_iter());
        narrowing.report("narrowing", 1, "entry");
        // Each entry takes one step.
        while !self.ledger.is_tidy() {
            self.apply(&mut steps, model(Kind::READ, 0, &[]), (0..40).map(|account| (account, 0)));
        }
        println!("{} steps; resident before: {before}, after: {}", steps.0.len(), resident());
        steps.report("tidying", self.accounts - self.ledger.stats().accounts, "foreign account");
    }

    /// Takes a snapshot with sixteen polls in each slot.
    fn snapshot_under_load(&mut self) -> (Image, Vec<Part>) {
        let (mut applies, mut polls, mut parts) = (Calls::default(), Calls::default(), Vec::new());
        polls.time(|| self.ledger.begin_snapshot(2 << 20));
        self.last = self.ledger.applied();
        let image = loop {
            if polls.0.len() % 16 == 0 {
                self.pay(&mut applies, Traffic::Even);
            }
            match polls.time(|| self.ledger.poll_snapshot()) {
                SnapshotStep::Damaged(damage) => panic!("{damage}"),
                SnapshotStep::Working => {}
                // A replica frees each part once it is written, so the next one takes no fresh memory.
                SnapshotStep::Part(ref part) => parts.push(part.clone()),
                SnapshotStep::Done(image) => break image,
            }
        };
        let payments = applies.0.len() as u64 * self.options.in_slot;
        polls.report("snapshot", self.accounts, "account");
        applies.report("Even meanwhile", payments, "payment");
        let of_accounts = parts.iter().filter(|part| matches!(part.key, PartKey::Accounts(_)));
        let bytes: usize = of_accounts.map(|part| part.bytes.len()).sum();
        let all: usize = parts.iter().map(|part| part.bytes.len()).sum();
        let each = bytes as f64 / self.ledger.stats().accounts as f64;
        println!(
            "{each:.1} bytes on disk for each account; {} MB of accounts, {} MB in all",
            bytes / 1_000_000,
            all / 1_000_000
        );
        (image, parts)
    }
}

fn resident() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or("unknown").trim().into()
}

fn model(kind: Kind, amount: u64, payload: &[u8]) -> Request<'_> {
    Request { kind, id: RequestId(0), account: AccountId(0), amount, payload }
}

fn main() -> Result<(), Box<dyn Error>> {
    let (options, (memory, warmer)) = (Options::parse(), Memory::warmed());
    let memory = if options.warmers == 0 { Memory::default() } else { memory };
    for warmer in std::iter::repeat_n(warmer, options.warmers) {
        std::thread::spawn(|| warmer.run());
    }
    let settings = Settings {
        account_memory: 128 << 30,
        id_memory: options.id_gib << 30,
        retry_window_millis: options.retry_window_millis,
        ..Settings::default()
    };
    let (mut ledger, mut annotations) = (Ledger::new(ShardId(0), &settings, HASH_KEY, &memory)?, Vec::new());
    ledger.leave_trails();
    if options.with.contains(&Extra::Currency) {
        Annotations { currency: Currency::new(978), ..Annotations::default() }.encode(&mut annotations);
    }
    let (accounts, payments) = (options.millions * 1_000_000, options.slots * options.in_slot);
    let random = Xoshiro256PlusPlus::seed_from_u64(options.seed.unwrap_or(std::process::id().into()));
    let scope = Scope::new(ShardId(0), Buckets::ALL, Vec::new());
    let mut run = Run {
        ledger,
        options,
        accounts,
        annotations,
        commands: Vec::new(),
        last: Point::default(),
        scope,
        random,
        paid: VecDeque::new(),
        answers: Digest::default(),
    };
    run.open();
    let only = run.options.only.clone();
    for &traffic in if only.is_empty() { Traffic::value_variants() } else { &only } {
        let variants: Vec<u64> = std::env::var("TRIAL").unwrap().split(',').map(|it| it.parse().unwrap()).collect();
        let mut calls: Vec<_> = variants.iter().map(|_| Calls::default()).collect();
        for slot in 0..run.options.slots as usize * variants.len() {
            let which = slot / 10 % variants.len();
            types::trial::set(9, variants[which] % 100);
            types::trial::set(10, variants[which] / 100);
            run.pay(&mut calls[which], traffic);
        }
        for (variant, calls) in variants.iter().zip(calls) {
            print!("{variant}: {:.1}, ", calls.0.iter().sum::<Duration>().as_nanos() as f64 / payments as f64);
        }
    }
    println!("digest of the answers: {:016x}", run.answers.0);
    if !only.is_empty() {
        return Ok(());
    }
    let mut retries = Calls::default();
    for _ in 0..run.options.slots {
        run.pay(&mut Calls::default(), Traffic::Zipf);
        run.apply_commands(&mut retries);
    }
    retries.report("retries", payments, "payment");
    run.undo();

    if run.options.split {
        run.snapshot_under_load();
        run.split();
        run.snapshot_under_load();
        return Ok(());
    }
    let (image, mut parts) = run.snapshot_under_load();
    drop(run);
    parts.sort_by_key(|part| part.key);
    let mut calls = Calls::default();
    let mut loader = calls.time(|| Loader::new(ShardId(0), &settings, HASH_KEY, &memory, &image))?;
    parts.iter().try_for_each(|part| calls.time(|| loader.add(part.key, &part.bytes)))?;
    calls.time(|| loader.finish())?;
    calls.report("loading", accounts, "account");
    Ok(())
}
