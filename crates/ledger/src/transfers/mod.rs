//! What a shard keeps of transfers: its payers' debts, its payees' receipts, and which receipts it has forgotten.
//!
//! Each debt and each receipt belongs to one account, and goes with it in a split or a restore. The idempotency table could not
//! hold receipts, as it forgets by time, and a debt may be delivered again after any delay. [`types::Errand`] has the steps, and
//! `rules/transfers.rs` decides them.

mod fields;
mod rows;

use serde::{Deserialize, Serialize};
use types::{
    AccountHash, AccountId, BucketId, Buckets, Budgets, Currency, Debt, Epoch, HashKey, Malformed, Outcome,
    Reader, Settled, Slot, Transfer,
};

use self::rows::{Rows, Table};
use crate::image::Sum;
use crate::undo::{Map, UndoStep};
use crate::{Damage, Part, PartKey};

/// A debt is overdue after this many slots. A payee's shard that is down thus stops taking up the budget of the others.
const OVERDUE_SLOTS: u64 = 1_000;
/// One command forgets no more receipts, which takes about a millisecond.
const FORGOTTEN_AT_ONCE: usize = 8_192;

/// How much a ledger keeps of transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferStats {
    /// How many transfers from its accounts are yet to be settled.
    pub debts: u64,
    /// How many verdicts it keeps for transfers to its accounts.
    pub receipts: u64,
    /// The slot of the oldest debt.
    pub oldest_debt: Option<Slot>,
}

impl TransferStats {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Where a shard has gone on after its last accepted loss, which may have taken the debits of transfers whose payees have been paid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Loss {
    /// The epoch that it has ended, or 0 if that was before a restore.
    pub epoch: Epoch,
    /// The first slot after it, by which any such transfer has been delivered.
    pub slot: Slot,
    /// The Unix millisecond of that slot, by which any such transfer's ID has been made.
    pub millis: u64,
}

/// A shard's tables of transfers. They have the rows of entries that are applied speculatively too.
pub struct Transfers {
    hash_key: HashKey,
    debts: Rows<Transfer, (Option<Currency>, Option<Outcome>)>,
    /// How many debts without a verdict there are for each payee's bucket and slot. It follows from `debts`.
    undecided: Map<(BucketId, Slot), u32>,
    /// By the payer's bucket.
    receipts: Rows<(BucketId, Transfer), Outcome>,
    /// For the payers from each bucket up to the next that is listed: their receipts from before this slot may be gone.
    forgotten: Rows<BucketId, Slot>,
    /// What the shards that it was restored from had forgotten: before which slot, and for which payers and payees.
    inherited: Rows<(Slot, (Buckets, Buckets)), ()>,
    /// The latest debit that has ever had a receipt.
    newest_receipt: Rows<(), Slot>,
    last_loss: Rows<(), Loss>,
    snapshot: Snapshot,
}

#[derive(Default)]
struct Snapshot {
    sum: Sum,
    /// That of what it has written.
    written: Sum,
    is_walking: bool,
    part_bytes: usize,
    parts: u32,
    bytes: Vec<u8>,
}

/// What a courier reads.
impl Transfers {
    /// The debts from the slots `after` one and `through` another, oldest first.
    pub fn debts(&self, after: Slot, through: Slot) -> impl Iterator<Item = Debt> {
        let later = self.debts.range(Transfer { debited: after.next(), ..Transfer::default() }..);
        later.take_while(move |(it, _)| it.debited <= through).map(debt_of)
    }

    /// A transfer that has a receipt, from the first bucket of payers at or after `bucket` that has any.
    pub fn first_receipt_from(&self, bucket: BucketId) -> Option<Transfer> {
        self.receipts.range((bucket, Transfer::default())..).next().map(|((_, transfer), _)| *transfer)
    }

    /// The verdict on a transfer to one of its accounts, while it has the receipt.
    pub fn receipt(&self, transfer: &Transfer) -> Option<Outcome> {
        self.receipts.get(&(self.bucket_of(transfer.payer), *transfer)).copied()
    }

    /// Each transfer that it has the receipt of, with the verdict.
    pub fn receipts(&self) -> impl Iterator<Item = (Transfer, Outcome)> {
        self.receipts.iter().map(|(&(_, transfer), &verdict)| (transfer, verdict))
    }

    /// Whether it has no debt and no receipt, and so no work for a courier.
    pub fn is_idle(&self) -> bool {
        self.debts.is_empty() && self.receipts.is_empty()
    }

    /// How much it keeps.
    pub fn stats(&self) -> TransferStats {
        TransferStats {
            debts: self.debts.len() as u64,
            receipts: self.receipts.len() as u64,
            oldest_debt: self.debts.first_key_value().map(|(it, _)| it.debited),
        }
    }
}

/// What the rules do.
impl Transfers {
    pub(crate) fn new(hash_key: HashKey) -> Self {
        Self {
            hash_key,
            debts: Rows::new(1),
            undecided: Map::new(),
            receipts: Rows::new(2),
            forgotten: Rows::new(3),
            newest_receipt: Rows::new(4),
            inherited: Rows::new(5),
            last_loss: Rows::new(6),
            snapshot: Snapshot::default(),
        }
    }

