//! The requests for one batch.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use archive::{Archive, Place, Settlement};
use client::feed::{FeedError, Sources};
use client::{AccountId, Client, Outcome, Reply, RequestId};
use config::Cluster;
use edge::Order;
use types::{Annotations, Checked, CheckedRow, ClusterId, FollowUp, Instruction, Position, Slot};

use super::barrier::Barrier;
use super::batch::Batch;
use super::completions::{Completion, Completions, Suspect};
use super::history::{self, Since};
use super::layouts::Layouts;
use super::marker::{Marker, finish_in_epoch, reopen_all};
use super::matches::{HoldLeft, Match, Matches};
use super::repeats::Repeats;
use super::report::{DISPUTED, Entry, POSTED_BEFORE, READY};
use super::rows::{Holder, Row, RowType, Terms};
use super::standing::Standing;
use crate::bulk::{Branches, History, Sender};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// How long an archive that is behind gets to catch up.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a row is looked up again because its account has had yet another completion.
const MOST_LOOKUPS: usize = 64;

/// A row that is to be sent, and its entry in the report.
pub(super) struct Item<'a> {
    /// How many rows come before it.
    pub index: u64,
    pub row: &'a Row,
    pub account: AccountId,
    pub terms: Terms,
    pub checked: CheckedRow,
    /// What was found only after its batch had been claimed. An earlier run may have posted it, and this one must not.
    pub held_back: Option<Completion>,
    pub entry: &'a mut Entry,
}

impl Item<'_> {
    fn order(&self) -> Order {
        let may_be_debited = matches!(
            (self.terms, self.row.row_type),
            (Terms::Final, RowType::Purchase) | (_, RowType::Partial)
        );
        let checked = CheckedRow { debit: self.row.financial_id.filter(|_| may_be_debited), ..self.checked };
        let annotations = Annotations { checked: Some(Checked::Row(checked)), ..self.row.annotations.get() };
        self.row.order(self.account, self.entry.id(), self.terms).annotated(&annotations)
    }

    /// Gives its entry the result of a row that is not posted. One that is unchecked stays in doubt.
    fn hold_back(self, found: Completion) {
        match found {
            Completion::Same => self.entry.result = POSTED_BEFORE.into(),
            Completion::Disputed => self.entry.result = DISPUTED.into(),
            _ => {}
        }
    }
}

/// Posts rows, each at most once.
#[derive(Debug)]
pub struct Poster {
    pub(super) sender: Sender,
    pub(super) layouts: Layouts,
    barrier: Barrier,
    archive: Option<Archive>,
    /// Where the cluster file says its archive is, unless one was given.
    named_archive: Option<(String, ClusterId)>,
    /// The file that this run resumes, until that archive has been searched for it once.
    pub(super) resumed_file: Option<u64>,
    feed: Option<Sources>,
    pub(super) matches: Matches,
    history: History,
    branches: Branches,
    /// Where the shards were before and after the batches under way were claimed, and where their rows were decided.
    answers: Vec<(AccountId, Position)>,
}

impl Poster {
    /// `sender` has an issuer's certificate for the `cluster`. The `archive` settles the rows whose IDs
    /// the ledger has forgotten. It also tells what became of a hold that has ended, and without it the `feed` does.
    pub fn new(sender: Sender, cluster: &Cluster, archive: Option<Archive>, feed: Option<Sources>) -> Self {
        let shards = cluster.grid.shards;
        Self {
            sender,
            layouts: Layouts::new(cluster.id, shards),
            barrier: Barrier::new(shards),
            named_archive: cluster.archive.clone().filter(|_| archive.is_none()).zip(Some(cluster.id)),
            archive,
            resumed_file: None,
            feed,
            matches: Matches::default(),
            history: History::default(),
            branches: Branches::new(),
            answers: Vec::new(),
        }
    }

    pub(super) fn standing_of(&mut self, batch: &Batch) -> anyhow::Result<Standing> {
        Standing::read(batch.marker(), &self.layouts, &mut self.sender)
    }

