//! Sending one batch of rows.

use std::collections::HashSet;
use std::sync::Mutex;

use anyhow::{Context, bail};
use archive::Archive;
use client::{CardKey, Reply};
use types::{AccountId, CardId, Exception, ExceptionKey, Outcome};

use super::Row;
use super::passes::BATCHES_IN_FLIGHT;
use super::present::{Present, Probes};
use super::report::{Answer, Entry, Verdict};
use crate::bulk::{Sender, deliver};
use crate::exceptions::{self, Sent};
use crate::link::find_cards;

/// What the batches of one run share.
#[derive(Debug)]
pub struct Poster<'a> {
    pub(super) sender: Sender,
    archive: &'a Archive,
    probes: Probes,
    /// Only if the file names cards.
    card_key: Option<&'a CardKey>,
    /// A row that a person has posted elsewhere, or dismissed, must not be posted when its file is run again.
    resolved: HashSet<ExceptionKey>,
    /// The rows that were left out for that.
    left_out: Mutex<Vec<Sent>>,
}

/// A sound row on its way.
struct Job<'a> {
    entry: &'a mut Entry,
    unknown_card: Option<CardId>,
}

impl<'a> Poster<'a> {
    /// `card_key` is for a file that names cards.
    pub fn new(
        mut sender: Sender,
        archive: &'a Archive,
        card_key: Option<&'a CardKey>,
    ) -> anyhow::Result<Self> {
        let resolved = exceptions::resolved_keys(archive)?;
        Ok(Self {
            probes: Probes::find(&mut sender)?,
            sender,
            archive,
            card_key,
            resolved,
            left_out: Mutex::default(),
        })
    }

    /// Ends a run. It fails if a row was left out as resolved, and what was chosen for it has not been done.
    pub fn finish(mut self) -> anyhow::Result<()> {
        let rows = self.left_out.into_inner().expect("a batch's panic has ended the run");
        exceptions::confirm_resolved(&mut self.sender, self.archive, rows)
    }

    /// Gives each entry its verdict. A dry run changes nothing.
    pub(super) fn post(&self, entries: &mut [Entry], is_dry_run: bool) -> anyhow::Result<()> {
        let sender = &mut self.sender.one_of(BATCHES_IN_FLIGHT);
        let mut jobs = self.find_accounts(entries, sender)?;
        jobs.iter_mut().for_each(|job| self.screen(job));
        let mut ready: Vec<_> = jobs.iter_mut().filter(|job| job.entry.verdict == Verdict::Ready).collect();
        if is_dry_run {
            return rehearse(&mut ready, sender);
        }
        self.send(&mut ready, sender)?;
        let unrecorded = jobs.iter_mut().filter_map(|job| match job.entry.verdict {
            Verdict::Exception(reason) if job.entry.exception.is_none() => {
                let sent = job.as_exception(Outcome(reason), job.unknown_card);
                job.entry.exception = Some(sent.key());
                Some(sent)
            }
            _ => None,
        });
        exceptions::record(sender, &Vec::from_iter(unrecorded))
    }

