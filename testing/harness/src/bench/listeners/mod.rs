//! Measures one edge: authorizations over TLS, open loop, with every answer checked.
//!
//! Request `n` is due at `n / rate` and the connections take the calls in turn. Latency runs from that time, so a
//! connection that falls behind counts against the edge.

mod http;
mod iso8583;
mod report;

use std::net::TcpStream;
use std::num::NonZero;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use crate::rig::Harness;
use crate::{Layout, LocalEdge, Process};
use anyhow::{Context, bail};
use check::Record;
use client::{Client, Credentials, Endpoints, Options, Pending, Reply, Role};
use config::Address;
use edge::Stream;
pub use report::Report;
pub(super) use report::latency_ms;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tls::Session;
use tokio::time::Instant;
use types::{AccountId, Annotations, Currency, Grid, Outcome, Position, RequestId};
use zerocopy::FromZeros;

const GRID: Grid = Grid::new(2, 1);
const ACCOUNTS: u64 = 100_000;
/// Low enough that some payments are declined.
const OPENING_BALANCE: i64 = 50_000;
const LARGEST_AMOUNT: u64 = 10_000;
/// How many accounts are opened or read at a time.
const SWEEP: usize = 2_000;
const TIMEOUT: Duration = Duration::from_secs(60);

/// The options of `clockwork bench-edge`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The listener to measure
    #[arg(long)]
    listener: Listener,
    /// Authorizations a second
    #[arg(long, default_value = "50000")]
    rate: NonZero<u32>,
    /// How long to send
    #[arg(long, default_value = "10")]
    seconds: NonZero<u32>,
    /// The edge is kept to this many cores
    #[arg(long, default_value = "4")]
    cores: NonZero<usize>,
    /// [default: 2000 for HTTP, which has one request in flight on each, and 16 for ISO 8583]
    #[arg(long)]
    connections: Option<NonZero<usize>>,
    /// For HTTP: send batches of this many, and not single authorizations
    #[arg(long, value_name = "N")]
    batch: Option<NonZero<usize>>,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Listener {
    Http,
    Iso8583,
}

/// Runs the benchmark on processes of the `clockwork` at `binary`.
pub fn run(args: &Args, binary: &Path) -> anyhow::Result<Report> {
    anyhow::ensure!(args.batch.is_none() || args.listener == Listener::Http, "only HTTP has batches");
    net::host::raise_descriptor_limit();
    let parent = std::env::temp_dir();
    let layout = Layout::filling(GRID, net::host::usable_memory().min(8 << 30), &parent)?;
    let mut harness = Harness::create(binary, &parent, "bench-edge", &layout.set("log_bytes", "256MiB"))?;
    let mut edge = LocalEdge::new()?;
    (edge.is_secure, edge.cores) = (true, Some(args.cores));
    let address = if args.listener == Listener::Http { edge.http.clone() } else { edge.iso8583.clone() };
    harness.add_edge(edge);
    harness.start_all()?;
    harness.wait_until_in_service(GRID.nodes())?;
    harness.wait("the edge listens", |harness| Ok(!harness.local().is_edge_starting()))?;

    let issuer = harness.cluster().credentials_for(Role::Issuer)?;
    let nodes = harness.cluster().nodes.iter().map(|node| &node.gateways);
    let client = Client::connect(Endpoints::resolve(issuer.clone(), GRID, nodes)?, Options::default())?;
    let (client, clock) = (client.with_timeout(TIMEOUT), Clock::start()?);
    let in_euros =
        client.with_annotations(&Annotations { currency: Currency::new(978), ..Annotations::default() });
    sweep(ACCOUNTS, clock, |account| in_euros.open(account, client.new_id(), OPENING_BALANCE, 0, &[]))?;

    let gateway = harness.cluster().credentials_for(Role::Gateway)?;
    let connections =
        args.connections.map_or(if args.listener == Listener::Http { 2_000 } else { 16 }, NonZero::get);
    let sessions =
        (0..connections).map(|_| connect(&address, &gateway, &issuer)).collect::<Result<_, _>>()?;
    let pid = harness.local().pid(Process::Edge).context("the edge has ended")?;
    leave_cores_of(pid)?;
    let spent_before = report::processor_seconds(pid)?;
    let load = tokio::runtime::Runtime::new()?.block_on(send(args, sessions, clock))?;
    let spent = report::processor_seconds(pid)? - spent_before;

    let reads = sweep(ACCOUNTS, clock, |account| client.balance(account))?;
    let verdict = check::check_all(&[&load, &reads], &check::Terms::new(ACCOUNTS, OPENING_BALANCE, 0))?;
    Ok(Report::new(args.rate.get(), &load, spent, &verdict))
}

