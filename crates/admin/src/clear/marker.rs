//! What clearing leaves in the ledger about itself, for good.
//!
//! A marker is a number that can be written once, and a flag. The ledger's entry for a card is exactly that: an account and
//! a block, under a hash of 128 bits. So a marker is stored as a card that no number leads to, and is replicated, backed
//! up and restored with the postings that it describes.

use anyhow::{Context, bail, ensure};
use client::{CardId, Client, Decision, Outcome, Pending, Reply, RequestId};
use edge::Order;
use types::{AccountId, Annotations, CardRequest, Checked, CheckedRow, LinkedCard, ShardId};
use xxhash_rust::xxh3::xxh3_128;

use crate::bulk::Sender;

/// Names a marker. Every version must agree on these names.
#[derive(Clone, Copy, Debug)]
pub struct Marker(pub CardId);

#[derive(Clone, Copy, Debug)]
pub struct Marked {
    pub value: u64,
    pub is_done: bool,
}

/// One round of requests about markers.
pub trait Markers {
    fn read_all(&mut self, markers: &[Marker]) -> anyhow::Result<Vec<Option<Marked>>>;

    /// Writes each value unless there is one already, and returns whichever stands.
    fn claim_all(&mut self, claims: &[(Marker, u64)]) -> anyhow::Result<Vec<Marked>>;

    fn finish_all(&mut self, markers: &[Marker]) -> anyhow::Result<()>;

    fn read(&mut self, marker: Marker) -> anyhow::Result<Option<Marked>> {
        Ok(self.read_all(&[marker])?.remove(0))
    }

    fn claim(&mut self, marker: Marker, value: u64) -> anyhow::Result<Marked> {
        Ok(self.claim_all(&[(marker, value)])?.remove(0))
    }
}

impl Marker {
    /// Its value is the low half of the digest of the file that was cleared under this name.
    pub fn of_name(name: &str) -> Self {
        Self::called(&format!("name {name}"))
    }

    /// Its value is a part of the name of the `file`, which is the low half of a digest.
    pub fn of_part_of_name(file: u64, index: usize) -> Self {
        Self::called(&format!("part of name {file:016x} {index}"))
    }

    /// Its value has the time in the batch's IDs. It is done once each row has had its answer.
    pub fn of_batch(digest: u128, first_row: u64) -> Self {
        Self::called(&format!("batch {digest:032x} {first_row}"))
    }

    /// Its value says whose the fingerprint is. It is done once that file has given it up, to the next `generation`.
    pub fn of_fingerprint(hash: u128, generation: u32) -> Self {
        Self::called(&format!("fingerprint {hash:032x} {generation}"))
    }

    /// Its value is the Unix millisecond at which the first file was begun that has only a sample of fingerprints.
    pub fn of_first_long_file() -> Self {
        Self::called("first long file")
    }

    /// One of a series of markers about this batch.
    pub fn word(self, series: &str, index: usize) -> Self {
        Self::called(&format!("{series} {:032x} {index}", self.0.0))
    }

    fn called(name: &str) -> Self {
        Self(CardId(xxh3_128(format!("clearing {name}").as_bytes())))
    }
}

impl Markers for Sender {
    fn read_all(&mut self, markers: &[Marker]) -> anyhow::Result<Vec<Option<Marked>>> {
        Ok(locate(markers, self)?.into_iter().map(|(_, marked)| marked).collect())
    }

    fn claim_all(&mut self, claims: &[(Marker, u64)]) -> anyhow::Result<Vec<Marked>> {
        let links = ask(self, claims, |client, id, &(marker, value)| {
            client.link_card(marker.0, id, AccountId(value))
        })?;
        let standing = claims.iter().zip(links).map(|(&(marker, value), link)| match link.outcome {
            Outcome::OK => Ok(Marked { value, is_done: false }),
            Outcome::CARD_EXISTS => self.read(marker)?.context("the ledger has lost a marker"),
            outcome => bail!("the ledger cannot note how far the file has come, as it answers `{outcome}`"),
        });
        standing.collect()
    }

    fn finish_all(&mut self, markers: &[Marker]) -> anyhow::Result<()> {
        let blocks = ask(self, markers, |client, id, marker| client.block_card(marker.0, id))?;
        blocks.iter().try_for_each(|block| check_finished(block.outcome))
    }
}

/// Finishes each marker whose shard is still in the epoch that it was in at the `checked` slot. False if any is not.
pub fn finish_in_epoch(markers: &[Marker], checked: CheckedRow, sender: &mut Sender) -> anyhow::Result<bool> {
    let annotations = Annotations { checked: Some(Checked::Row(checked)), ..Annotations::default() };
    let finish = |client: &Client, marker: &Marker| {
        let order = Order::about_card(marker.0, client.new_id(), CardRequest::Block);
        client.send(order.annotated(&annotations).request())
    };
    let mut outcomes: Vec<_> = sender.settle_once(markers, finish)?.iter().map(Reply::outcome).collect();
    outcomes.retain(|&outcome| outcome != Outcome::HISTORY_NEEDED);
    outcomes.iter().copied().try_for_each(check_finished)?;
    Ok(outcomes.len() == markers.len())
}

fn check_finished(outcome: Outcome) -> anyhow::Result<()> {
    ensure!(
        outcome == Outcome::OK,
        "the ledger cannot note a batch as done, as it answers `{outcome}`; run this again"
    );
    Ok(())
}

/// Takes back [`finish_in_epoch`].
pub fn reopen_all(markers: &[Marker], sender: &mut Sender) -> anyhow::Result<()> {
    ask(sender, markers, |client, id, marker| client.unblock_card(marker.0, id)).map(drop)
}

/// Reads each marker, and says which shard has its place.
pub fn locate(markers: &[Marker], sender: &mut Sender) -> anyhow::Result<Vec<(ShardId, Option<Marked>)>> {
    let reads = ask(sender, markers, |client, _, marker| client.read_card(marker.0))?;
    let marked = |card: LinkedCard| Marked { value: card.account.0, is_done: card.is_blocked };
    Ok(reads.iter().map(|read| (read.position.shard(), read.card().map(marked))).collect())
}

/// The ID has the present time, so a clock that is far off is refused here, before a batch is tied to it.
fn ask<T>(
    sender: &mut Sender,
    subjects: &[T],
    send: impl Fn(&Client, RequestId, &T) -> Pending,
) -> anyhow::Result<Vec<Decision>> {
    let replies = sender.settle_once(subjects, |client, subject| send(client, client.new_id(), subject))?;
    let decision = |reply| match reply {
        Reply::Decided(decision) => Ok(decision),
        _ => bail!("the cluster finds the requests' IDs too old; set this machine's clock"),
    };
    replies.into_iter().map(decision).collect()
}