    fn bucket_of(&self, account: AccountId) -> BucketId {
        AccountHash::of(&self.hash_key, account).bucket()
    }

    pub(crate) fn debt(&self, transfer: &Transfer) -> Option<Debt> {
        self.debts.get_key_value(transfer).map(debt_of)
    }

    pub(crate) fn last_loss(&self) -> Option<Loss> {
        self.last_loss.get(&()).copied()
    }

    /// It covers every earlier one too.
    pub(crate) fn note_loss(&mut self, Loss { epoch, slot, millis }: Loss) {
        let earlier = self.last_loss().unwrap_or_default();
        self.last_loss
            .insert((), Loss { epoch, slot: slot.max(earlier.slot), millis: millis.max(earlier.millis) });
    }

    pub(crate) fn has_room_for_debt(&self, transfer: &Transfer, budgets: Budgets) -> bool {
        let bucket = self.bucket_of(transfer.payee);
        let overdue = (bucket, Slot(0))..(bucket, Slot(transfer.debited.0.saturating_sub(OVERDUE_SLOTS)));
        self.debts.len() < budgets.most_transfers() as usize && self.undecided.range(overdue).next().is_none()
    }

    /// The shard must not have it.
    pub(crate) fn add_debt(&mut self, debt: Debt) {
        self.debts.insert(debt.transfer, (debt.currency, debt.verdict));
        self.count(debt, 1);
    }

    /// The shard must have it.
    pub(crate) fn remove_debt(&mut self, debt: Debt) {
        self.debts.remove(debt.transfer);
        self.count(debt, -1);
    }

    fn count(&mut self, Debt { transfer, verdict, .. }: Debt, change: i32) {
        let key = (self.bucket_of(transfer.payee), transfer.debited);
        match self.undecided.get(&key).unwrap_or(&0).strict_add_signed(if verdict.is_none() {
            change
        } else {
            0
        }) {
            0 => self.undecided.remove(key),
            count => self.undecided.insert(key, count),
        }
    }

    /// The slot of the oldest debt to these buckets that still needs its receipt.
    pub(crate) fn oldest_debt_to(&self, payees: Buckets) -> Option<Slot> {
        let keys = (payees.first, Slot(0))..(payees.end, Slot(0));
        self.undecided.range(keys).map(|(&(_, slot), _)| slot).min()
    }

    /// Whether it may have had a receipt that is gone.
    pub(crate) fn has_forgotten(&self, transfer: &Transfer) -> bool {
        let (payer, none) =
            (self.bucket_of(transfer.payer), Buckets { first: BucketId(0), end: BucketId(0) });
        let mut later =
            self.inherited.range((transfer.debited.next(), (none, none))..).map(|((_, it), ())| it);
        transfer.debited < self.forgotten_before(payer)
            || later.any(|(payers, payees)| {
                payers.contains(payer) && payees.contains(self.bucket_of(transfer.payee))
            })
    }

    fn forgotten_before(&self, payers: BucketId) -> Slot {
        self.forgotten.range(..=payers).next_back().map_or(Slot(0), |(_, slot)| *slot)
    }

    /// Receipts are forgotten only up to the oldest debt. So however full the table is, it takes the debts that are no newer than its
    /// receipts, which the payers' own budgets bound.
    pub(crate) fn has_room_for_receipt(&self, transfer: &Transfer, budgets: Budgets) -> bool {
        self.receipts.len() < budgets.most_transfers() as usize
            || Some(&transfer.debited) <= self.newest_receipt.get(&())
    }

    pub(crate) fn add_receipt(&mut self, transfer: Transfer, verdict: Outcome) {
        self.receipts.insert((self.bucket_of(transfer.payer), transfer), verdict);
        if Some(&transfer.debited) > self.newest_receipt.get(&()) {
            self.newest_receipt.insert((), transfer.debited);
        }
    }

    pub(crate) fn forget(&mut self, Settled { payers, before, .. }: Settled) {
        for edge in [payers.first, payers.end] {
            self.forgotten.insert(edge, self.forgotten_before(edge));
        }
        let behind = self.forgotten.range(payers.first..payers.end).filter(|(_, slot)| **slot < before);
        for first in Vec::from_iter(behind.map(|(first, _)| *first)) {
            self.forgotten.insert(first, before);
        }
        let keys = (payers.first, Transfer::default())..(payers.end, Transfer::default());
        self.receipts.remove_where(keys, FORGOTTEN_AT_ONCE, |(_, it)| it.debited < before);
    }
}

/// What is done to the whole.
impl Transfers {
    fn tables(&mut self) -> ([&mut dyn Table; 6], &mut Snapshot) {
        let Self {
            debts,
            receipts,
            forgotten,
            inherited,
            newest_receipt,
            last_loss,
            snapshot,
            undecided: _,
            hash_key: _,
        } = self;
        ([debts, receipts, forgotten, newest_receipt, inherited, last_loss], snapshot)
    }

