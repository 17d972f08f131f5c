//! A run from end to end: open, connect, load and settle, read, verify.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, ensure};
use client::Endpoints;
use config::Cluster;
use crossbeam_channel::bounded;
use wire::{AccountId, Request, UnixTime};

use crate::accounts::{numbered, was_opened};
use crate::audit::{Audit, Audited};
use crate::clock::Clock;
use crate::conveyor::{Loader, Unloader, conveyor};
use crate::crew::{Crew, Hand};
use crate::feed::{Feed, News, Supply};
use crate::gateways::{self, Gateways};
use crate::history::{Exchange, Share};
use crate::history_file::{HistoryFile, PackingHistory};
use crate::part::Part;
use crate::plan::{Accounts, Generated, Plan, Source};
use crate::progress::{Control, Progress, Stage};
use crate::recorder::{History, QUEUED_BATCHES, Recorder};
use crate::report::Report;
use crate::sender::Sender;
use crate::statistics::Statistics;
use crate::sweep::{Question, Sweeper};
use crate::trace::{Arrival, TraceReader};
use crate::traffic::HOT_ACCOUNT;
use crate::traffic::Mix;

/// A lane shares its room among gateways, so a sweep needs several to fill it.
const SWEEPING_GATEWAYS: u32 = 16;
const SWEEPING_GATEWAYS_OF_ALL_PARTS: u32 = 128;

/// A run, on threads of its own.
#[derive(Debug)]
pub struct Load {
    control: Arc<Control>,
    thread: JoinHandle<anyhow::Result<Report>>,
}