    /// Has every backup that gets a later request get all the earlier ones too. Returns how long that took beyond one read.
    pub(super) fn pass_barrier(&mut self) -> anyhow::Result<Duration> {
        self.barrier.pass(&mut self.sender)
    }

    /// Whatever is read from now on shows all that was decided before this slot.
    pub(super) fn present_slot(&mut self) -> anyhow::Result<Slot> {
        self.barrier.present_slot(&mut self.sender)
    }

    /// Notes how far each shard has come, for [`Self::confirm_answers`].
    pub(super) fn watch_answers(&mut self) -> anyhow::Result<()> {
        let mut positions = self.barrier.positions(&mut self.sender)?;
        positions.sort_by_key(|(_, position)| position.slot);
        self.answers.extend(positions);
        Ok(())
    }

    /// Fails if `recover accept-loss` may have undone anything that this run has been answered.
    pub(super) fn confirm_answers(&mut self) -> anyhow::Result<()> {
        // An earlier run's answer stands if a later one does, and may be too old for its shard to know of.
        let first = self.answers.first().map(|(_, position)| position.slot);
        self.answers.retain(|(_, position)| Some(position.slot) >= first);
        self.history.follow(&std::mem::take(&mut self.answers), &mut self.branches, &mut self.sender)
    }

    /// Fails if `recover accept-loss` may have undone anything up to now, since this run first watched.
    pub(super) fn confirm_history(&mut self) -> anyhow::Result<()> {
        self.watch_answers()?;
        self.confirm_answers()
    }

    /// Marks batches as done, whose answers were confirmed after they were `checked`. A shard that may have lost some since
    /// refuses that, since this run could be killed before it took the mark back.
    pub(super) fn finish(&mut self, markers: &[Marker], mut checked: CheckedRow) -> anyhow::Result<()> {
        while !finish_in_epoch(markers, checked, &mut self.sender)? {
            checked.files_before = self.present_slot()?;
            self.confirm_history()?;
        }
        // After a loss, a shard whose clock is behind may begin its epoch before that slot.
        self.confirm_history().or_else(|loss| reopen_all(markers, &mut self.sender).and(Err(loss)))
    }

    /// Has every shard refuse the rows of other files until those are checked again. False if that has happened to this one.
    pub(super) fn take_turn(&mut self, checked: CheckedRow) -> anyhow::Result<bool> {
        let annotations = Annotations { checked: Some(Checked::Row(checked)), ..Annotations::default() };
        let take = |client: &Client, &account: &AccountId| {
            let order = Order::follow_up(account, client.new_id(), FollowUp::FindOriginal);
            client.send(order.annotated(&annotations).request())
        };
        let probes = self.barrier.probes(&mut self.sender)?;
        Ok(self.sender.settle_once(&probes, take)?.iter().all(|reply| reply.outcome() == Outcome::OK))
    }

    /// Tells later files which postings these `rows` have taken. False if another file may have taken one since the check.
    pub(super) fn leave_receipts(
        &mut self,
        rows: impl Iterator<Item = u64>,
        checked: CheckedRow,
    ) -> anyhow::Result<bool> {
        let matches: Vec<_> = rows.filter_map(|index| self.matches.of_row(index)).collect();
        if matches.is_empty() {
            return Ok(true);
        }
        let send =
            |client: &Client, id: RequestId, it: &Match| client.send(it.receipt(id.millis()).request());
        self.sender.settle(&matches, |_| 0, send)?;
        self.take_turn(checked)
    }

    /// Ends the holds that these final `rows` have left open, although their purchases are now posted.
    pub(super) fn end_holds(&mut self, rows: impl Iterator<Item = u64>) -> anyhow::Result<()> {
        let holds: Vec<_> = rows.flat_map(|index| self.matches.holds_left_by(index)).collect();
        let close = |client: &Client, id: RequestId, hold: &HoldLeft| {
            client.send(Order::instruct(hold.account, id, Instruction::CloseHold(hold.id)).request())
        };
        self.sender.settle(&holds, |_| 0, close)?;
        self.forestall(holds.iter().filter(|it| it.is_awaited))
    }