    pub(crate) fn undo_step(&mut self, undo_step: UndoStep) {
        self.undecided.undo_step(undo_step);
        self.tables().0.into_iter().for_each(|table| table.undo_step(undo_step));
    }

    pub(crate) fn sum(&self) -> Sum {
        self.debts.sum()
            + self.receipts.sum()
            + self.forgotten.sum()
            + self.newest_receipt.sum()
            + self.inherited.sum()
            + self.last_loss.sum()
    }

    /// Keeps only the rows of the accounts in `buckets`.
    pub(crate) fn narrow(&mut self, buckets: Buckets) {
        let hash_key = self.hash_key;
        let is_foreign = |account| !buckets.contains(AccountHash::of(&hash_key, account).bucket());
        let foreign = self.debts.iter().map(debt_of).filter(|debt| is_foreign(debt.transfer.payer));
        Vec::from_iter(foreign).into_iter().for_each(|debt| self.remove_debt(debt));
        self.receipts.remove_where(.., usize::MAX, |(_, it)| is_foreign(it.payee));
    }

    /// Takes over the rows of the `wanted` accounts in a restore.
    ///
    /// What `old` has forgotten is true only of its own `payees`. It is kept for good, for a debt that an accepted loss has revived.
    /// Its buckets hold here too, as only a backup from long before transfers is restored with another hash key.
    ///
    /// A debt that has no currency gets the `currency` that its payer and its payee get.
    pub(crate) fn take_from(
        &mut self,
        old: &Self,
        payees: Buckets,
        currency: Option<Currency>,
        wanted: impl Fn(AccountId) -> bool,
    ) {
        old.last_loss().into_iter().for_each(|it| self.note_loss(Loss { epoch: Epoch(0), ..it }));
        old.inherited.keys().for_each(|&it| self.inherited.insert(it, ()));
        for ((&first, &before), (&end, _)) in old.forgotten.iter().zip(old.forgotten.iter().skip(1)) {
            self.inherited.insert((before, (Buckets { first, end }, payees)), ());
        }
        for debt in old.debts.iter().map(debt_of).filter(|it| wanted(it.transfer.payer)) {
            self.add_debt(Debt { currency: debt.currency.or(currency), ..debt });
        }
        for (&(_, transfer), &verdict) in old.receipts.iter().filter(|((_, it), _)| wanted(it.payee)) {
            self.add_receipt(transfer, verdict);
        }
    }

    pub(crate) fn begin_snapshot(&mut self, part_bytes: usize) {
        self.snapshot = Snapshot { sum: self.sum(), is_walking: true, part_bytes, ..Snapshot::default() };
        self.tables().0.into_iter().for_each(Table::begin_snapshot);
    }

    /// Returns false if there was nothing left to write.
    pub(crate) fn step_snapshot(&mut self) -> bool {
        let (tables, Snapshot { bytes, written, is_walking, .. }) = self.tables();
        *is_walking = tables.into_iter().any(|table| table.step_snapshot(bytes, written));
        *is_walking || !bytes.is_empty()
    }

    pub(crate) fn take_part(&mut self) -> Option<Part> {
        let Snapshot { is_walking, bytes, part_bytes, parts, .. } = &mut self.snapshot;
        (!bytes.is_empty() && (bytes.len() >= *part_bytes || !*is_walking)).then(|| {
            *parts += 1;
            Part { key: PartKey::Transfers(*parts - 1), bytes: std::mem::take(bytes) }
        })
    }

    /// Lists its parts, and returns their digest.
    pub(crate) fn finish_snapshot(&mut self, keys: &mut Vec<PartKey>) -> Result<Sum, Damage> {
        let Snapshot { parts, sum, written, .. } = std::mem::take(&mut self.snapshot);
        Damage::unless(written == sum, "transfers")?;
        keys.extend((0..parts).map(PartKey::Transfers));
        Ok(sum)
    }

    pub(crate) fn load(&mut self, part: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader::new(part);
        while let Ok(tag) = reader.u8() {
            let table = self.tables().0.into_iter().find(|table| table.tag() == tag);
            table.ok_or(Malformed("a row of transfers is of no table"))?.load(&mut reader)?;
        }
        Ok(())
    }

    pub(crate) fn finish_loading(&mut self) {
        Vec::from_iter(self.debts.iter().map(debt_of)).into_iter().for_each(|debt| self.count(debt, 1));
    }
}

fn debt_of((&transfer, &(currency, verdict)): (&Transfer, &(Option<Currency>, Option<Outcome>))) -> Debt {
    Debt { transfer, currency, verdict }
}