impl Load {
    /// Returns at once. The run begins by waiting for the cluster and opening the accounts.
    pub fn start(cluster: &Cluster, plan: Plan, source: Source) -> anyhow::Result<Self> {
        let steps = source.steps().to_vec();
        validate(&plan, &steps)?;
        gateways::make_room_for(plan.part().among(plan.gateways).len() as u32, cluster.grid.replicas)?;
        let credentials = cluster.credentials_for(client::Role::Issuer)?.watch()?;
        let endpoints = Endpoints::follow(credentials.clone(), cluster.follow_gateways())?;
        let retry_window = Duration::from_millis(cluster.settings.retry_window_millis);
        let control = Arc::new(Control::default());
        let senders = plan.senders(steps.iter().map(|step| step.rate).reduce(f64::max));
        let clock = Clock::new();
        let run = Run { endpoints, retry_window, plan, steps, senders, clock, control: control.clone() };
        let thread = named("load").spawn(move || {
            host::avoid_disk_interrupts();
            match run.plan.sharing.clone() {
                Some(sharing) => run.run_as_part(&sharing, credentials, source),
                None => run.run(source),
            }
        })?;
        Ok(Self { control, thread })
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

    /// Stops the load, and neither settles nor reads, for a cluster that is gone. The history still gets every
    /// request that was sent, by its deadline.
    pub fn abandon(&self) {
        self.control.abandon();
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

fn validate(plan: &Plan, steps: &[Generated]) -> anyhow::Result<()> {
    let Accounts { count, opening_balance, limit, profile_bytes } = plan.accounts;
    let most = Request::MAX_PROFILE_BYTES;
    ensure!(plan.gateways > 0, "--gateways must be at least 1");
    ensure!(plan.gateways >= plan.part().count(), "--gateways must be at least the number of parts");
    ensure!(
        !plan.audit || plan.sharing.is_none(),
        "with --part it is --history that audits every balance; drop --audit"
    );
    ensure!(opening_balance >= limit, "--opening-balance must not be below --limit");
    ensure!(usize::from(profile_bytes) <= most, "--profile-bytes must be at most {most}");
    ensure!(!plan.deadline.is_zero(), "--deadline-ms must be at least 1");
    ensure!((0.0..=1.0).contains(&plan.history_share), "--history-share must be from 0 to 1");
    for &Generated { rate, hot_share, mix, .. } in steps {
        ensure!(
            !plan.audit || mix != Mix::Cards,
            "--audit cannot follow holds; use --history and `clockwork check`"
        );
        ensure!(count > 0, "generated traffic needs --accounts of at least 1");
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

/// The heap that a failover's backlog needs. The first touch of memory is slow, and would come at the worst moment.
fn backlog_mebibytes(gateways: usize) -> usize {
    const GATEWAYS_PER_MEBIBYTE: usize = 5;
    const MOST: usize = 96;
    gateways.div_ceil(GATEWAYS_PER_MEBIBYTE).min(MOST)
}

/// How many requests were left unknown.
type Unsettled = io::Result<u64>;

/// What became of the load itself.
pub(crate) struct Sent {
    /// `None` if it was stopped before it had a start.
    pub statistics: Option<Statistics>,
    pub unsettled: Unsettled,
    pub trace_error: Option<String>,
}

pub(crate) struct Run {
    endpoints: Endpoints,
    pub retry_window: Duration,
    pub plan: Plan,
    /// Empty for a trace.
    pub steps: Vec<Generated>,
    /// How many threads the gateways share.
    pub senders: usize,
    pub clock: Clock,
    pub control: Arc<Control>,
}

impl Run {
    fn run(&self, source: Source) -> anyhow::Result<Report> {
        let plan = &self.plan;
        let history = plan.history.as_deref().map(|path| self.create_history(path)).transpose()?;
        let opened = self.open_accounts()?;
        self.rest_after(opened)?;
        let audit =
            plan.audit.then(|| self.sweeper(Stage::ReadingFirst)?.starting_balances(opened)).transpose()?;
        let audit = audit.map(|balances| Audit::new(balances, !self.steps.is_empty()));
        let mut recorder = Recorder::new(plan.accounts.count, history, Share::new(plan.history_share), audit);
        let sent = self.load(source, &mut recorder, |connected| connected.map(|()| None))?;

        let stopped_early = self.control.is_stopped();
        let steps: Vec<_> = self.steps.iter().filter(|_| !stopped_early).map(|step| step.duration).collect();
        let mut report = Report {
            summary: sent.statistics.map(|statistics| statistics.summary(&steps)).unwrap_or_default(),
            seed: self.steps.first().map(|step| step.seed),
            gateways: plan.gateways,
            threads: self.senders,
            opened,
            stopped_early,
            history_share: plan.history.as_ref().map(|_| plan.history_share),
            failures: sent.trace_error.into_iter().collect(),
            ..Report::default()
        };
        if let Err(error) = self.read_back(sent.unsettled, &mut recorder, &mut report) {
            report.failures.push(format!("{error:#}"));
        }
        let (history, audit) = recorder.finish();
        if let Some(PackingHistory { file, packed }) = history {
            report.packed = packed;
            report
                .failures
                .extend(file.finish().err().map(|error| format!("the history is incomplete: {error}")));
        }
        if let Some(Audited { wrong: wrong @ 1.., examples, .. }) = &audit {
            report.failures.push(format!("{wrong} balances are wrong: {}", examples.join("; ")));
        }
        Ok(Report { audit, ..report })
    }

    /// Opening accounts writes several times faster than the peak does, and a disk that is still flushing that
    /// would be measured in place of the load.
    fn rest_after(&self, opened: u64) -> anyhow::Result<()> {
        const ACCOUNTS_FOR_A_SECOND: u64 = 2_500_000;
        const LONGEST_SECONDS: u64 = 35;
        self.control.begin(Stage::Resting, None);
        for _ in 0..(opened / ACCOUNTS_FOR_A_SECOND).min(LONGEST_SECONDS) {
            self.control.check_not_stopped_before_load()?;
            thread::sleep(Duration::from_secs(1));
        }
        Ok(())
    }

    /// How many this part will send, which is not known of a trace.
    fn expected_requests(&self) -> Option<u64> {
        self.steps.iter().map(|step| step.expected_requests(self.plan.part())).reduce(u64::saturating_add)
    }

    fn create_history(&self, path: &Path) -> anyhow::Result<PackingHistory> {
        let mut file = HistoryFile::create(path, self.plan.history_reserve)
            .with_context(|| format!("cannot create {}", path.display()))?;
        let requests = self.expected_requests().unwrap_or(0);
        let expected = requests as f64 * self.plan.history_share * Exchange::BYTES as f64;
        file.keep_in_memory(self.plan.history_memory, expected as u64)?;
        let packs = self.plan.packs_hot_account && !self.steps.is_empty();
        Ok(PackingHistory {
            file,
            packed: packs.then(|| check::Packed::new(HOT_ACCOUNT.0, self.clock.now().0)),
        })
    }

    fn sweeper(&self, stage: Stage) -> anyhow::Result<Sweeper<'_>> {
        let (clock, retry_window, part) = (self.clock, self.retry_window, self.plan.part());
        let count = (SWEEPING_GATEWAYS_OF_ALL_PARTS / part.count()).clamp(2, SWEEPING_GATEWAYS);
        let (count, patience) = match stage {
            // The history names the gateway of each read, so there are no more here than the run has.
            Stage::ReadingLast | Stage::VerifyingProfiles => {
                (count.min(self.plan.gateways), self.plan.settle)
            }
            _ => (count, self.plan.wait),
        };
        let numbers = part.index() * count..(part.index() + 1) * count;
        let gateways = Gateways::new(&self.endpoints, numbers, self.plan.deadline, clock)?;
        let (accounts, control) = (self.plan.accounts, &*self.control);
        Ok(Sweeper { gateways, accounts, part, clock, control, patience, retry_window })
    }

    /// Asks each account, on as many threads as their number is worth. `sink` gets the decided exchanges, a batch
    /// at a time, and its first error ends the sweep.
    pub fn sweep_together(
        &self,
        (stage, question): (Stage, Question),
        accounts: impl ExactSizeIterator<Item = AccountId> + Clone + Sync,
        sink: impl FnMut(&Exchange) -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<()> {
        const BATCH: usize = 1024;
        self.control.begin(stage, Some(accounts.len() as u64));
        let sink = Mutex::new(sink);
        let hand_over = |batch: &mut Vec<Exchange>| {
            let mut sink = sink.lock().expect("no sink panics");
            batch.drain(..).try_for_each(|exchange| sink(&exchange))
        };
        Crew::for_accounts(accounts.len()).work(|hand: Hand<'_>| {
            let mut batch = Vec::new();
            self.sweeper(stage)?.sweep_share(stage, question, hand, accounts.clone(), |exchange, _| {
                batch.push(*exchange);
                if batch.len() < BATCH { Ok(()) } else { hand_over(&mut batch) }
            })?;
            hand_over(&mut batch)
        })
    }

    /// Opens those of this part's accounts that are missing, and returns how many they were.
    pub fn open_accounts(&self) -> anyhow::Result<u64> {
        self.control.begin(Stage::Waiting, None);
        let (mut sweeper, mut opened) = (self.sweeper(Stage::Looking)?, 0);
        sweeper.gateways.wait_until_serving(self.plan.wait, &self.control)?;
        if let Some(places) = sweeper.left_to_open()? {
            self.sweep_together((Stage::Opening, Question::Open), numbered(places), |open| {
                was_opened(open).map(|is_new| opened += u64::from(is_new))
            })?;
        }
        Ok(opened)
    }

    /// Connects and sends. `begin` is told how the connecting ended, and may name the start. An error comes before
    /// the load starts.
    pub fn load(
        &self,
        source: Source,
        recorder: &mut Recorder<impl History>,
        begin: impl FnOnce(anyhow::Result<()>) -> anyhow::Result<Option<UnixTime>>,
    ) -> anyhow::Result<Sent> {
        let (clock, control, count, part) = (self.clock, &*self.control, self.senders, self.plan.part());
        let supply = match source {
            Source::Trace(input) => Supply::Trace(TraceReader::new(input, self.plan.gateways)),
            _ => Supply::generated(self.steps.iter().map(|step| step.shape(&self.plan)).collect()),
        };
        control.begin(Stage::Connecting, None);
        let news = Arc::new(News::default());
        thread::scope(|scope| {
            // An early return drops the feed, which ends the senders.
            let (feed, queues) = Feed::new(part, count, news.clone());
            let ((to_recorder, answers), (tell, connected)) = (conveyor(QUEUED_BATCHES), bounded(count));
            let spawn = move |(index, queue)| {
                let (to_recorder, tell) = (to_recorder.clone(), tell.clone());
                named("load-sender").spawn_scoped(scope, move || {
                    self.send(part.split(index as u32, count as u32), &tell, queue, to_recorder)
                })
            };
            let senders = queues.into_iter().enumerate().map(spawn).collect::<io::Result<Vec<_>>>()?;
            if let Some(start) = begin(connected.iter().take(count).collect())? {
                news.start.get_or_init(|| start);
            }

            control.begin(Stage::Loading, self.expected_requests());
            // Never joined: when the load is stopped, it may be waiting on a pipe.
            named("load-feed").spawn(move || feed.run(supply, clock))?;
            let statistics = recorder.follow(&answers, &news, control);
            let unsettled = senders.into_iter().map(|sender| join(sender.join())).sum();
            Ok(Sent { statistics, unsettled, trace_error: news.error.get().map(ToString::to_string) })
        })
    }

    /// The life of the sender that has `own` of the gateways. It connects before the load starts, so that no wait includes a
    /// handshake, and on its own thread, so that its buffers grow without taking another thread's allocator lock.
    fn send(
        &self,
        own: Part,
        connected: &crossbeam_channel::Sender<anyhow::Result<()>>,
        queue: Unloader<Arrival>,
        recorder: Loader<Exchange>,
    ) -> Unsettled {
        let numbers = own.among(self.plan.gateways);
        // Nobody listens if another sender has already failed.
        let tell = |result| drop(connected.send(result));
        let Ok(gateways) = self.connect(numbers).map_err(|error| tell(Err(error))) else { return Ok(0) };
        host::touch_heap(backlog_mebibytes(gateways.count()));
        tell(Ok(()));
        let sender = Sender::new(gateways, own.count(), self.clock, queue, recorder);
        sender.run(&self.control, self.plan.settle).inspect_err(|_| self.control.stop())
    }

    fn connect<T>(&self, numbers: impl Iterator<Item = u32>) -> anyhow::Result<Gateways<T>> {
        let mut gateways = Gateways::new(&self.endpoints, 0..0, self.plan.deadline, self.clock)?;
        gateways.connect(numbers, self.plan.wait, &self.control)?;
        Ok(gateways)
    }

    fn read_back(
        &self,
        unsettled: Unsettled,
        recorder: &mut Recorder<PackingHistory>,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        report.unsettled = unsettled.context("the gateways failed")?;
        if self.control.is_abandoned() {
            return Ok(());
        }
        self.ensure_settled(report.unsettled)?;
        let accounts = recorder.accounts_to_read();
        self.sweep_together((Stage::ReadingLast, Question::Read), accounts.iter().copied(), |read| {
            recorder.note_final_read(read);
            Ok(())
        })?;
        report.profiles_verified = self.verify_profiles()?;
        Ok(())
    }

    pub fn ensure_settled(&self, unsettled: u64) -> anyhow::Result<()> {
        ensure!(
            unsettled == 0,
            "{unsettled} requests were still unknown {} s after the load; `clockwork status` shows whether the \
             cluster is serving",
            self.plan.settle.as_secs()
        );
        Ok(())
    }

    pub fn verify_profiles(&self) -> anyhow::Result<u64> {
        self.sweeper(Stage::VerifyingProfiles)?.verify_profiles(self.plan.verify_profiles)
    }
}
