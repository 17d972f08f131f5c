//! The requests for one batch.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use archive::{Archive, Settlement};
use client::feed::Sources;
use client::{AccountId, Client, ClusterId, Outcome, Reply};
use config::Cluster;
use edge::Order;

use super::barrier::Barrier;
use super::batch::Batch;
use super::completions::{Completions, Suspect};
use super::history;
use super::report::{Entry, READY};
use super::rows::Holder;
use super::standing::Standing;
use crate::bulk::Sender;

const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// How long an archive that is behind gets to catch up.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(30);

/// A row's request, and its entry in the report.
pub(super) type Item<'a> = (Order, &'a mut Entry);

/// Posts rows, each at most once.
#[derive(Debug)]
pub struct Poster {
    pub(super) sender: Sender,
    cluster: ClusterId,
    shards: u16,
    barrier: Barrier,
    archive: Option<Archive>,
    feed: Option<Sources>,
}

impl Poster {
    /// `sender` has an issuer's certificate for the `cluster`. The `archive` settles the rows whose IDs
    /// the ledger has forgotten. It also tells what became of a hold that has ended, and without it the `feed` does.
    pub fn new(sender: Sender, cluster: &Cluster, archive: Option<Archive>, feed: Option<Sources>) -> Self {
        let (cluster, shards) = (cluster.id, cluster.grid.shards);
        Self { sender, cluster, shards, barrier: Barrier::new(shards), archive, feed }
    }

    pub(super) fn standing_of(&mut self, batch: &Batch) -> anyhow::Result<Standing> {
        Standing::read(batch.marker(), self.cluster, self.shards, &mut self.sender)
    }

    /// Has every backup that gets a later request get all the earlier ones too. Returns how long that took beyond one read.
    pub(super) fn pass_barrier(&mut self) -> anyhow::Result<Duration> {
        self.barrier.pass(&mut self.sender)
    }

    /// Gives each entry its result. One that neither the ledger nor an archive can tell of stays in doubt.
    pub(super) fn post(&mut self, items: Vec<Item>) -> anyhow::Result<()> {
        let (orders, entries): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let replies = self.sender.settle_once(&orders, |client, order| client.send(order.request()))?;
        for ((entry, order), reply) in entries.into_iter().zip(&orders).zip(replies) {
            match if reply.outcome() == Outcome::TOO_OLD { self.settle_late(order)? } else { reply } {
                Reply::Decided(decision) => entry.decide(&decision),
                // Also if its ID is taken, since only this row can have taken it.
                Reply::Refused(_) | Reply::Unknown => {}
            }
        }
        Ok(())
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
        let (orders, entries): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let read = |client: &Client, _, order: &Order| client.read_summary(order.request().account);
        for (entry, summary) in entries.into_iter().zip(self.sender.settle(&orders, |_| 0, read)?) {
            entry.result = match summary.decision.statement().map(|it| it.currency.zip(entry.currency)) {
                None => summary.decision.outcome.to_string(),
                Some(Some((own, named))) if own.code() != named => Outcome::WRONG_CURRENCY.to_string(),
                Some(_) => READY.into(),
            };
        }
        Ok(())
    }

    /// The rows of `batch` whose authorizations may have been completed.
    pub(super) fn suspects_in(&mut self, batch: &Batch) -> anyhow::Result<Vec<Suspect>> {
        let rows = (batch.first_row..).zip(&batch.rows).zip(self.accounts_of(batch)?);
        let named: Vec<_> = rows
            .filter_map(|((index, (_, row)), account)| Some((index, row.as_ref().ok()?, account?)))
            .filter(|(_, row, _)| row.hold.is_some())
            .collect();
        let reads =
            self.sender.settle(&named, |_| 0, |client, _, &(.., account)| client.read_statement(account))?;
        let suspects = named.into_iter().zip(reads).filter_map(|((index, row, account), read)| {
            Suspect::of(index, row, account, &read.decision.statement()?)
        });
        Ok(suspects.collect())
    }

    /// Those of the `suspects` that are not to be sent.
    pub(super) fn completions_among(&self, suspects: &[Suspect]) -> anyhow::Result<Completions> {
        let unchecked = || suspects.iter().filter_map(|it| Some((it.index, it.judge(&[], false)?))).collect();
        match (&self.archive, &self.feed) {
            _ if suspects.is_empty() => Ok(Completions::new()),
            (Some(archive), _) => history::ask_archive(archive, self.sender.latest_slot(), suspects),
            (None, Some(feed)) => Ok(history::ask_feed(feed, suspects).unwrap_or_else(|error| {
                tracing::warn!("cannot read the feed: {error}");
                unchecked()
            })),
            (None, None) => Ok(unchecked()),
        }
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
