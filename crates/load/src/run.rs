//! A run from end to end: open, connect, load and settle, read, verify.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, ensure};
use client::Endpoints;
use config::Cluster;
use wire::Request;

use crate::audit::Audit;
use crate::clock::Clock;
use crate::conveyor::conveyor;
use crate::feed::{Feed, News, Supply};
use crate::gateways::{self, Gateways};
use crate::history::{Attempt, Share};
use crate::history_file::HistoryFile;
use crate::plan::{Accounts, Generated, Plan, Source};
use crate::progress::{Control, Progress, Stage};
use crate::recorder::Recorder;
use crate::report::Report;
use crate::sender::Sender;
use crate::sweep::{Question, Sweeper};
use crate::trace::TraceReader;
use crate::traffic::Traffic;

/// Batches of answers that may wait for the recorder: a third of a second at peak.
const QUEUED_ANSWER_BATCHES: usize = 1024;
/// A lane shares its room among gateways, so a sweep needs several to fill it.
const SWEEPING_GATEWAYS: u32 = 16;

/// A run, on threads of its own.
#[derive(Debug)]
pub struct Load {
    control: Arc<Control>,
    thread: JoinHandle<anyhow::Result<Report>>,
}

impl Load {
    /// Returns at once. The run begins by waiting for the cluster and opening the accounts.
    pub fn start(cluster: &Cluster, plan: Plan, source: Source) -> anyhow::Result<Self> {
        let generated = if let Source::Generated(generated) = source { Some(generated) } else { None };
        validate(&plan, generated)?;
        gateways::make_room_for(plan.gateways, cluster.grid.replicas)?;
        let addresses = cluster.nodes.iter().map(|node| &node.gateways);
        let endpoints = Endpoints::resolve(cluster.id, cluster.grid, addresses)?;
        let retry_window = Duration::from_millis(cluster.settings.retry_window_millis);
        let supply = match source {
            Source::Trace(input) => Supply::Trace(TraceReader::new(input, plan.gateways)),
            Source::Generated(generated) => Supply::Traffic(Box::new(Traffic::new(generated.shape(&plan)))),
        };
        let control = Arc::new(Control::default());
        let run =
            Run { endpoints, retry_window, plan, generated, clock: Clock::new(), control: control.clone() };
        Ok(Self { control, thread: named("load").spawn(move || run.run(supply))? })
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        *self.control.progress()
    }

    /// Waits until the load itself has started. False if the run failed before that; [`Load::wait`] says why.
    pub fn wait_until_started(&self) -> bool {
        while self.progress().stage < Stage::Loading && !self.is_finished() {
            thread::sleep(Duration::from_millis(1));
        }
        self.progress().stage >= Stage::Loading
    }

    /// Sends no further load. The run still settles, reads and reports.
    pub fn stop(&self) {
        self.control.stop();
    }

    /// Whether [`Load::wait`] would return at once.
    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// An error means that the load never started. What goes wrong later is in [`Report::failures`].
    pub fn wait(self) -> anyhow::Result<Report> {
        join(self.thread.join())
    }
}

fn validate(plan: &Plan, generated: Option<Generated>) -> anyhow::Result<()> {
    let Accounts { count, opening_balance, limit, profile_bytes } = plan.accounts;
    let most = Request::MAX_PROFILE_BYTES;
    ensure!(count > 0, "--accounts must be at least 1");
    ensure!(plan.gateways > 0, "--gateways must be at least 1");
    ensure!(opening_balance >= limit, "--opening-balance must not be below --limit");
    ensure!(usize::from(profile_bytes) <= most, "--profile-bytes must be at most {most}");
    ensure!(!plan.deadline.is_zero(), "--deadline-ms must be at least 1");
    ensure!((0.0..=1.0).contains(&plan.history_share), "--history-share must be from 0 to 1");
    if let Some(Generated { rate, hot_share, .. }) = generated {
        ensure!((0.01..=1e9).contains(&rate), "--rate must be from 0.01 to 1,000,000,000");
        ensure!((0.0..=1.0).contains(&hot_share), "--hot-share must be from 0 to 1");
    }
    Ok(())
}

fn named(name: &str) -> thread::Builder {
    thread::Builder::new().name(name.into())
}

