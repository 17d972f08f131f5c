//! One part's run from end to end. Each call of `meet` is a point that all parts pass together.

use std::time::Duration;

use anyhow::{Context, bail};
use check::Outline;
use tls::Credentials;
use types::UnixTime;

use super::Sharing;
use super::buckets::BucketWriter;
use super::coordinator::{Call, Reply};
use super::examination::examine;
use super::part_group::PartGroup;
use super::report::{Fingerprint, PartReport};
use crate::accounts::numbered;
use crate::history::{Exchange, Phase, Share};
use crate::plan::Source;
use crate::progress::Stage;
use crate::recorder::Recorder;
use crate::report::Report;
use crate::run::{Run, Sent};
use crate::sweep::Question;

/// From when the last part is ready until the load starts: time for all to hear of it, and to fill their queues.
const NOTICE: Duration = Duration::from_secs(1);

impl Run {
    /// Returns the whole load's report on part 0, and its own figures on any other.
    pub(crate) fn run_as_part(
        mut self,
        sharing: &Sharing,
        credentials: Credentials,
        mut source: Source,
    ) -> anyhow::Result<Report> {
        let part_group =
            PartGroup::gather(sharing, &self.orders(), credentials, self.clock, self.control.clone())?;
        self.steps = part_group.meet(Ok(self.steps.clone()))?.swap_remove(0);
        if !self.steps.is_empty() {
            source = Source::Steps(self.steps.clone());
        }
        let comparison = part_group.compare(self.clock);
        if let Ok(comparison) = &comparison {
            self.clock = self.clock.advanced_by(comparison.behind_ns);
        }
        part_group.meet(comparison.map(drop))?;
        PartRun { run: &self, part_group, sharing }.run(source)
    }

    /// What all parts must agree on. The seed is not among it: part 0's is taken.
    fn orders(&self) -> String {
        let plan = &self.plan;
        let steps: Vec<_> = self
            .steps
            .iter()
            .map(|step| (step.rate, step.duration, step.hot_share, step.mix, step.pattern))
            .collect();
        let history = plan.history.as_ref().map(|_| plan.history_share);
        let (parts, gateways, accounts) = (plan.part().count(), plan.gateways, plan.accounts);
        format!("{parts} parts, {gateways} gateways, {accounts:?}, traffic {steps:?}, history {history:?}")
    }
}

struct PartRun<'a> {
    run: &'a Run,
    part_group: PartGroup,
    sharing: &'a Sharing,
}

