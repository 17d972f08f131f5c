//! Measures one shard on one core: opening, payments, a snapshot under load, and loading it.
//!
//! `cargo run --release --example ledger_speed -- [ACCOUNTS] [PROFILE_BYTES] [WARMERS] [AHEAD] [ID_GIB]`
//!
//! With no warmers the ledger uses ordinary pages and takes its own faults. With AHEAD it keeps that many
//! entries applied speculatively, with their undo records.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "a benchmark needs a clock and threads"
)]

use std::error::Error;
use std::time::Duration;

use clockwork_ledger::{Image, Ledger, Loader, Memory, Part, SnapshotStep};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::time::{ClockId, clock_gettime};
use types::{
    AccountId, Entry, Epoch, HashKey, Kind, Point, ReplicaId, Request, RequestId, Settings, ShardId, UnixTime,
};

const COMMANDS_IN_SLOT: u64 = 3_000;
const HASH_KEY: HashKey = HashKey::new(*b"not much secret.");
const START_MILLIS: u64 = 1_800_000_000_000;
/// Enough to fill one GiB of memory for IDs once and a half.
const PAYMENT_SLOTS: u64 = 12_000;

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
        let rate = items as f64 / total.as_secs_f64() / 1e6;
        println!(
            "{what:18} {rate:7.1} M {unit}/s, {total:.2?}; a call: p50 {p50:.0?} p99 {p99:.0?} p99.9 {p999:.0?} worst {worst:.1?}"
        );
    }
}

struct Run {
    ledger: Ledger,
    accounts: u64,
    most_speculative: usize,
    last: Point,
    random: Xoshiro256PlusPlus,
}

impl Run {
    fn apply(
        &mut self,
        calls: &mut Calls,
        kind: Kind,
        payload: &[u8],
        orders: impl Iterator<Item = (u64, u64)>,
    ) {
        let last = self.last;
        let millis = START_MILLIS + last.slot.0;
        let (mut commands, mut body) = (Vec::new(), Vec::new());
        for (account, amount) in orders {
            // Gateways' clocks differ.
            let id = RequestId::new(millis - self.random.random_range(0..20), self.random.random());
            Request { kind, id, account: AccountId(account), amount, payload }.encode(&mut commands);
        }
        Entry::push_frame(&mut body, ReplicaId(1), &commands);
        let entry =
            Entry::new(last.digest, Epoch(1), last.slot.next(), UnixTime(millis * 1_000_000), body.into());
        self.last = entry.point;
        let check = |_, results: &[u8]| assert!(results[0] < 64, "a command was refused");
        calls.time(|| {
            if self.most_speculative == 0 {
                return self.ledger.apply(&entry, check);
            }
            if self.ledger.speculative() == self.most_speculative {
                self.ledger.keep();
            }
            self.ledger.apply_speculatively(&entry, check);
        });
    }

    fn open(&mut self, profile_bytes: usize) {
        let (mut calls, payload, accounts) = (Calls::default(), vec![0; 8 + profile_bytes], self.accounts);
        for first in (0..accounts).step_by(COMMANDS_IN_SLOT as usize) {
            let numbers = first..accounts.min(first + COMMANDS_IN_SLOT);
            self.apply(&mut calls, Kind::OPEN, &payload, numbers.map(|number| (number, 100_000_000)));
        }
        calls.report("opening", accounts, "accounts");
    }

    /// One slot of Zipf traffic with exponent 1, in which a rank's logarithm is uniform. Ranks are scattered.
    fn pay(&mut self, calls: &mut Calls) {
        let mut order = || {
            let rank = (self.accounts as f64).powf(self.random.random()) as u64;
            (rank * 2_654_435_761 % self.accounts, self.random.random_range(1..20_000))
        };
        let orders: Vec<_> = (0..COMMANDS_IN_SLOT).map(|_| order()).collect();
        self.apply(calls, Kind::AUTHORIZE, &[], orders.into_iter());
    }

    /// Undoes the entries that are applied speculatively, and applies others, many times over.
    fn undo(&mut self) {
        let (mut calls, mut entries) = (Calls::default(), 0);
        for _ in 0..1_000 {
            self.last = self.ledger.applied();
            entries += calls.time(|| self.ledger.undo_after(self.last.slot)) as u64;
            (0..=self.most_speculative).for_each(|_| self.pay(&mut Calls::default()));
        }
        calls.report("undoing", entries * COMMANDS_IN_SLOT, "commands");
    }

    /// Takes a snapshot with four polls in each slot.
    fn snapshot_under_load(&mut self) -> (Image, Vec<Part>) {
        let (mut applies, mut polls, mut parts) = (Calls::default(), Calls::default(), Vec::new());
        polls.time(|| self.ledger.begin_snapshot(2 << 20));
        self.last = self.ledger.applied();
        let image = loop {
            if polls.0.len() % 4 == 0 {
                self.pay(&mut applies);
            }
            match polls.time(|| self.ledger.poll_snapshot()) {
                SnapshotStep::Working => {}
                SnapshotStep::Part(part) => parts.push(part),
                SnapshotStep::Done(image) => break image,
            }
        };
        let payments = applies.0.len() as u64 * COMMANDS_IN_SLOT;
        polls.report("snapshot", parts.iter().map(|part| part.bytes.len() as u64).sum(), "bytes");
        applies.report("payments meanwhile", payments, "commands");
        (image, parts)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument =
        |place, default| std::env::args().nth(place).map_or(Ok(default), |text| text.parse::<u64>());
    let (accounts, profile_bytes, warmers) = (argument(1, 20_000_000)?, argument(2, 0)?, argument(3, 4)?);
    let (memory, warmer) = Memory::warmed();
    let memory = if warmers == 0 { Memory::default() } else { memory };
    for warmer in std::iter::repeat_n(warmer, warmers as usize) {
        std::thread::spawn(|| warmer.run());
    }
    let (most_speculative, id_gib) = (argument(4, 0)? as usize, argument(5, 1)?);
    let settings = Settings {
        account_memory: 64 << 30,
        id_memory: id_gib << 30,
        retry_window_millis: 5_000,
        ..Settings::default()
    };
    let ledger = Ledger::new(ShardId(0), &settings, HASH_KEY, &memory)?;
    let mut run = Run {
        ledger,
        accounts,
        most_speculative,
        last: Point::default(),
        random: Xoshiro256PlusPlus::seed_from_u64(1),
    };
    run.open(profile_bytes as usize);

    let mut calls = Calls::default();
    (0..PAYMENT_SLOTS * id_gib).for_each(|_| run.pay(&mut calls));
    calls.report("payments", PAYMENT_SLOTS * id_gib * COMMANDS_IN_SLOT, "commands");
    println!(
        "{:.1} bytes of id_memory for each ID",
        settings.id_memory as f64 / run.ledger.stats().idempotency_entries as f64
    );

    if most_speculative > 0 {
        run.undo();
    }
    let (image, mut parts) = run.snapshot_under_load();
    drop(run);
    parts.sort_by_key(|part| part.key);
    let mut calls = Calls::default();
    let mut loader = calls.time(|| Loader::new(ShardId(0), &settings, HASH_KEY, &memory, &image))?;
    parts.iter().try_for_each(|part| calls.time(|| loader.add(part.key, &part.bytes)))?;
    let stats = loader.finish()?.stats();
    calls.report("loading", stats.account_bytes + stats.id_bytes, "bytes");
    Ok(())
}
