//! Sending one batch of rows.

use std::collections::{BTreeMap, HashSet};
use std::sync::Mutex;

use anyhow::{Context, bail};
use archive::Archive;
use client::{CardKey, Reply};
use types::{AccountId, CardId, Choice, Exception, ExceptionKey, Outcome, Resolution};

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
    pub(super) archive: &'a Archive,
    /// Whether the ledger's rules take named and tagged rows.
    pub(super) is_finalized: bool,
    probes: Probes,
    /// Only if the file names cards.
    pub(super) card_key: Option<&'a CardKey>,
    unknown_cards: UnknownCards,
    /// The archive's choices. It has the copy of one that a loss has taken from the shard of its key.
    archived: BTreeMap<ExceptionKey, Standing>,
    /// The rows that were left out because a person has chosen to post them elsewhere.
    left_out: Mutex<Vec<Sent>>,
    /// The archive's exceptions, and those of them that are of a resolved row which has several.
    listed: HashSet<ExceptionKey>,
    listed_twice: Mutex<Vec<ExceptionKey>>,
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
        let unknown_cards =
            card_key.map(|key| UnknownCards::read(archive, key)).transpose()?.unwrap_or_default();
        Ok(Self {
            is_finalized: exceptions::is_finalized(&mut sender)?,
            probes: Probes::find(&mut sender)?,
            sender,
            archive,
            card_key,
            unknown_cards,
            archived: exceptions::resolutions(archive)?,
            left_out: Mutex::default(),
            listed: exceptions::listed_keys(archive)?,
            listed_twice: Mutex::default(),
        })
    }

    /// Ends a run. It fails if a row was left out as resolved, and what was chosen for it has not been done.
    pub fn finish(mut self) -> anyhow::Result<()> {
        let rows = self.left_out.into_inner().expect("a batch's panic has ended the run");
        exceptions::confirm_resolved(&mut self.sender, self.archive, rows)?;
        let keys = self.listed_twice.into_inner().expect("a batch's panic has ended the run");
        exceptions::confirm_closed(&mut self.sender, self.archive, &keys)
    }

    /// Gives each entry its verdict. A dry run changes nothing.
    pub(super) fn post(&self, entries: &mut [Entry], is_dry_run: bool) -> anyhow::Result<()> {
        let sender = &mut self.sender.one_of(BATCHES_IN_FLIGHT);
        let mut jobs = self.find_accounts(entries, sender)?;
        self.leave_out_resolved(&mut jobs, sender, is_dry_run)?;
        jobs.iter_mut().filter(|job| job.entry.verdict == Verdict::Ready).for_each(Job::screen);
        let mut ready: Vec<_> = jobs.iter_mut().filter(|job| job.entry.verdict == Verdict::Ready).collect();
        if is_dry_run {
            return rehearse(&mut ready, sender);
        }
        if let Some(key) = self.card_key.filter(|_| self.is_finalized) {
            // Another version of such a row has another key, so only its account's shard can tell whether it may have been dismissed.
            let named = ready.iter().filter(|job| job.row().needs_a_name());
            let holds = HashSet::<_>::from_iter(named.clone().map(|job| job.row().purchase));
            let cards =
                named.flat_map(|job| key.card_ids(job.row().holder).map(|card| (card, job.account())));
            exceptions::hand_over_dismissals(sender, cards, |hold| holds.contains(&hold))?;
        }
        self.send(&mut ready, sender)?;
        if let Some(key) = self.card_key {
            self.unknown_cards.forward(sender, key, jobs.iter().map(|job| job.row().holder))?;
        }
        jobs.iter()
            .filter(|job| job.entry.verdict == Verdict::Resolved)
            .for_each(|job| self.note_listings(job));
        let unrecorded = jobs.iter_mut().filter_map(|job| match job.entry.verdict {
            Verdict::Exception(reason) if job.entry.exception.is_none() => {
                let sent = job.as_exception(Outcome(reason), job.unknown_card);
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

    /// An account's shard refuses a resolved row by itself, but knows nothing of a choice that is kept only under its key. The
    /// archive may lack that, so the ledger is asked. The row's card may have been unknown then, and the card key may have changed since.
    fn leave_out_resolved(
        &self,
        jobs: &mut [Job],
        sender: &mut Sender,
        is_dry_run: bool,
    ) -> anyhow::Result<()> {
        let (mut forms, mut keys) = (Vec::new(), Vec::new());
        for (index, job) in jobs.iter().enumerate() {
            for sent in self.forms_of(job) {
                keys.push(sent.key());
                forms.push((index, sent));
            }
        }
        let digests = exceptions::digests_by_key(sender, &keys)?;
        let mut unbound = Vec::new();
        for (((index, sent), key), digest) in forms.into_iter().zip(keys).zip(digests) {
            let is_archived = self.archived.get(&key).is_some_and(|it| it.bound_on.is_none() || is_dry_run);
            if digest.is_none() && !is_archived {
                continue;
            }
            let job = &mut jobs[index];
            (job.entry.verdict, job.entry.exception) = (Verdict::Resolved, Some(key));
            if digest != Some(Resolution { key, choice: Choice::Dismiss }.digest()) {
                self.left_out.lock().expect("a batch's panic has ended the run").push(sent);
            } else if self.is_finalized && !is_dry_run && !self.archived.contains_key(&key) {
                unbound.extend(job.entry.account.map(|account| (account, key, sent)));
            }
        }
        // The archive no longer has these, so only their rows can give them to their accounts.
        exceptions::keep_dismissals(sender, &unbound).map(drop)
    }

    /// Each exception that the row can have been: under any card key, on its account, and before or after finalizing.
    fn forms_of(&self, job: &Job) -> impl Iterator<Item = Sent> {
        let cards = self.card_key.into_iter().flat_map(|key| key.card_ids(job.row().holder));
        cards.map(Some).chain([None]).flat_map(move |card| {
            let former = job.row().as_sent().former_events().filter(|&it| it != job.row().event);
            former.chain([job.row().event]).map(move |event| {
                let mut sent = job.as_exception(Outcome::UNKNOWN, card);
                sent.exception.event = event;
                sent
            })
        })
    }

    fn note_listings(&self, job: &Job) {
        let keys =
            Vec::from_iter(self.forms_of(job).map(|it| it.key()).filter(|it| self.listed.contains(it)));
        if keys.len() > 1 {
            self.listed_twice.lock().expect("a batch's panic has ended the run").extend(keys);
        }
    }

    fn send(&self, jobs: &mut [&mut Job], sender: &mut Sender) -> anyhow::Result<()> {
        // A repeat gets its first answer. Its position shows an earlier run's, and only the tag shows that of a run beside this one.
        let tag = self.is_finalized.then(|| (sender.client().new_id().0 as u32).max(1));
        let began = self.probes.read(sender)?;
        let orders = Vec::from_iter(jobs.iter().map(|job| job.row().order(job.account(), tag)));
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

    fn take(&mut self, reply: Reply, began: &Present, tag: Option<u32>) -> anyhow::Result<()> {
        match reply {
            Reply::Decided(decision) if decision.is_ok() => {
                let applied = decision.applied().context("the ledger's answer to a row is malformed")?;
                self.entry.judge(Answer { position: decision.position, balance: decision.balance, applied });
                if began.is_after(decision.position)
                    || tag.is_some_and(|tag| applied.approved != u64::from(tag))
                {
                    self.entry.verdict = Verdict::DoneBefore;
                }
            }
            Reply::Unknown => {
                bail!("line {}: the ledger has not answered; run this again", self.entry.line.0)
            }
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