    /// Has the 0100s of these `holds` declined if they still come, as a completion does that overtakes one.
    fn forestall<'a>(&mut self, holds: impl Iterator<Item = &'a HoldLeft>) -> anyhow::Result<()> {
        let ends: Vec<_> = holds.map(|it| Order::follow_up(it.account, it.id, FollowUp::EndHold)).collect();
        let replies = self.sender.settle_once(&ends, |client, end| client.send(end.request()))?;
        let mut late = ends.iter().zip(replies).filter(|(_, reply)| reply.outcome() == Outcome::TOO_OLD);
        late.try_for_each(|(end, _)| self.settle_late(end).map(drop))
    }

    /// Gives each entry its result. One that neither the ledger nor an archive can tell of stays in doubt. Returns false if
    /// another file has taken the turn.
    pub(super) fn post(&mut self, digest: u128, mut items: Vec<Item>) -> anyhow::Result<bool> {
        let mut looked_at = None;
        for _ in 0..MOST_LOOKUPS {
            let Some(ended) = self.send(items)? else { return Ok(false) };
            if ended.is_empty() {
                break;
            }
            let slot = self.present_slot()?;
            items = self.look_up(digest, ended, looked_at.replace(slot), slot)?;
        }
        Ok(true)
    }

    /// Returns those of the rows whose holds have `ended` that are to be sent again. A busy account has its next completion
    /// sooner than history can be searched, so if they were `looked_at` before, only the feed since then is read.
    fn look_up<'a>(
        &mut self,
        digest: u128,
        ended: Vec<Item<'a>>,
        looked_at: Option<Slot>,
        completions_before: Slot,
    ) -> anyhow::Result<Vec<Item<'a>>> {
        let suspects: Vec<_> =
            ended.iter().filter_map(|it| Suspect::regardless(digest, it.index, it.row, it.account)).collect();
        let tail =
            self.feed.as_ref().zip(looked_at).filter(|_| !ended.iter().any(|it| it.checked.has_other_names));
        let has_no_news = tail.is_some_and(|(feed, from)| history::has_no_news(feed, from, &suspects));
        let completions = if has_no_news { Completions::new() } else { self.completions_among(&suspects)? };
        let mut unposted = Vec::new();
        for item in ended {
            let checked = CheckedRow { completions_before, ..item.checked };
            let terms = if item.terms == Terms::Plain { Terms::Plain } else { Terms::Final };
            match completions.get(&item.index) {
                Some(&found) if found.holds_back() => item.hold_back(found),
                found => unposted.push(Item {
                    terms,
                    checked: found.map_or(checked, |it| it.amend(checked)),
                    ..item
                }),
            }
        }
        Ok(unposted)
    }

    /// Returns the rows that were refused because their holds have ended, or `None` if another file has taken the turn.
    fn send<'a>(&mut self, mut items: Vec<Item<'a>>) -> anyhow::Result<Option<Vec<Item<'a>>>> {
        let mut ended = Vec::new();
        // Only this row can have taken its ID, but another run may have sent it on the other terms.
        for _ in 0..2 {
            let replies =
                self.sender.settle_once(&items, |client, item| client.send(item.order().request()))?;
            for (item, reply) in std::mem::take(&mut items).into_iter().zip(replies) {
                let is_late = reply.outcome() == Outcome::TOO_OLD;
                match (if is_late { self.settle_late(&item.order())? } else { reply }, item.terms) {
                    (Reply::Decided(decision), _) => {
                        self.answers.push((item.account, decision.position));
                        item.entry.decide(&decision);
                    }
                    (Reply::Refused(Outcome::HOLD_ENDED), _) => ended.push(item),
                    (Reply::Refused(Outcome::HISTORY_NEEDED), _) => match item.held_back {
                        Some(found) => item.hold_back(found),
                        None => return Ok(None),
                    },
                    (Reply::Refused(Outcome::ID_CONFLICT), Terms::Final) => {
                        items.push(Item { terms: Terms::FinalIfOpen, ..item });
                    }
                    (Reply::Refused(Outcome::ID_CONFLICT), Terms::FinalIfOpen) => {
                        items.push(Item { terms: Terms::Final, ..item });
                    }
                    _ => {}
                }
            }
        }
        Ok(Some(ended))
    }

    /// As an edge settles a late retry. Each attempt looks again, since the ledger takes only the archive's recent word.
    fn settle_late(&mut self, order: &Order) -> anyhow::Result<Reply> {
        let Some(archive) = &self.archive else { return Ok(Reply::Refused(Outcome::TOO_OLD)) };
        let deadline = Instant::now() + ARCHIVE_TIMEOUT;
        loop {
            let read = |client: &Client, order: &Order| {
                client.send(types::Lineage::request(order.request().account))
            };
            let lineage = self.sender.settle_once([order], read)?.remove(0);
            let reply = match archive.settle(&order.request(), &lineage).context("cannot read the archive")? {
                Settlement::Reply(reply) => reply,
                Settlement::Send(late) => {
                    let send = |client: &Client, order: &Order| {
                        client.send(late.wrap(order.request(), &mut Vec::new()))
                    };
                    self.sender.settle_once([order], send)?.remove(0)
                }
            };
            if reply.outcome() != Outcome::ARCHIVE_BEHIND {
                return Ok(reply);
            }
            ensure!(
                Instant::now() < deadline,
                "the archive is behind; start `clockwork archive`, and run this again"
            );
            thread::sleep(BETWEEN_ROUNDS);
        }
    }

    /// Gives each entry the decline that its row would meet, if any, and changes nothing.
    pub(super) fn rehearse(&mut self, items: Vec<Item>) -> anyhow::Result<()> {
        let summaries =
            self.sender.settle(&items, |_| 0, |client, _, item| client.read_summary(item.account))?;
        for (Item { entry, .. }, summary) in items.into_iter().zip(summaries) {
            entry.result = match summary.decision.statement().map(|it| it.currency.zip(entry.currency)) {
                None => summary.decision.outcome.to_string(),
                Some(Some((own, named))) if own.code() != named => Outcome::WRONG_CURRENCY.to_string(),
                Some(_) => READY.into(),
            };
        }
        Ok(())
    }

    /// Those rows of `batch` whose authorizations may have been completed.
    pub(super) fn suspects_in(&mut self, batch: &Batch) -> anyhow::Result<Vec<Suspect>> {
        let rows = (batch.first_row..).zip(&batch.rows).zip(self.accounts_of(batch)?);
        let named: Vec<_> = rows
            .filter_map(|((index, (_, row)), account)| Some((index, row.as_ref().ok()?, account?)))
            .filter(|(_, row, _)| row.hold.is_some())
            .collect();
        let reads =
            self.sender.settle(&named, |_| 0, |client, _, &(.., account)| client.read_statement(account))?;
        let suspects = named.into_iter().zip(reads).filter_map(|((index, row, account), read)| {
            Suspect::of(batch.digest, index, row, account, &read.decision.statement()?)
        });
        Ok(suspects.collect())
    }

    /// What history has about the `suspects`.
    pub(super) fn completions_among(&mut self, suspects: &[Suspect]) -> anyhow::Result<Completions> {
        let without_history =
            |it: &Suspect| Some((it.index, it.judge(&[], Since::NEVER, &mut Matches::default())?));
        let unchecked = || suspects.iter().filter_map(without_history).collect();
        match (&self.archive, &self.feed) {
            _ if suspects.is_empty() => Ok(Completions::new()),
            (Some(archive), _) => {
                history::ask_archive(archive, self.sender.latest_slot(), suspects, &mut self.matches)
            }
            (None, Some(feed)) => {
                Ok(history::ask_feed(feed, suspects, &mut self.matches).unwrap_or_else(|error| {
                    tracing::warn!("cannot read the feed: {error}");
                    unchecked()
                }))
            }
            (None, None) => Ok(unchecked()),
        }
    }

    /// The slot of the backup that the cluster was restored from, if it was.
    pub(super) fn restored_from(&mut self) -> anyhow::Result<Option<Slot>> {
        let read = |client: &Client, _, &account: &AccountId| client.send(types::Lineage::request(account));
        let answer = self.sender.settle([&AccountId(0)], |_| 0, read)?.remove(0).decision;
        Ok(types::Lineage::decode(&answer.payload)?.origin.map(|it| it.slot))
    }

    pub(super) fn has_history(&self) -> bool {
        self.archive.is_some() || self.named_archive.is_some() || self.feed.is_some()
    }

    /// Shows `repeats` what the feed has, and what the archive has of its accounts. Returns where the feed begins too.
    pub(super) fn search_history(&self, repeats: &mut Repeats) -> anyhow::Result<(Slot, Since)> {
        let (accounts, mut take) = (repeats.accounts(), |change: &_| repeats.see(change));
        let (feed_begins, since) = match self.feed.as_ref().map(|feed| history::search_feed(feed, &mut take)) {
            None | Some(Err(FeedError::Off)) => (self.sender.latest_slot(), Since::NEVER),
            Some(read) => read.context(
                "nothing was posted, since the feed cannot be searched for rows of earlier files; run this again, or do \
                 without it by giving an issuer's certificate with --identity",
            )?,
        };
        let Some(archive) = &self.archive else { return Ok((feed_begins, since)) };
        Ok((feed_begins, since.min(history::search_archive(archive, feed_begins, &accounts, take)?)))
    }

    /// Shows `repeats` what the archive that the cluster file names has of its accounts.
    pub(super) fn search_named_archive(
        &mut self,
        repeats: &mut Repeats,
        feed_begins: Slot,
    ) -> anyhow::Result<Since> {
        let Some((place, cluster)) = &self.named_archive else { return Ok(Since::NEVER) };
        let (archive, accounts) = (Archive::at(Place::at(place)?).of_cluster(*cluster), repeats.accounts());
        let slot = self.slot_to_await(&archive, feed_begins)?;
        history::search_archive(&archive, slot, &accounts, |change| repeats.see(change))
    }

    /// The ledger forgets the IDs of a resumed batch while its run waits for the `archive`. That need not catch up if the shards
    /// give the file its turn as of the archive's end, since no other file has then posted a row that it lacks.
    fn slot_to_await(&mut self, archive: &Archive, feed_begins: Slot) -> anyhow::Result<Slot> {
        let Some(file) = self.resumed_file.take() else { return Ok(feed_begins) };
        let end = archive.progress().context("cannot read the archive")?.slot;
        let checked = CheckedRow { file, files_before: end, ..CheckedRow::default() };
        Ok(if end < feed_begins && self.take_turn(checked)? { end } else { feed_begins })
    }

    /// The account of each row, unless it is malformed or its card leads nowhere.
    pub(super) fn accounts_of(&mut self, batch: &Batch) -> anyhow::Result<Vec<Option<AccountId>>> {
        let holders = || batch.rows.iter().map(|(_, row)| row.as_ref().ok().map(|row| &row.holder));
        let cards = holders().flatten().filter_map(|holder| match holder {
            Holder::Card(card) => Some(card),
            Holder::Account(_) => None,
        });
        let mut cards =
            self.sender.settle(cards, |_| 0, |client, _, &card| client.read_card(card))?.into_iter();
        let accounts = holders().map(|holder| match *holder? {
            Holder::Account(account) => Some(account),
            Holder::Card(_) => cards.next().expect("each card was read").decision.card().map(|it| it.account),
        });
        Ok(accounts.collect())
    }
}