/// Keeps this thread, and those that it starts, off the cores of another process, unless that leaves them fewer than it has.
fn leave_cores_of(pid: u32) -> anyhow::Result<()> {
    let (theirs, mut ours) = (sched_getaffinity(Pid::from_raw(pid.cast_signed()))?, sched_getaffinity(None)?);
    (0..CpuSet::MAX_CPU).filter(|&core| theirs.is_set(core)).for_each(|core| ours.unset(core));
    if ours.count() >= theirs.count() {
        sched_setaffinity(None, &ours)?;
    }
    Ok(())
}

/// Sends a request for every account, beside the edge. The records are those of final reads.
pub(super) fn sweep(
    count: u64,
    clock: Clock,
    send: impl Fn(AccountId) -> Pending,
) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    for first in (1..=count).step_by(SWEEP) {
        let (accounts, at_ns) = ((first..=count).take(SWEEP), clock.now());
        for (account, pending) in accounts.map(|it| (it, send(AccountId(it)))).collect::<Vec<_>>() {
            let Reply::Decided(decision) = pending.wait() else { bail!("the cluster does not answer") };
            let (kind, phase) = (check::Kind::READ, Record::FINAL_READ);
            let mut record = Record { at_ns, sent_ns: at_ns, account, kind, phase, ..Record::new_zeroed() };
            note_answer(&mut record, clock, decision.outcome, decision.position, decision.balance);
            records.push(record);
        }
    }
    Ok(records)
}

fn connect(
    address: &Address,
    caller: &Credentials,
    edge: &Credentials,
) -> anyhow::Result<(TcpStream, Session)> {
    let mut socket = TcpStream::connect(address.resolve()?)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let mut session = Session::connect(caller, edge.identity())?;
    anyhow::ensure!(session.shake_hands(&mut socket)?, "the edge does not answer");
    // Our last words wait for the first request, which may come later than the edge's timeout.
    session.finish_handshake(&mut socket)?;
    Ok((socket, session))
}

async fn send(args: &Args, sessions: Vec<(TcpStream, Session)>, clock: Clock) -> anyhow::Result<Vec<Record>> {
    let (rate, connections) = (u64::from(args.rate.get()), sessions.len());
    let (count, batch) = (rate * u64::from(args.seconds.get()), args.batch.map(NonZero::get));
    let in_a_call = batch.unwrap_or(1);
    let start_ns = clock.now() + 1_000_000_000;
    let mut tasks = tokio::task::JoinSet::new();
    for (gateway, (socket, session)) in (0..).zip(sessions) {
        let (stream, listener) = (Stream::new(socket, Some(session))?, args.listener);
        let firsts = (u64::from(gateway) * in_a_call as u64..count).step_by(connections * in_a_call);
        let numbers = firsts.flat_map(move |first| (first..count).take(in_a_call));
        tasks.spawn(async move {
            let records = numbers.map(|it| payment(start_ns + it * 1_000_000_000 / rate, gateway)).collect();
            match listener {
                Listener::Http => http::converse(stream, records, batch, clock).await,
                Listener::Iso8583 => iso8583::converse(stream, records, clock).await,
            }
        });
    }
    Ok(tasks.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat())
}

fn payment(at_ns: u64, gateway: u32) -> Record {
    let (account, amount) = (rand::random_range(1..=ACCOUNTS), rand::random_range(1..=LARGEST_AMOUNT));
    Record { at_ns, account, amount, gateway, kind: check::Kind::AUTHORIZE, ..Record::new_zeroed() }
}

pub(super) fn note_sending(record: &mut Record, clock: Clock, id: RequestId) {
    (record.id_high, record.id_low, record.sent_ns) = ((id.0 >> 64) as u64, id.0 as u64, clock.now());
}

pub(super) fn note_answer(
    record: &mut Record,
    clock: Clock,
    outcome: Outcome,
    position: Position,
    balance: i64,
) {
    (record.answered_ns, record.outcome) = (clock.now(), check::Outcome(outcome.0));
    (record.slot, record.place, record.balance) = (position.slot.0, position.place, balance);
}

/// Unix nanoseconds that never step.
#[derive(Clone, Copy)]
pub(super) struct Clock {
    started: Instant,
    started_ns: u64,
}

impl Clock {
    pub(super) fn start() -> anyhow::Result<Self> {
        Ok(Self { started: Instant::now(), started_ns: UNIX_EPOCH.elapsed()?.as_nanos() as u64 })
    }

    pub(super) fn now(self) -> u64 {
        self.started_ns + self.started.elapsed().as_nanos() as u64
    }

    async fn wait_until(self, due_ns: u64) {
        if self.now() < due_ns {
            tokio::time::sleep_until(self.started + Duration::from_nanos(due_ns - self.started_ns)).await;
        }
    }
}