impl PartRun<'_> {
    fn run(&self, source: Source) -> anyhow::Result<Report> {
        let (run, part_group, plan) = (self.run, &self.part_group, &self.run.plan);
        let mut clock_error = Duration::ZERO;
        let create =
            |path| BucketWriter::create(path).with_context(|| format!("cannot create {}", path.display()));
        let mut history = None;
        part_group.meet(plan.history.as_deref().map(create).transpose().map(|created| history = created))?;
        let mut recorder = Recorder::new(plan.accounts.count, history, Share::new(plan.history_share), None);

        let opened = part_group.meet(self.note_clock(&mut clock_error).and_then(|()| run.open_accounts()))?;
        let mut first_balances = None;
        if plan.history.is_some() && opened.iter().sum::<u64>() < plan.accounts.count.into() {
            let read = self.read_balances(Stage::ReadingFirst, Phase::FirstRead, &mut recorder);
            part_group.meet(read.map(|fingerprint| first_balances = Some(fingerprint)))?;
        }
        let Sent { statistics, unsettled, trace_error } = run.load(source, &mut recorder, |connected| {
            let ready = connected.and_then(|()| self.note_clock(&mut clock_error));
            let millis = part_group.meet(ready.map(|()| (run.clock.now() + NOTICE).millis()))?;
            Ok(millis.into_iter().max().map(|millis| UnixTime(millis * 1_000_000)))
        })?;

        let mut report = PartReport {
            part: part_group.part,
            seed: run.steps.first().map(|step| step.seed),
            gateways: part_group.part.among(plan.gateways).len() as u32,
            threads: run.senders,
            opened: opened[part_group.part.index() as usize],
            steps: run.steps.iter().map(|step| step.duration).collect(),
            stopped_early: run.control.is_stopped(),
            measurements: statistics.expect("the start was agreed on").measurements(),
            unsettled: unsettled.as_ref().map_or(0, |&count| count),
            clock_error,
            history_share: plan.history.as_ref().map(|_| plan.history_share),
            first_balances,
            final_balances: None,
            profiles_verified: 0,
            recorded: 0,
            checked: None,
            failures: trace_error.into_iter().collect(),
        };
        // The checker allows for requests whose fate is unknown, so the check goes on.
        report.failures.extend(run.ensure_settled(report.unsettled).err().map(|error| error.to_string()));
        // The figures are kept at once, in case the check is cut short.
        self.keep(&mut report);
        let ended = unsettled.map(drop).context("the gateways failed");
        let examined = self.read_back_and_examine(ended, recorder, &mut report);
        Ok(self.conclude(report, examined))
    }

    /// Clocks drift apart steadily, so the worst of the errors at the ends of a stage holds throughout it.
    fn note_clock(&self, error: &mut Duration) -> anyhow::Result<()> {
        self.part_group.compare(self.run.clock).map(|comparison| *error = comparison.error().max(*error))
    }

    /// Reads this part's range of the accounts into its history.
    fn read_balances(
        &self,
        stage: Stage,
        phase: Phase,
        recorder: &mut Recorder<BucketWriter>,
    ) -> anyhow::Result<Fingerprint> {
        let (plan, mut fingerprint) = (&self.run.plan, Fingerprint::default());
        let (range, share) =
            (self.part_group.part.range(plan.accounts.count), Share::new(plan.history_share));
        let accounts: Vec<_> = numbered(range).filter(|&account| share.includes(account)).collect();
        self.run.sweep_together((stage, Question::Read), accounts.iter().copied(), |read| {
            fingerprint.note(read);
            recorder.write(&Exchange { phase, ..*read }).context("the history cannot be written")
        })?;
        Ok(fingerprint)
    }

    /// Returns what is needed to check the order across buckets, if there is a history.
    fn read_back_and_examine(
        &self,
        ended: anyhow::Result<()>,
        mut recorder: Recorder<BucketWriter>,
        report: &mut PartReport,
    ) -> anyhow::Result<Option<(Outline, check::Terms)>> {
        let (run, part_group) = (self.run, &self.part_group);
        part_group.meet(ended.and_then(|()| self.note_clock(&mut report.clock_error)))?;
        let read_back = || {
            if run.plan.history.is_some() {
                report.final_balances =
                    Some(self.read_balances(Stage::ReadingLast, Phase::FinalRead, &mut recorder)?);
            }
            report.profiles_verified = run.verify_profiles()?;
            if let (Some(history), _) = recorder.finish() {
                let buckets = history.finish().context("the history is incomplete")?;
                report.recorded = part_group.coordinator.history.get_or_init(|| buckets).records;
            }
            self.note_clock(&mut report.clock_error).map(|()| report.clock_error)
        };
        let worst_error = part_group.meet(read_back())?.into_iter().max().unwrap_or_default();
        if run.plan.history.is_none() {
            return Ok(None);
        }

        let terms = check::Terms {
            retry_window: run.retry_window,
            // Two parts may be wrong in opposite directions.
            clock_error: 2 * worst_error,
            ..run.plan.accounts.terms()
        };
        let mut found = None;
        part_group.meet(
            examine(part_group.part, &part_group.directory, &terms, &run.control).map(|it| found = Some(it)),
        )?;
        let (checked, outline) = found.expect("this part did not fail");
        report.checked = Some(checked);
        Ok(Some((outline, terms)))
    }

    /// Part 0 collects what the others have found. Every part fails if the whole load does.
    fn conclude(
        &self,
        mut report: PartReport,
        examined: anyhow::Result<Option<(Outline, check::Terms)>>,
    ) -> Report {
        let part_group = &self.part_group;
        let examined =
            examined.map_err(|error| report.failures.push(format!("{error:#}"))).unwrap_or_default();
        let (outline, terms) = examined.unzip();
        let findings = postcard::to_stdvec(&(&report, outline.unwrap_or_default()));
        part_group.coordinator.findings.get_or_init(|| findings.expect("findings can be encoded").into());
        let present = part_group.meet_those_present();

        let mut whole = None;
        if part_group.part.index() == 0 {
            whole = Some(self.collect(&mut report, &present, terms));
        }
        self.keep(&mut report);
        let mut own = whole.unwrap_or_else(|| PartReport::sum(&[report]));
        match part_group.meet(Ok(own.failures.clone())) {
            Ok(mut failures) => own.failures.append(&mut failures[0]),
            Err(error) => own.failures.push(format!("{error:#}")),
        }
        own.failures.sort();
        own.failures.dedup();
        own
    }

    /// Merges the findings of the parts that are `present`. The verdict on the order goes into part 0's `own`.
    fn collect(&self, own: &mut PartReport, present: &[usize], terms: Option<check::Terms>) -> Report {
        let (mut reports, mut outline) = (Vec::new(), Outline::default());
        for &part in present {
            match self.findings_of(part) {
                Ok((report, theirs)) => {
                    outline.merge(&theirs);
                    reports.extend((part != 0).then_some(report));
                }
                Err(error) => own.failures.push(format!("{error:#}")),
            }
        }
        own.checked =
            own.checked.take().zip(terms).map(|(checked, terms)| checked.merge(outline.check(&terms)));
        reports.push(own.clone());
        PartReport::merge(reports).expect("the parts agreed on their run")
    }

    fn findings_of(&self, part: usize) -> anyhow::Result<(PartReport, Outline)> {
        match self.part_group.directory.line_to(part).call(&Call::Findings, &self.run.control)? {
            Reply::Findings(bytes) => Ok(postcard::from_bytes(&bytes)?),
            _ => bail!("part {part} did not send its findings"),
        }
    }

    fn keep(&self, report: &mut PartReport) {
        let written = self.sharing.report.as_deref().map_or(Ok(()), |path| report.write(path));
        report.failures.extend(written.err().map(|error| format!("{error:#}")));
    }
}
