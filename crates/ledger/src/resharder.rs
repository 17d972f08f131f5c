//! Builds a shard of a new cluster out of the shards of an old one.
//!
//! Whatever a request can touch belongs to one account, so it moves with that account: the balance, holds,
//! controls, profile, resolutions, debts and receipts, and every entry of the idempotency table.
//!
//! Every shard has the dismissals of unknown cards. Only the calendar, the horizon and the holes belong to one shard. An ID that any of the
//! old shards had forgotten may have been applied, so the new shard starts from the latest of their horizons, and has all their holes.
//!
//! The result depends on nothing but the old shards, their order and the arguments, so the replicas of a new shard
//! can be built on separate machines and still have one digest.

use types::{
    AccountHash, AccountId, ClusterId, Currency, Epoch, HashKey, Origin, Point, Reader, Settings, ShardId,
    Slot, UnixTime,
};

use crate::accounts::Account;
use crate::fence::Fence;
use crate::idempotency::{Detail, StoredResponse};
use crate::rules::State;
use crate::{Calendar, Image, LABEL_BYTES, Ledger, Memory, OutOfMemory};

/// Why old shards do not make a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    /// The accounts, with their profiles, holds and controls, are over the budget.
    #[error("its accounts do not fit in account_memory; raise that, or choose more shards")]
    Accounts,
    /// The requests of the last retry window are over the budget.
    #[error("its idempotency table does not fit in id_memory; raise that, or choose more shards")]
    IdempotencyTable,
    /// A shard has one size of profile, and the old ones had several.
    #[error("it would have profiles of two sizes; choose the old number of shards, or a multiple of it")]
    ProfileSizes,
}

/// A new shard that is being filled. After an error it is of no further use.
#[derive(Debug)]
pub struct Resharder {
    ledger: Ledger,
    /// The ledger time of an old shard whose slots told the time.
    time_by_slots: UnixTime,
    /// The latest of the old shards' ledger times, and of their wall clocks.
    time: UnixTime,
    wall: UnixTime,
    /// See [`Origin::settled`].
    settled: Slot,
    currency: Option<Currency>,
}

impl Resharder {
    /// An empty shard whose log, in epoch 0, ends at `start`. Old shards that have no calendar are at ledger time `time`.
    pub fn new(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
        start: Point,
        time: UnixTime,
    ) -> Result<Self, OutOfMemory> {
        let mut image = Image { applied: start, applied_epoch: Epoch(0), ..Image::empty() };
        image.totals.fence = Fence::NEEDLESS;
        Ok(Self {
            ledger: Ledger::at(&image, shard, settings, hash_key, memory)?,
            time_by_slots: time,
            time: UnixTime(0),
            wall: UnixTime(0),
            settled: Slot(0),
            currency: None,
        })
    }

    /// Gives this currency to the accounts and the transfers in transit that it takes over from now on, if they have none.
    #[must_use]
    pub fn with_currency(self, currency: Currency) -> Self {
        Self { currency: Some(currency), ..self }
    }

