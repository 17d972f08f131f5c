//! Measures transfers between shards, open loop, and checks that no money was made or lost.
//!
//! Transfer `n` is due at `n / rate`, and its latency runs from then until the client has its last answer. One funding account pays
//! a third of them.

use std::fmt;
use std::num::NonZero;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use check::{Class, Record};
use client::{Client, Completion, Driver, Endpoints, GatewayIndex, Options, Role};
use config::Cluster;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Serialize;
use types::{AccountId, Grid, HashKey, Instruction, RequestId, ShardMap};
use zerocopy::FromZeros;

use super::listeners::{Clock, latency_ms, note_answer, note_sending, sweep};
use crate::Layout;
use crate::rig::Harness;

const TIMEOUT: Duration = Duration::from_secs(60);
const GATEWAYS_ON_A_THREAD: usize = 4;
/// The transfers that are due in this time are checked, but not measured.
const WARMING: Duration = Duration::from_secs(2);

/// The options of `clockwork bench-transfers`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Transfers a second
    #[arg(long, default_value = "100000")]
    rate: NonZero<u32>,
    /// How long to measure
    #[arg(long, default_value = "10")]
    seconds: NonZero<u32>,
    /// Each has two replicas. Every transfer is between two of them
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..=16))]
    shards: u16,
    /// How many accounts there are
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1_000..=8_000_000))]
    accounts: u64,
    /// The threads that send
    #[arg(long, default_value = "4")]
    threads: NonZero<u32>,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
}

/// Transfers among the accounts from 1 on, whose limit is 0.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// How many accounts there are.
    pub accounts: u64,
    /// What each is opened with.
    pub opening_balance: i64,
    /// Transfers a second.
    pub rate: u32,
    /// The threads that send.
    pub threads: u32,
    /// With a map, each transfer is between two of its shards. Without, some are to an account that does not exist.
    pub across: Option<ShardMap>,
    /// It decides each thread's payers, payees and amounts.
    pub seed: u64,
}

/// The figures of one run.
#[derive(Debug, Serialize)]
pub struct Report {
    offered_per_s: u32,
    ok_per_s: f64,
    not_ok: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    /// Whether every promise was kept.
    pub is_clean: bool,
    check: String,
}

/// Runs the benchmark on processes of the `clockwork` at `binary`.
pub fn run(args: &Args, binary: &Path) -> Result<Report> {
    net::host::raise_descriptor_limit();
    let (parent, grid) = (std::env::temp_dir(), Grid::new(2, args.shards));
    let key = HashKey::derived_from(&rand::random::<[u8; 16]>());
    let layout = Layout::filling(grid, net::host::usable_memory().min(16 << 30), &parent)?;
    let layout = layout.hashed_with(key).set("log_bytes", "1GiB");
    let mut harness = Harness::create(binary, &parent, "bench-transfers", &layout)?;
    harness.start_all()?;
    harness.wait_until_in_service(grid.nodes())?;
    let traffic = Traffic {
        accounts: args.accounts,
        opening_balance: 1 << 50,
        rate: args.rate.get(),
        threads: args.threads.get(),
        across: Some(ShardMap::new(key, args.shards)),
        seed: rand::random(),
    };
    let (cluster, length) = (harness.cluster(), Duration::from_secs(args.seconds.get().into()));
    traffic.open(cluster)?;
    let load = traffic.send(cluster, WARMING + length, &AtomicBool::new(false))?;
    let oks = load.iter().filter(|it| it.outcome == check::Outcome::OK).count();
    println!("polls {:.2}", types::POLLS.load(Ordering::Relaxed) as f64 / oks as f64);
    let verdict = traffic.check(cluster, &load)?;

    let first_due = load.iter().map(|it| it.at_ns).min().unwrap_or_default() + WARMING.as_nanos() as u64;
    let (ok, others): (Vec<&Record>, _) =
        load.iter().filter(|it| it.at_ns >= first_due).partition(|it| it.outcome == check::Outcome::OK);
    let last_answer = ok.iter().map(|it| it.answered_ns).max().unwrap_or(u64::MAX);
    let mut latencies = Vec::from_iter(ok.iter().map(|it| it.answered_ns - it.at_ns));
    latencies.sort_unstable();
    Ok(Report {
        offered_per_s: traffic.rate,
        ok_per_s: ok.len() as f64 * 1e9 / (last_answer - first_due) as f64,
        not_ok: others.len(),
        p50_ms: latency_ms(&latencies, 50),
        p99_ms: latency_ms(&latencies, 99),
        max_ms: latency_ms(&latencies, 100),
        is_clean: verdict.is_clean(),
        check: verdict.to_string(),
    })
}

fn endpoints(cluster: &Cluster) -> Result<Endpoints> {
    Ok(Endpoints::follow(cluster.credentials_for(Role::Issuer)?, cluster.follow_gateways())?)
}

fn connect(cluster: &Cluster) -> Result<Client> {
    Ok(Client::connect_within(endpoints(cluster)?, Options::default(), TIMEOUT)?.with_timeout(TIMEOUT))
}

