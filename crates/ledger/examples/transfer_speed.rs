//! Measures what each step of a transfer costs a ledger. One shard has both sides, and one account pays a third.
//!
//! `cargo run --release -p clockwork-ledger --example transfer_speed -- --help`

#![allow(clippy::disallowed_methods, reason = "a benchmark needs a clock")]

use std::collections::VecDeque;
use std::error::Error;
use std::time::Duration;

use clap::Parser;
use clockwork_ledger::{Ledger, Memory};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::time::{ClockId, clock_gettime};
use types::{
    AccountId, Buckets, Digest, Entry, Epoch, Errand, HashKey, Instruction, Kind, Outcome, Point, ReplicaId,
    Request, RequestId, Scope, Settings, Settled, ShardId, UnixTime,
};

const START_MILLIS: u64 = 1_800_000_000_000;
const STEPS: [&str; 6] = ["debit", "deliver", "in_transit", "settle", "answer", "forget"];

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u64,
    /// How many transfers begin in each round. A round has an entry for each step.
    #[arg(long, default_value_t = 300)]
    in_round: usize,
    #[arg(long, default_value_t = 3_000)]
    rounds: usize,
    /// For how many rounds a transfer is in transit.
    #[arg(long, default_value_t = 8)]
    transit: usize,
    /// One in so many rounds forgets receipts.
    #[arg(long, default_value_t = 10)]
    forget_every: usize,
}

struct Run {
    ledger: Ledger,
    last: Point,
    answers: Digest,
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the time is positive")
}

fn encoded(errands: impl IntoIterator<Item = Errand>) -> Vec<u8> {
    let (mut commands, mut buffer) = (Vec::new(), Vec::new());
    errands.into_iter().for_each(|it| it.request(&mut buffer).encode(&mut commands));
    commands
}

impl Run {
    /// Applies an entry as a replica does, before its commit. Returns the processor time.
    fn apply(&mut self, commands: &[u8], expected: Outcome) -> Duration {
        let (last, mut body) = (self.last, Vec::new());
        Entry::push_frame(&mut body, ReplicaId(1), commands);
        Entry::push_scope(&mut body, &Scope::new(ShardId(0), Buckets::ALL, Vec::new()));
        let time = UnixTime((START_MILLIS + last.slot.0) * 1_000_000);
        let entry = Entry::new(last.digest, Epoch(1), last.slot.next(), time, body.into());
        self.last = entry.point;
        let check = |_, results: &[u8]| {
            assert_eq!(Outcome(results[0]), expected);
            self.answers = self.answers.then(results);
        };
        let start = thread_time();
        (0..self.ledger.speculative()).for_each(|_| self.ledger.keep());
        match self.ledger.can_speculate(&entry) {
            true => self.ledger.apply_speculatively(&entry, check),
            false => self.ledger.apply(&entry, check),
        }
        self.ledger.take_trails(usize::MAX);
        thread_time() - start
    }

    fn new_id(&self, random: &mut impl Rng) -> RequestId {
        RequestId::new(START_MILLIS + self.last.slot.0, random.random())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let Options { accounts, in_round, rounds, transit, forget_every } = Options::parse();
    let settings = Settings { account_memory: 4 << 30, id_memory: 1 << 30, ..Settings::default() };
    let mut ledger = Ledger::new(ShardId(0), &settings, HashKey::new([7; 16]), &Memory::default())?;
    ledger.leave_trails();
    let mut run = Run { ledger, last: Point::default(), answers: Digest::default() };
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    for first in (0..accounts).step_by(1_000) {
        let mut commands = Vec::new();
        for account in (first..first + 1_000).map(AccountId) {
            let id = run.new_id(random);
            Request { kind: Kind::OPEN, id, account, amount: 1 << 50, payload: &[0; 8] }
                .encode(&mut commands);
        }
        run.apply(&commands, Outcome::OK);
    }

    let (mut times, mut under_way) = ([Duration::ZERO; STEPS.len()], VecDeque::new());
    for round in 0..rounds + transit {
        if round < rounds {
            let mut commands = Vec::new();
            for _ in 0..in_round {
                let payer = if random.random_ratio(1, 3) { 0 } else { random.random_range(0..accounts) };
                let to = AccountId((payer + random.random_range(1..accounts)) % accounts);
                let (transfer, buffer) = (Instruction::Transfer { to, amount: 5_000 }, &mut [0; 16]);
                let request = transfer.request(AccountId(payer), run.new_id(random), buffer);
                request.sent_by("issuer", &mut Vec::new()).encode(&mut commands);
            }
            let before = run.last.slot;
            times[0] += run.apply(&commands, Outcome::IN_TRANSIT);
            under_way
                .push_back((commands, Vec::from_iter(run.ledger.transfers().debts(before, run.last.slot))));
        }
        let Some((commands, debts)) = under_way.pop_front_if(|_| round >= transit) else { continue };
        let deliveries = debts.iter().map(|it| Errand::Deliver(it.transfer, it.currency));
        times[1] += run.apply(&encoded(deliveries), Outcome::OK);
        times[2] += run.apply(&commands, Outcome::IN_TRANSIT);
        let (verdict, after) = (Outcome::OK, run.last.slot);
        let settlings = debts.iter().map(|it| Errand::Settle { transfer: it.transfer, verdict, after });
        times[3] += run.apply(&encoded(settlings), Outcome::OK);
        times[4] += run.apply(&commands, Outcome::OK);
        if round % forget_every == 0 {
            let (payers, payees, account) = (Buckets::ALL, Buckets::ALL, AccountId(0));
            let settled = Settled { payers, payees, before: debts[0].transfer.debited.next() };
            let errands =
                [Errand::Ask { payer: account, payees }, Errand::Forget { payee: account, settled, after }];
            times[5] += run.apply(&encoded(errands), Outcome::OK);
        }
    }
    for (step, time) in STEPS.iter().zip(times) {
        print!("{step} {:.0}, ", time.as_nanos() as f64 / (rounds * in_round) as f64);
    }
    println!("in ns for each transfer; digest of the answers: {:016x}", run.answers.0);
    Ok(())
}