    fn find_accounts<'e>(
        &self,
        entries: &'e mut [Entry],
        sender: &mut Sender,
    ) -> anyhow::Result<Vec<Job<'e>>> {
        let sound = entries.iter_mut().filter(|entry| entry.row.is_ok());
        let mut jobs: Vec<_> = sound.map(|entry| Job { entry, unknown_card: None }).collect();
        let Some(key) = self.card_key else {
            jobs.iter_mut().for_each(|job| job.entry.account = Some(AccountId(job.row().holder)));
            return Ok(jobs);
        };
        let cards = find_cards(sender, key, &Vec::from_iter(jobs.iter().map(|job| job.row().holder)))?;
        for (job, card) in jobs.iter_mut().zip(cards) {
            job.entry.account = card.link.map(|link| link.account);
            job.unknown_card = card.link.is_none().then_some(card.id);
        }
        Ok(jobs)
    }

    /// The row's exception, if that is resolved. Its card may have been unknown then, and the card key may have changed since.
    fn as_resolved(&self, job: &Job) -> Option<Sent> {
        if self.resolved.is_empty() {
            return None;
        }
        let cards = self.card_key.into_iter().flat_map(|key| key.card_ids(job.row().holder));
        let mut forms = cards.map(Some).chain([None]).map(|card| job.as_exception(Outcome::UNKNOWN, card));
        forms.find(|sent| self.resolved.contains(&sent.key()))
    }

    /// Judges the rows that are not for the ledger to decide.
    fn screen(&self, job: &mut Job) {
        if let Some(sent) = self.as_resolved(job) {
            (job.entry.verdict, job.entry.exception) = (Verdict::Resolved, Some(sent.key()));
            self.left_out.lock().expect("a batch's panic has ended the run").push(sent);
        } else if job.row().quote.is_some() {
            job.entry.verdict = Verdict::Exception(Outcome::NO_PURCHASE_ID.0);
        } else if job.entry.account.is_none() {
            job.entry.verdict = Verdict::Exception(Outcome::UNKNOWN_CARD.0);
        }
    }

    fn send(&self, jobs: &mut [&mut Job], sender: &mut Sender) -> anyhow::Result<()> {
        // A repeat gets its first answer, so only that answer's position shows that it is one.
        let began = self.probes.read(sender)?;
        let orders = Vec::from_iter(jobs.iter().map(|job| job.row().order(job.account())));
        let replies = deliver(sender, self.archive, &orders)?;
        jobs.iter_mut().zip(replies).try_for_each(|(job, reply)| job.take(reply, &began))?;
        self.probes.notice(jobs.iter().filter_map(|job| Some(job.entry.answer?.position)), sender)
    }
}

/// Finds the rows whose account is missing, or has another currency.
fn rehearse(jobs: &mut [&mut Job], sender: &mut Sender) -> anyhow::Result<()> {
    let reads = sender.settle(&*jobs, |_| 0, |client, _, job| client.read_summary(job.account()))?;
    for (job, read) in jobs.iter_mut().zip(reads) {
        if let Some(reason) = exceptions::obstacle(&read.decision, job.row().currency()) {
            job.entry.verdict = Verdict::Exception(reason.0);
        }
    }
    Ok(())
}

impl Job<'_> {
    fn row(&self) -> &Row {
        self.entry.row.as_ref().expect("only a sound row has a job")
    }

    fn account(&self) -> AccountId {
        self.entry.account.expect("a row without an account is not sent")
    }

    /// One that names an unknown `card` has no account.
    fn as_exception(&self, reason: Outcome, card: Option<CardId>) -> Sent {
        let Row { purchase, event, annotations, quote, .. } = self.row();
        let note = quote.as_ref().map(ToString::to_string).unwrap_or_default();
        Sent {
            account: self.entry.account.filter(|_| card.is_none()).unwrap_or(AccountId(0)),
            purchase: *purchase,
            annotations: annotations.clone(),
            exception: Exception { event: *event, reason, card, note },
        }
    }

    fn take(&mut self, reply: Reply, began: &Present) -> anyhow::Result<()> {
        match reply {
            Reply::Decided(decision) if decision.is_ok() => {
                let applied = decision.applied().context("the ledger's answer to a row is malformed")?;
                self.entry.judge(Answer { position: decision.position, balance: decision.balance, applied });
                if began.is_after(decision.position) {
                    self.entry.verdict = Verdict::DoneBefore;
                }
            }
            Reply::Unknown => {
                bail!("line {}: the ledger has not answered; run this again", self.entry.line.0)
            }
            reply => {
                let reason = reply.outcome();
                self.entry.verdict = Verdict::Exception(reason.0);
                if self.row().event.is_exception(reason) {
                    self.entry.exception = Some(self.as_exception(reason, None).key());
                }
            }
        }
        Ok(())
    }
}
