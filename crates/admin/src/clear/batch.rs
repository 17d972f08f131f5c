//! Sending one batch of rows.

use std::collections::HashSet;

use anyhow::{Context, bail};
use archive::Archive;
use client::{CardKey, Reply};
use types::{AccountId, CardId, Exception, ExceptionKey, Outcome, Position};

use super::Row;
use super::passes::BATCHES_IN_FLIGHT;
use super::report::{Answer, Entry, Verdict};
use crate::bulk::{Sender, deliver};
use crate::exceptions::{self, Sent};
use crate::link::find_cards;

/// What the batches of one run share.
#[derive(Debug)]
pub struct Poster<'a> {
    pub(super) sender: Sender,
    archive: &'a Archive,
    /// Only if the file names cards.
    card_key: Option<&'a CardKey>,
    /// A row that a person has posted elsewhere, or dismissed, must not be posted when its file is run again.
    resolved: HashSet<ExceptionKey>,
}

/// A sound row on its way.
struct Job<'a> {
    entry: &'a mut Entry,
    card: Option<CardId>,
}

impl<'a> Poster<'a> {
    /// `card_key` is for a file that names cards.
    pub fn new(sender: Sender, archive: &'a Archive, card_key: Option<&'a CardKey>) -> anyhow::Result<Self> {
        Ok(Self { sender, archive, card_key, resolved: exceptions::resolved_keys(archive)? })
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
                let sent = job.as_exception(Outcome(reason), job.entry.account);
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
        let mut jobs: Vec<_> = sound.map(|entry| Job { entry, card: None }).collect();
        let Some(key) = self.card_key else {
            jobs.iter_mut().for_each(|job| job.entry.account = Some(AccountId(job.row().holder)));
            return Ok(jobs);
        };
        let cards = find_cards(sender, key, &Vec::from_iter(jobs.iter().map(|job| job.row().holder)))?;
        for (job, card) in jobs.iter_mut().zip(cards) {
            (job.card, job.entry.account) = (Some(card.id), card.link.map(|link| link.account));
        }
        Ok(jobs)
    }

    /// Judges the rows that are not for the ledger to decide.
    fn screen(&self, job: &mut Job) {
        // Its card may have been unknown when it became an exception.
        let accounts = [job.entry.account].into_iter().chain(job.card.map(|_| None));
        let keys = accounts.filter(|_| !self.resolved.is_empty());
        let mut keys = keys.map(|account| job.as_exception(Outcome::UNKNOWN, account).key());
        job.entry.exception = keys.find(|key| self.resolved.contains(key));
        if job.entry.exception.is_some() {
            job.entry.verdict = Verdict::Resolved;
        } else if job.row().quote.is_some() {
            job.entry.verdict = Verdict::Exception(Outcome::NO_PURCHASE_ID.0);
        } else if job.entry.account.is_none() {
            job.entry.verdict = Verdict::Exception(Outcome::UNKNOWN_CARD.0);
        }
    }

    fn send(&self, jobs: &mut [&mut Job], sender: &mut Sender) -> anyhow::Result<()> {
        let Some(first) = jobs.first() else { return Ok(()) };
        // A repeat gets its first answer, so only that answer's position shows that it is one.
        let began = sender.settle([&first.account()], |_| 0, |client, _, &it| client.balance(it))?.remove(0);
        let orders = Vec::from_iter(jobs.iter().map(|job| job.row().order(job.account())));
        let replies = deliver(sender, self.archive, &orders)?;
        jobs.iter_mut().zip(replies).try_for_each(|(job, reply)| job.take(reply, began.decision.position))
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

    fn as_exception(&self, reason: Outcome, account: Option<AccountId>) -> Sent {
        let Row { purchase, event, annotations, quote, .. } = self.row();
        let note = quote.as_ref().map(ToString::to_string).unwrap_or_default();
        Sent {
            account: account.unwrap_or(AccountId(0)),
            purchase: *purchase,
            annotations: annotations.clone(),
            exception: Exception {
                event: *event,
                reason,
                card: self.card.filter(|_| account.is_none()),
                note,
            },
        }
    }

    fn take(&mut self, reply: Reply, began: Position) -> anyhow::Result<()> {
        match reply {
            Reply::Decided(decision) if decision.is_ok() => {
                let applied = decision.applied().context("the ledger's answer to a row is malformed")?;
                self.entry.judge(Answer { position: decision.position, balance: decision.balance, applied });
                if decision.position < began {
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
                    self.entry.exception = Some(self.as_exception(reason, self.entry.account).key());
                }
            }
        }
        Ok(())
    }
}