fn join<T>(ended: thread::Result<T>) -> T {
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

struct Run {
    endpoints: Endpoints,
    retry_window: Duration,
    plan: Plan,
    generated: Option<Generated>,
    clock: Clock,
    control: Arc<Control>,
}

impl Run {
    fn run(&self, supply: Supply) -> anyhow::Result<Report> {
        let plan = &self.plan;
        let create =
            |path| HistoryFile::create(path).with_context(|| format!("cannot create {}", path.display()));
        let history = plan.history.as_deref().map(create).transpose()?;
        let mut report = Report {
            seed: self.generated.map(|generated| generated.seed),
            gateways: plan.gateways,
            threads: plan.senders(self.generated.map(|generated| generated.rate)),
            history_share: history.is_some().then_some(plan.history_share),
            ..Report::default()
        };
        let audit = self.prepare_accounts(&mut report)?;
        let mut recorder = Recorder::new(plan.accounts.count, history, Share::new(plan.history_share), audit);
        let gateways = self.connect(report.threads)?;

        let loaded = self.load(supply, gateways, &mut recorder, &mut report);
        if let Err(error) = loaded.and_then(|()| self.read_back(&mut recorder, &mut report)) {
            report.failures.push(format!("{error:#}"));
        }
        let (written, audited) = recorder.finish();
        if let Err(error) = written {
            report.failures.push(format!("the history is incomplete: {error}"));
        }
        if let Some(audited) = audited.as_ref().filter(|audited| audited.wrong > 0) {
            report.failures.push(format!(
                "{} balances are wrong: {}",
                audited.wrong,
                audited.examples.join("; ")
            ));
        }
        Ok(Report { audit: audited, ..report })
    }

    fn sweeper(&self, gateways: u32, patience: Duration) -> anyhow::Result<Sweeper<'_>> {
        let Self { clock, retry_window, .. } = *self;
        let gateways = Gateways::new(&self.endpoints, 0..gateways, self.plan.deadline, clock)?;
        Ok(Sweeper {
            gateways,
            accounts: self.plan.accounts,
            clock,
            control: &self.control,
            patience,
            retry_window,
        })
    }

    fn prepare_accounts(&self, report: &mut Report) -> anyhow::Result<Option<Audit>> {
        let mut sweeper = self.sweeper(SWEEPING_GATEWAYS, self.plan.wait)?;
        sweeper.gateways.wait_until_serving(self.plan.wait, &self.control)?;
        report.opened = sweeper.open_missing()?;
        let balances = self.plan.audit.then(|| sweeper.starting_balances(report.opened)).transpose()?;
        Ok(balances.map(|balances| Audit::new(balances, self.generated.is_some())))
    }

    /// The gateways of each sender, connected, so that no request's wait includes a handshake.
    fn connect(&self, senders: usize) -> anyhow::Result<Vec<Gateways<Attempt>>> {
        self.control.begin(Stage::Connecting, Some(self.plan.gateways.into()));
        let numbers = |sender: usize| (sender as u32..self.plan.gateways).step_by(senders);
        let create = |sender| Gateways::new(&self.endpoints, numbers(sender), self.plan.deadline, self.clock);
        let mut all = (0..senders).map(create).collect::<anyhow::Result<Vec<_>>>()?;
        let give_up_at = self.clock.now() + self.plan.wait;
        loop {
            let wake_at = self.clock.now() + Duration::from_millis(1);
            all.iter_mut().try_for_each(|gateways| gateways.turn(wake_at, |_, _| {}))?;
            let connected: usize = all.iter().map(Gateways::connected).sum();
            self.control.progress().done = connected as u64;
            if connected == self.plan.gateways as usize || self.control.is_stopped() {
                return Ok(all);
            }
            ensure!(
                self.clock.now() < give_up_at,
                "only {connected} of {} gateways could connect; check the nodes' limit on open files",
                self.plan.gateways
            );
        }
    }

    fn load(
        &self,
        supply: Supply,
        gateways: Vec<Gateways<Attempt>>,
        recorder: &mut Recorder,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let (clock, control) = (self.clock, &*self.control);
        let expected =
            self.generated.map(|generated| (generated.rate * generated.duration.as_secs_f64()) as u64);
        control.begin(Stage::Loading, expected);
        let news = Arc::new(News::default());
        let (feed, queues) = Feed::new(gateways.len(), news.clone());
        // Never joined: when the load is stopped, it may be waiting on a pipe.
        named("load-feed").spawn(move || feed.run(supply, clock))?;

        let (to_recorder, answers) = conveyor(QUEUED_ANSWER_BATCHES);
        let count = gateways.len() as u32;
        let (statistics, unsettled) = thread::scope(|scope| {
            let spawn = |(gateways, queue)| {
                let sender = Sender::new(gateways, count, clock, queue, to_recorder.clone());
                let run = move || sender.run(control, self.plan.settle).inspect_err(|_| control.stop());
                named("load-sender").spawn_scoped(scope, run).inspect_err(|_| control.stop())
            };
            let senders: Vec<_> = gateways.into_iter().zip(queues).map(spawn).collect();
            drop(to_recorder);
            let statistics = recorder.follow(&answers, &news, control);
            (statistics, senders.into_iter().map(|sender| join(sender?.join())).sum::<std::io::Result<u64>>())
        });

        report.stopped_early = control.is_stopped();
        let planned = self.generated.filter(|_| !report.stopped_early).map(|generated| generated.duration);
        report.summary = statistics.map(|it| it.summary(planned.unwrap_or_default())).unwrap_or_default();
        report.failures.extend(news.error.get().map(ToString::to_string));
        report.unsettled = unsettled.context("the gateways failed")?;
        ensure!(
            report.unsettled == 0,
            "{} requests were still unknown {} s after the load; `clockwork status` shows whether the cluster is \
             serving",
            report.unsettled,
            self.plan.settle.as_secs()
        );
        Ok(())
    }

    fn read_back(&self, recorder: &mut Recorder, report: &mut Report) -> anyhow::Result<()> {
        // The history names the gateway of each read, so there are no more here than the run has.
        let mut sweeper = self.sweeper(SWEEPING_GATEWAYS.min(self.plan.gateways), self.plan.settle)?;
        sweeper.sweep(
            Stage::ReadingLast,
            Question::Read,
            recorder.accounts_to_read().into_iter(),
            |read, _| {
                recorder.note_final_read(read);
                Ok(())
            },
        )?;
        report.profiles_verified = sweeper.verify_profiles(self.plan.verify_profiles)?;
        Ok(())
    }
}