impl Traffic {
    /// Opens the accounts.
    pub fn open(&self, cluster: &Cluster) -> Result<()> {
        let client = connect(cluster)?;
        let open = |account| client.open(account, client.new_id(), self.opening_balance, 0, &[]);
        sweep(self.accounts, Clock::start()?, open).map(drop)
    }

    /// Sends transfers for so long, or until it must `stop`, and waits for the end of each.
    pub fn send(&self, cluster: &Cluster, length: Duration, stop: &AtomicBool) -> Result<Vec<Record>> {
        let clock = Clock::start()?;
        let connect = |thread| {
            let mut driver = Driver::new(endpoints(cluster)?)?;
            for number in (thread * GATEWAYS_ON_A_THREAD as u32..).take(GATEWAYS_ON_A_THREAD) {
                driver.add_gateway(Options { number, ..Options::default() });
            }
            driver.wait_until_serving(TIMEOUT)?;
            Ok(driver)
        };
        let drivers = (0..self.threads).map(connect).collect::<Result<Vec<_>>>()?;
        let (start_ns, count) = (clock.now(), (length.as_secs_f64() * f64::from(self.rate)) as u64);
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..).zip(drivers).map(|(thread, driver)| {
                let numbers = (thread..count).step_by(self.threads as usize);
                let due = numbers.map(move |it| start_ns + it * 1_000_000_000 / u64::from(self.rate));
                let random = Xoshiro256PlusPlus::seed_from_u64(self.seed ^ thread);
                scope.spawn(move || {
                    self.drive(driver, due.take_while(|_| !stop.load(Ordering::Relaxed)), random, clock)
                })
            }));
            let histories = threads.into_iter().map(|it| it.join().expect("a sender does not panic"));
            Ok(histories.collect::<Result<Vec<_>>>()?.concat())
        })
    }

    /// Reads every account, and holds that and the `history` of all transfers since their opening to the promises.
    pub fn check(&self, cluster: &Cluster, history: &[Record]) -> Result<check::Report> {
        ensure!(
            history.iter().all(|it| it.class() != Class::Unknown),
            "a transfer has not ended in {TIMEOUT:?}"
        );
        let terms = check::Terms::new(self.accounts, self.opening_balance, 0);
        Ok(check::check_transfers(&[history, &self.read(cluster)?].concat(), &terms, true))
    }

    /// Reads every account.
    pub fn read(&self, cluster: &Cluster) -> Result<Vec<Record>> {
        let client = connect(cluster)?;
        sweep(self.accounts, Clock::start()?, |account| client.balance(account))
    }

    fn drive(
        &self,
        mut driver: Driver<usize>,
        due: impl Iterator<Item = u64>,
        mut random: impl Rng,
        clock: Clock,
    ) -> Result<Vec<Record>> {
        let mut records = Vec::with_capacity(due.size_hint().1.unwrap_or(0).min(1 << 24));
        let (mut due, mut ended) = (due.fuse().peekable(), 0);
        let end = |records: &mut Vec<Record>, ended: &mut usize, it: Completion<usize>| {
            note_answer(&mut records[it.token], clock, it.outcome, it.position, it.balance);
            *ended += 1;
        };
        while due.peek().is_some() || ended < records.len() {
            let (now_ns, deadline) = (clock.now(), driver.now() + TIMEOUT);
            while let Some(at_ns) = due.next_if(|&it| it <= now_ns) {
                let mut record = self.draw(at_ns, &mut random);
                let id = RequestId::new(at_ns / 1_000_000, random.random());
                note_sending(&mut record, clock, id);
                let transfer =
                    Instruction::Transfer { to: AccountId(record.detail().into()), amount: record.amount };
                let (buffer, token) = (&mut [0; 16], records.len());
                let request = transfer.request(AccountId(record.account), id, buffer);
                records.push(record);
                if let Err(refusal) =
                    driver.submit(GatewayIndex(token % GATEWAYS_ON_A_THREAD), request, deadline, token)
                {
                    end(&mut records, &mut ended, refusal);
                }
            }
            driver
                .poll(driver.now() + Duration::from_micros(250), |_, it| end(&mut records, &mut ended, it))?;
        }
        Ok(records)
    }

    fn draw(&self, at_ns: u64, random: &mut impl Rng) -> Record {
        let payer = if random.random_ratio(1, 3) { 1 } else { random.random_range(1..=self.accounts) };
        let is_fit = |&payee: &u64| match &self.across {
            Some(map) => {
                payee <= self.accounts && map.shard_for(AccountId(payee)) != map.shard_for(AccountId(payer))
            }
            None => payee != payer,
        };
        let payee = std::iter::repeat_with(|| random.random_range(1..=self.accounts + 1))
            .find(is_fit)
            .expect("endless");
        let (kind, amount) = (check::Kind::TRANSFER, random.random_range(1..=10_000));
        Record { at_ns, account: payer, amount, kind, ..Record::new_zeroed() }.with_detail(payee as u32)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, ok_per_s, not_ok, p50_ms, p99_ms, max_ms, check, .. } = self;
        writeln!(f, "offered  {offered_per_s}/s")?;
        writeln!(f, "ok       {ok_per_s:.0}/s, and {not_ok} refused or declined")?;
        write!(f, "latency  p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, longest {max_ms:.1} ms\n{check}")
    }
}
