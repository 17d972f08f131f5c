//! `clockwork demo`: the whole system in one short scenario, on real processes.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, bail, ensure};
use client::{Client, Decision, Pending, Reply};
use harness::{Layout, LocalCluster};
use load::{Accounts, Generated, Load, Plan, Source, Stage};
use types::{AccountId, Grid, NodeId, NodeSet, RequestId};

use super::request::connect;
use crate::output::{count, one_sentence, say};
use crate::stop::Stop;

const GRID: Grid = Grid { spares: 1, ..Grid::new(2, 1) };
const VICTIM: NodeId = NodeId(0);
const SURVIVOR: NodeId = NodeId(1);
/// The card that the scenario follows. The load keeps to other accounts.
const CARD: AccountId = AccountId(4242_4242_4242_4242);
const ACCOUNTS: Accounts = Accounts { count: 20_000, opening_balance: 100_000, limit: 0, profile_bytes: 0 };
const GATEWAYS: u32 = 16;
/// How long each phase of the load lasts.
const PHASE: Duration = Duration::from_millis(1_500);
/// Longer than anything should take, even on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(30);
const INTERRUPTED: u8 = 130;

pub fn run() -> anyhow::Result<ExitCode> {
    let stop = Stop::on_signals()?;
    let folder = tempfile::Builder::new().prefix("clockwork-demo-").tempdir();
    let folder =
        folder.context("cannot create a temporary folder; set TMPDIR to a place with 100 MB free")?;
    let began = Instant::now();
    match tell(folder.path(), &stop) {
        _ if stop.is_asked() => {
            say!("\nInterrupted. Every process is stopped, and their files are removed.");
            Ok(INTERRUPTED.into())
        }
        Err(error) => bail!("{}; the logs are kept in {}", one_sentence(&error), folder.keep().display()),
        Ok(()) => {
            folder.close()?;
            say!(
                "\nDone in {:.0} s. Every process is stopped, and their files are removed.",
                began.elapsed().as_secs_f64()
            );
            say!("For a cluster of your own to try: clockwork dev --dir ledger");
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn tell(folder: &Path, stop: &Stop) -> anyhow::Result<()> {
    let mut demo = Demo::start(folder, stop)?;
    let coffee = demo.pay_by_hand()?;
    let load = demo.start_load()?;
    demo.kill_a_replica()?;
    demo.bring_it_back()?;
    demo.finish_load(load)?;
    demo.ask_it_alone(&coffee)?;
    demo.check_history()
}

struct Demo<'a> {
    client: Client,
    local: LocalCluster,
    history: PathBuf,
    stop: &'a Stop,
}

/// An authorization, with the answer that every retry of it must get.
struct Purchase {
    id: RequestId,
    amount: u64,
    answer: Decision,
}

impl<'a> Demo<'a> {
    fn start(folder: &Path, stop: &'a Stop) -> anyhow::Result<Self> {
        say!("1. Start two replicas, a spare, and three voters to break ties between them");
        let began = Instant::now();
        let mut local = LocalCluster::create(&env::current_exe()?, folder, &Layout::small(GRID))?;
        local.start_all()?;
        local.wait_until_serving(GRID.processes(), TIMEOUT)?;
        let issuer = local.cluster().credentials_for(client::Role::Issuer)?;
        let client = connect(local.cluster(), issuer)?.with_timeout(TIMEOUT);
        say!("   r0s0 and r1s0 are serving after {} ms.", began.elapsed().as_millis());
        Ok(Self { client, local, history: folder.join("history"), stop })
    }

    fn pay_by_hand(&self) -> anyhow::Result<Purchase> {
        say!("\n2. Pay with one card. Each answer is on both disks before it is given");
        let client = &self.client;
        self.show("open the card with $100.00", client.open(CARD, client.new_id(), 10_000, 0, &[]))?;
        let (id, amount) = (client.new_id(), 450);
        let coffee =
            Purchase { id, amount, answer: self.show("coffee, $4.50", client.authorize(CARD, id, amount))? };
        self.retry(&coffee)?;
        self.show("a bicycle, $899.00", client.authorize(CARD, client.new_id(), 89_900))?;
        let taxi = client.new_id();
        self.show("a taxi, $32.00", client.authorize(CARD, taxi, 3_200))?;
        self.show("the taxi is reversed", client.reverse(CARD, taxi))?;
        Ok(coffee)
    }

    fn retry(&self, Purchase { id, amount, answer }: &Purchase) -> anyhow::Result<()> {
        let again = self.show("the coffee again, same ID", self.client.authorize(CARD, *id, *amount))?;
        ensure!(
            Decision { node: answer.node, ..again } == *answer,
            "a retry got another answer than the first"
        );
        Ok(())
    }

    fn start_load(&self) -> anyhow::Result<Load> {
        let rate = thread::available_parallelism().map_or(1, |cores| cores.get().min(10) as u64) * 10_000;
        say!(
            "\n3. Send {} requests a second from {GATEWAYS} gateways, to {} accounts",
            count(rate),
            count(ACCOUNTS.count.into())
        );
        let plan = Plan { history: Some(self.history.clone()), ..Plan::new(ACCOUNTS, GATEWAYS) };
        let traffic = Generated::new(rate as f64, 2 * TIMEOUT, rand::random());
        let load = Load::start(self.local.cluster(), plan, Source::Generated(traffic))?;
        self.wait_until(|| load.is_finished() || load.progress().stage >= Stage::Loading)?;
        self.let_a_phase_pass()?;
        say!("   {} decided so far.", count(load.progress().counts.decided));
        Ok(load)
    }

    fn kill_a_replica(&mut self) -> anyhow::Result<()> {
        say!("\n4. kill -9 r0s0, in the middle of that");
        let killed = Instant::now();
        self.local.kill(VICTIM);
        self.show("lunch, $12.00", self.client.authorize(CARD, self.client.new_id(), 1_200))?;
        say!(
            "   That answer came {} ms after the kill. The spare now syncs each answer too, as a witness.",
            killed.elapsed().as_millis()
        );
        self.let_a_phase_pass()
    }

    fn bring_it_back(&mut self) -> anyhow::Result<()> {
        say!("\n5. Restart r0s0. It answers nothing until it has caught up");
        let restarted = Instant::now();
        self.local.start(VICTIM)?;
        self.local.wait_until_serving(GRID.nodes(), TIMEOUT)?;
        say!("   It is serving again after {} ms.", restarted.elapsed().as_millis());
        self.let_a_phase_pass()
    }

    fn finish_load(&self, load: Load) -> anyhow::Result<()> {
        say!("\n6. End the load");
        load.stop();
        self.wait_until(|| load.is_finished())?;
        let report = load.wait()?;
        ensure!(report.failures.is_empty(), "the load failed: {}", report.failures.join("; "));
        let (summary, figures) = (&report.summary, &report.summary.figures);
        say!(
            "   {} requests decided, {} refused, {} unknown.",
            count(summary.decided),
            figures.refused,
            figures.unknown
        );
        say!(
            "   Median latency was {:.1} ms. The highest, crash included, was {:.0} ms.",
            figures.p50_ms,
            figures.max_decided_ms
        );
        Ok(())
    }

    fn ask_it_alone(&mut self, coffee: &Purchase) -> anyhow::Result<()> {
        say!(
            "\n7. Destroy r1s0, disk and all. The replica that came back must know everything, even the lunch that it missed"
        );
        self.local.wait_until_serving(GRID.nodes(), TIMEOUT)?;
        self.local.wipe(SURVIVOR)?;
        self.local.wait_until_serving(NodeSet::only(VICTIM), TIMEOUT)?;
        self.retry(coffee)?;
        let balance = self.show("read the balance", self.client.balance(CARD))?.balance;
        ensure!(balance == 10_000 - 450 - 1_200, "the card's balance is wrong");
        Ok(())
    }

    fn check_history(&self) -> anyhow::Result<()> {
        say!("\n8. Check every answer of the load against the promises");
        let terms = ACCOUNTS.terms();
        let report = check::check(check::HistoryFile::open(&self.history)?.records(), &terms)?;
        for line in report.to_string().lines() {
            say!("   {line}");
        }
        ensure!(report.is_clean(), "a promise was broken");
        Ok(())
    }

    /// Waits for an answer about the card, and prints it on one line.
    fn show(&self, what: &str, pending: Pending) -> anyhow::Result<Decision> {
        // Ctrl-C ends the nodes too, and then no answer will come.
        self.wait_until(|| pending.is_ready())?;
        let decision = match pending.wait() {
            Reply::Decided(decision) => decision,
            Reply::Refused(outcome) => bail!("\"{what}\" was refused as {outcome}"),
            Reply::Unknown => bail!("\"{what}\" got no answer"),
        };
        let Decision { outcome, balance, position, node, .. } = decision;
        let verdict = if decision.is_ok() { "approved".into() } else { format!("declined: {outcome}") };
        let dollars = format!("${}.{:02}", balance / 100, balance % 100);
        say!(
            "   {what:<28}{verdict:<29}{dollars:>7} left   slot {:<6} via {}",
            position.slot,
            GRID.name(node)
        );
        Ok(decision)
    }

    fn let_a_phase_pass(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        self.wait_until(|| began.elapsed() >= PHASE)
    }

    fn wait_until(&self, is_over: impl Fn() -> bool) -> anyhow::Result<()> {
        while !is_over() {
            ensure!(!self.stop.is_asked(), "interrupted");
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}
