//! A run from end to end: open, connect, load and settle, read, verify. `parts` strings the same stages together for a
//! load that several machines share.

mod handle;
mod sending;
mod sweeps;

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use client::{Credentials, Endpoints};
use config::Cluster;

pub use self::handle::Load;
pub(crate) use self::sending::Sent;
use self::sending::Unsettled;
use crate::audit::{Audit, Audited};
use crate::clock::Clock;
use crate::history::{Exchange, Share};
use crate::history_writer::{HistoryWriter, PackingHistory};
use crate::plan::{Generated, Plan, Source};
use crate::progress::{Control, Stage};
use crate::recorder::Recorder;
use crate::report::Report;
use crate::sweep::Question;
use crate::traffic::HOT_ACCOUNT;

/// What every stage of a run needs.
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
    fn new(
        cluster: &Cluster,
        credentials: Credentials,
        plan: Plan,
        steps: Vec<Generated>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            endpoints: Endpoints::follow(credentials, cluster.follow_gateways())?,
            retry_window: Duration::from_millis(cluster.settings.retry_window_millis),
            senders: plan.senders(steps.iter().map(|step| step.rate).reduce(f64::max)),
            plan,
            steps,
            clock: Clock::new(),
            control: Arc::default(),
        })
    }

    fn run_alone(&self, source: Source) -> anyhow::Result<Report> {
        let plan = &self.plan;
        let history = plan.history.as_deref().map(|path| self.create_history(path)).transpose()?;
        let opened = self.open_accounts()?;
        let audit =
            plan.audit.then(|| self.sweeper(Stage::ReadingFirst)?.starting_balances(opened)).transpose()?;
        let audit = audit.map(|balances| Audit::new(balances, !self.steps.is_empty()));
        let share = Share::new(plan.history_share).with_hottest(plan.records_hottest);
        let mut recorder = Recorder::new(plan.accounts.count, history, share, audit);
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

    /// How many this part will send, which is not known of a trace.
    fn expected_requests(&self) -> Option<u64> {
        self.steps.iter().map(|step| step.expected_requests(self.plan.part())).reduce(u64::saturating_add)
    }

    fn create_history(&self, path: &Path) -> anyhow::Result<PackingHistory> {
        let mut file = HistoryWriter::create(path, self.plan.history_reserve)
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
}

fn named(name: &str) -> thread::Builder {
    thread::Builder::new().name(name.into())
}

fn join<T>(ended: thread::Result<T>) -> T {
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