    /// Takes over the accounts of `old` that are `wanted`. No other old shard may have had them.
    ///
    /// Profiles are most of a shard, and the memory of the old ones is given back as the new ones grow.
    pub fn take_from(&mut self, old: Ledger, wanted: impl Fn(AccountId) -> bool) -> Result<(), Misfit> {
        self.settled = self.settled.max(old.lineage().newest().unwrap_or_default().first.slot);
        if let Some(calendar) = old.calendar() {
            (self.time, self.wall) = (self.time.max(calendar.time), self.wall.max(calendar.latest()));
            self.ledger.state.idempotency_table.wall_millis = Some(self.wall.millis());
        } else if old.applied().slot > Slot(0) {
            (self.time, self.wall) = (self.time.max(self.time_by_slots), self.wall.max(self.time_by_slots));
        }
        let (new, old) = (&mut self.ledger.state, old.state);
        let (buckets, old_key) = (old.accounts.buckets(), old.hash_key);
        let wanted =
            |account| wanted(account) && buckets.contains(AccountHash::of(&old_key, account).bucket());
        let upgrades = [&*new, &old].map(|it| *it.upgraded_millis - *it.upgrade_span_millis);
        new.upgraded_millis.change(|it| *it = (*it).max(*old.upgraded_millis));
        let first_upgrade = upgrades.into_iter().filter(|&it| it > 0).min().unwrap_or(0);
        new.upgrade_span_millis.set(*new.upgraded_millis - first_upgrade);
        new.fence.change(|it| *it = it.merged_with(old.fence()));
        new.accounts.expect_from(&old.accounts, wanted);
        let mut annex = Vec::new();
        for account in old.accounts.iter().filter(|account| wanted(account.number())) {
            annex.clear();
            old.accounts.annexes().encode(account, &mut annex);
            let mut bare = account.bare();
            bare.set_currency(bare.currency().or(self.currency.filter(|_| !account.is_card())));
            add_account(new, bare, &annex).ok_or(Misfit::Accounts)?;
        }
        for it in old.resolutions.iter() {
            let is_due = if it.is_for_all(new.rules) { !new.resolutions.has(it) } else { wanted(it.account) };
            if is_due {
                new.resolutions.add(*it);
            }
        }
        new.transfers.take_from(&old.transfers, buckets, self.currency, wanted);
        // Copies give way only now, as the order of the accounts is no part of the old shard's state.
        new.make_room(0, 0);
        new.has_space_for(0).then_some(()).ok_or(Misfit::Accounts)?;

        new.idempotency_table.forget_before(old.idempotency_table.horizon_millis());
        old.idempotency_table.holes().iter().for_each(|hole| new.idempotency_table.make_hole(hole.clone()));
        for stored_response in old
            .idempotency_table
            .pages
            .stored_responses()
            .filter(|stored_response| wanted(stored_response.account))
        {
            let stored_response =
                moved(stored_response, old.shard_at(stored_response.framed.slot), new.shard());
            new.idempotency_table
                .adopt(&new.hash_key, &stored_response, self.time.millis())
                .or(Err(Misfit::IdempotencyTable))?;
        }

        old.profiles.try_drain(
            |account, profile| if wanted(account) { add_profile(new, account, profile) } else { Ok(()) },
        )
    }

    /// Has the new shard's lineage name the backup that it comes from, once every old shard has been taken.
    #[must_use]
    pub fn with_origin(mut self, cluster: ClusterId) -> Self {
        self.ledger.set_origin(Origin { cluster, slot: self.ledger.applied().slot, settled: self.settled });
        self
    }

    /// Has the new shard wait for the archive's earlier choices if an old one lacked them, once every old shard has been taken.
    #[must_use]
    pub fn awaiting_archive(mut self) -> Self {
        self.ledger.state.fence.change(|it| *it = it.waiting_through(self.wall.millis()));
        self
    }

    /// The new shard. It has no snapshot yet, and its time goes on from the old shards' as after an outage.
    pub fn finish(mut self) -> Ledger {
        self.ledger.state.calendar.set(Some(Calendar::resuming(self.time, self.wall)));
        self.ledger.state.accounts.finish_loading();
        self.ledger
    }
}

/// `None` if there is no space.
fn add_account(new: &mut State, bare: Account, annex: &[u8]) -> Option<()> {
    let row = new.accounts.open(new.accounts.key(bare.number()), bare)?;
    let (account, annexes) = new.accounts.edit(row);
    if account.is_card() { Some(()) } else { annexes.load(account, &mut Reader::new(annex)).ok() }
}

fn add_profile(new: &mut State, account: AccountId, profile: &[u8]) -> Result<(), Misfit> {
    let row = new.accounts.find(new.accounts.key(account)).expect("a profile has an account");
    new.make_room(LABEL_BYTES + profile.len() as u64, 0);
    let misfit = if new.profiles.accepts(profile) { Misfit::Accounts } else { Misfit::ProfileSizes };
    new.write_profile(row, account, profile).map(drop).or(Err(misfit))
}

/// A position names its shard, which a stored response leaves out for as long as it stays there.
fn moved(stored_response: StoredResponse, from: ShardId, to: ShardId) -> StoredResponse {
    let detail = stored_response.detail.unwrap_or_default();
    let first_shard = Some(detail.first_shard.unwrap_or(from)).filter(|&first| first != to);
    StoredResponse {
        detail: Detail { first_shard, ..detail }.if_needed(stored_response.kind, stored_response.outcome),
        ..stored_response
    }
}
