//! Sending one batch of rows.

use std::collections::BTreeMap;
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
use crate::exceptions::{self, Sent, Standing, UnknownCards};
use crate::link::find_cards;

/// What the batches of one run share.
#[derive(Debug)]
pub struct Poster<'a> {
    pub(super) sender: Sender,
    archive: &'a Archive,
    probes: Probes,
    /// Only if the file names cards.
    card_key: Option<&'a CardKey>,
    unknown_cards: UnknownCards,
    /// The archive's choices.
    archived: BTreeMap<ExceptionKey, Standing>,
    /// The rows that only those call resolved.
    left_out: Mutex<Vec<Sent>>,
}

/// A sound row on its way.
struct Job<'a> {
    entry: &'a mut Entry,
    /// Only if the file names cards.
    card: Option<CardId>,
}

impl<'a> Poster<'a> {
    /// `card_key` is for a file that names cards.
    pub fn new(
        mut sender: Sender,
        archive: &'a Archive,
        card_key: Option<&'a CardKey>,
    ) -> anyhow::Result<Self> {
        let unknown_cards =
            card_key.map(|key| UnknownCards::read(archive, key)).transpose()?.unwrap_or_default();
        Ok(Self {
            probes: Probes::find(&mut sender)?,
            sender,
            archive,
            card_key,
            unknown_cards,
            archived: exceptions::resolutions(archive)?,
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
        for job in &mut jobs {
            job.screen();
            if is_dry_run {
                job.look_among(&self.archived);
            }
        }
        let mut ready: Vec<_> = jobs.iter_mut().filter(|job| job.entry.verdict == Verdict::Ready).collect();
        if is_dry_run {
            return rehearse(&mut ready, sender);
        }
        self.send(&mut ready, sender)?;
        if let Some(key) = self.card_key {
            self.unknown_cards.forward(sender, key, jobs.iter().map(|job| job.row().holder))?;
        }
        let unrecorded = jobs.iter_mut().filter_map(|job| match job.entry.verdict {
            Verdict::Exception(reason) if job.entry.exception.is_none() => {
                let sent = job.as_exception(Outcome(reason), job.unknown_card());
                job.entry.exception = Some(sent.key());
                Some((job, sent))
            }
            _ => None,
        });
        let (jobs, unrecorded): (Vec<_>, Vec<_>) = unrecorded.unzip();
        let are_resolved = exceptions::record(sender, &unrecorded)?;
        for ((job, sent), is_resolved) in jobs.into_iter().zip(unrecorded).zip(are_resolved) {
            // A shard keeps no choice to apply a row as it was sent, so only the archive may still know of that.
            let is_archived =
                sent.exception.reason == Outcome::TOO_OLD && self.archived.contains_key(&sent.key());
            if is_resolved || is_archived {
                job.entry.verdict = Verdict::Resolved;
            }
            if is_archived && !is_resolved {
                self.left_out.lock().expect("a batch's panic has ended the run").push(sent);
            }
        }
        Ok(())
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
            job.entry.account = card.link.map(|link| link.account);
            job.card = Some(card.id);
        }
        Ok(jobs)
    }

    fn send(&self, jobs: &mut [&mut Job], sender: &mut Sender) -> anyhow::Result<()> {
        // A repeat gets its first answer. Its position shows an earlier run's, and only the tag shows that of a run beside this one.
        let tag = (sender.client().new_id().0 as u32).max(1);
        let began = self.probes.read(sender)?;
        let orders = Vec::from_iter(jobs.iter().map(|job| job.row().order(job.account(), job.card, tag)));
        let replies = deliver(sender, self.archive, &orders)?;
        jobs.iter_mut().zip(replies).try_for_each(|(job, reply)| job.take(reply, &began, tag))?;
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

    /// Judges a row that is not for the ledger to decide.
    fn screen(&mut self) {
        if self.row().quote.is_some() {
            self.entry.verdict = Verdict::Exception(Outcome::NO_PURCHASE_ID.0);
        } else if self.entry.account.is_none() {
            self.entry.verdict = Verdict::Exception(Outcome::UNKNOWN_CARD.0);
        }
    }

    /// Foresees what the ledger will say of a row that has one of these `choices`.
    fn look_among(&mut self, choices: &BTreeMap<ExceptionKey, Standing>) {
        let key = self.as_exception(Outcome::UNKNOWN, self.unknown_card()).key();
        if choices.contains_key(&key) {
            (self.entry.verdict, self.entry.exception) = (Verdict::Resolved, Some(key));
        }
    }

    fn unknown_card(&self) -> Option<CardId> {
        self.card.filter(|_| self.entry.account.is_none())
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

    fn take(&mut self, reply: Reply, began: &Present, tag: u32) -> anyhow::Result<()> {
        match reply {
            Reply::Decided(decision) if decision.is_ok() => {
                let applied = decision.applied().context("the ledger's answer to a row is malformed")?;
                self.entry.judge(Answer { position: decision.position, balance: decision.balance, applied });
                if began.is_after(decision.position) || applied.approved != u64::from(tag) {
                    self.entry.verdict = Verdict::DoneBefore;
                }
            }
            Reply::Unknown => {
                bail!("line {}: the ledger has not answered; run this again", self.entry.line.0)
            }
            Reply::Refused(Outcome::ARCHIVE_BEHIND) => bail!(
                "line {}: its shard waits for the archive's earlier resolutions; run this again",
                self.entry.line.0
            ),
            Reply::Refused(Outcome::RESOLVED) => {
                self.entry.verdict = Verdict::Resolved;
                self.entry.exception = Some(self.as_exception(Outcome::UNKNOWN, None).key());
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
