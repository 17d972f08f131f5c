//! Sending requests whose IDs the ledger may have forgotten.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use archive::{Archive, ArchiveError, Settlement};
use client::{Outcome, Reply};
use edge::Order;
use types::{AccountId, Lineage, Request};

use super::Sender;

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
/// How long an archiver may take to start, to repair its archive, or to reach its bucket again.
const TIME_TO_MEND: Duration = Duration::from_secs(15);

/// The last word on each order, with the archive's help where the ledger needs it. One that is still `too_old` is for a person.
pub fn deliver(sender: &mut Sender, archive: &Archive, orders: &[Order]) -> anyhow::Result<Vec<Reply>> {
    let mut replies = sender.settle_once(orders, |client, order| client.send(order.request()))?;
    let mut late: Vec<_> =
        orders.iter().zip(&mut replies).filter(|(_, reply)| reply.outcome() == Outcome::TOO_OLD).collect();
    let mut gained_at = Instant::now();
    while !late.is_empty() {
        let before = late.len();
        settle(sender, archive, &mut late)?;
        late.retain(|(_, reply)| reply.outcome() == Outcome::ARCHIVE_BEHIND);
        if late.len() < before {
            gained_at = Instant::now();
        } else {
            ensure!(
                gained_at.elapsed() < Sender::TIMEOUT,
                "the archive has been behind the ledger for {:?}; see that `clockwork archive` runs, and run this again",
                Sender::TIMEOUT
            );
            thread::sleep(BETWEEN_LOOKS);
        }
    }
    Ok(replies)
}

fn settle(sender: &mut Sender, archive: &Archive, late: &mut [(&Order, &mut Reply)]) -> anyhow::Result<()> {
    let requests = Vec::from_iter(late.iter().map(|(order, _)| order.request()));
    let mut wrapped = Vec::new();
    for ((order, reply), settlement) in late.iter_mut().zip(sender.ask_archive(archive, &requests)?) {
        match settlement {
            Settlement::Reply(found) => **reply = found,
            Settlement::Send(word) => wrapped.push((order.request(), word, reply)),
        }
    }
    let replies = sender.settle_once(&wrapped, |client, (request, word, _)| {
        client.send(word.wrap(*request, &mut Vec::new()))
    })?;
    wrapped.into_iter().zip(replies).for_each(|((.., reply), found)| **reply = found);
    Ok(())
}

impl Sender {
    /// What to do with each of these requests, if the ledger has forgotten its ID.
    ///
    /// The archive can speak for an ID only once it has passed that ID's time. One that the ledger has forgotten ahead of its own time,
    /// during a false leap of the clocks, would have to wait for as long as the leap was, and so is `too_old`.
    pub(crate) fn ask_archive(
        &mut self,
        archive: &Archive,
        requests: &[Request],
    ) -> anyhow::Result<Vec<Settlement>> {
        let lineages =
            self.settle(requests, |_| 0, |client, _, it| client.send(Lineage::request(it.account)))?;
        let asked = Vec::from_iter(requests.iter().copied().zip(lineages.iter().map(|read| &read.decision)));
        let mut settlements = patiently(|| archive.settle_all(&asked))?;
        let unreached = Vec::from_iter(requests.iter().zip(&mut settlements).filter(|(request, settlement)| {
        matches!(settlement, Settlement::Send(word) if word.complete_before_millis <= request.id.millis())
    }));
        let accounts = Vec::from_iter(unreached.iter().map(|(request, _)| request.account));
        for ((request, settlement), now_millis) in unreached.into_iter().zip(self.ledger_times(&accounts)?) {
            if now_millis.is_some_and(|it| it < request.id.millis()) {
                *settlement = Settlement::Reply(Reply::Refused(Outcome::TOO_OLD));
            }
        }
        Ok(settlements)
    }

    fn ledger_times(&mut self, accounts: &[AccountId]) -> anyhow::Result<Vec<Option<u64>>> {
        let reads =
            self.settle(accounts, |_| 0, |client, _, &it| client.send(Lineage::request_with_time(it)))?;
        Ok(reads.iter().map(|read| Lineage::millis_in(read.decision.balance)).collect())
    }
}

/// Looks in the archive, and again for a while after an error that may pass.
pub fn patiently<T>(mut look: impl FnMut() -> Result<T, ArchiveError>) -> Result<T, ArchiveError> {
    let began = Instant::now();
    loop {
        match look() {
            Err(error) if !error.is_lasting() && began.elapsed() < TIME_TO_MEND => {
                thread::sleep(BETWEEN_LOOKS)
            }
            found => return found,
        }
    }
}
