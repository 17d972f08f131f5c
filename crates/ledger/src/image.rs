//! What a snapshot gives out.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use types::{Budgets, Digest, Epoch, Lineage, Point, Scope, Slot};

use crate::Calendar;

use crate::Damage;
use crate::fence::Fence;

/// One step of a snapshot.
#[derive(Debug)]
pub enum SnapshotStep {
    /// Some work was done. Poll again.
    Working,
    /// Store this, and poll again.
    Part(Part),
    /// The snapshot is complete.
    Done(Image),
    /// The snapshot is over, and its parts must not be used. Nor may the ledger: load the last checkpoint instead.
    Damaged(Damage),
}

/// One file's worth of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// How the image refers to it.
    pub key: PartKey,
    /// What to store.
    pub bytes: Vec<u8>,
}

/// Names a part among those of one replica's images. Another replica may use the same key for other bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(i8)]
pub enum PartKey {
    /// Balances, limits, holds and controls. Every snapshot writes them all.
    Accounts(u32),
    /// Profiles. Where two parts have an account's, the higher number is right.
    Profiles(u32),
    /// A page of the idempotency table. It is written once, and again only if it was not yet full.
    IdempotencyTable(u64),
    /// `account_memory u64 | id_memory u64`, if either has been raised. Every snapshot writes it.
    ///
    /// Its number sorts it first, as the others may not load without it. Older files name the others by their places here.
    Budgets = -1,
    /// The events that a person has resolved. Every snapshot writes them all.
    Resolutions(u32) = 3,
    /// Debts and receipts. Every snapshot writes them all.
    Transfers(u32),
}

/// A ledger at one slot: everything small, and the list of the parts that hold the rest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Image {
    /// The last entry that was applied.
    pub applied: Point,
    /// That entry's epoch.
    pub applied_epoch: Epoch,
    /// Covers the whole state. Replicas at one slot have the same, however it is divided into parts.
    pub digest: Digest,
    /// In order, which is that of loading. Each came from this snapshot, or else is listed by the previous image.
    pub parts: Vec<PartKey>,
    pub(crate) totals: Totals,
    /// It follows from the log alone, so `applied` covers it and the digest need not.
    pub lineage: Box<Lineage>,
    /// That of the last entry that had one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<Box<Scope>>,
    /// See [`Ledger::holes`](crate::Ledger::holes). There are none before version 17.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) holes: Vec<Range<u64>>,
}

impl Image {
    /// The image of a new ledger.
    pub fn empty() -> Self {
        let totals = Totals::default();
        let digest = totals.digest(Sums::default());
        Self {
            applied: Point::default(),
            applied_epoch: Epoch::default(),
            digest,
            parts: Vec::new(),
            totals,
            lineage: Box::default(),
            scope: None,
            holes: Vec::new(),
        }
    }

    /// The one with which the next entry [goes on](Calendar::after).
    pub fn calendar(&self) -> Option<Calendar> {
        self.totals.calendar.or((self.applied.slot == Slot(0)).then_some(Calendar::BLANK))
    }
}

/// The state that is not in any part, and the sizes that a loader should prepare for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Totals {
    pub accounts: u64,
    pub profiles: u64,
    pub profile_size: u64,
    pub horizon_millis: u64,
    pub bytes_since_checkpoint: u64,
    /// See [`Start::upgraded_millis`](crate::Start::upgraded_millis).
    pub upgraded_millis: u64,
    /// For reading purchases' records. It stays 0 under the earlier rules, whose images and digests lack it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub effort_spent: u64,
    /// How much earlier that was on the first of the shards that a restore has merged. It is 0 before version 16.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub upgrade_span_millis: u64,
    /// There is none before version 17.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub calendar: Option<Calendar>,
    #[serde(default, skip_serializing_if = "Fence::is_default")]
    pub fence: Fence,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Totals {
    pub fn digest(&self, sums: Sums) -> Digest {
        let Self {
            accounts,
            profiles,
            profile_size,
            horizon_millis,
            bytes_since_checkpoint,
            upgraded_millis,
            effort_spent,
            upgrade_span_millis,
            calendar,
            fence,
        } = *self;
        let totals =
            [accounts, profiles, profile_size, horizon_millis, bytes_since_checkpoint, upgraded_millis];
        let sums = [sums.accounts.0, sums.profiles.0, sums.pages.0];
        let digest = Digest::default()
            .then(totals.map(u64::to_le_bytes).as_flattened())
            .then(sums.map(u64::to_le_bytes).as_flattened());
        let digest = if effort_spent == 0 { digest } else { digest.then(&effort_spent.to_le_bytes()) };
        let digest = calendar.map_or(digest, |it| it.add_to(digest));
        let fence_bytes = fence.to_words().map(u64::to_le_bytes);
        let digest = if fence.is_default() { digest } else { digest.then(fence_bytes.as_flattened()) };
        if upgrade_span_millis == 0 { digest } else { digest.then(&upgrade_span_millis.to_le_bytes()) }
    }
}

/// The part that keeps raised budgets.
pub fn budgets_part(budgets: Budgets) -> Part {
    let bytes = [budgets.account_memory, budgets.id_memory].map(u64::to_le_bytes).concat();
    Part { key: PartKey::Budgets, bytes }
}

/// The digest of a whole state, from that of everything but its `raised` budgets, its `scope` and its `holes`.
pub fn digest_with(
    rest: Digest,
    raised: Option<Budgets>,
    scope: Option<&Scope>,
    holes: &[Range<u64>],
) -> Digest {
    let digest = raised.map_or(rest, |budgets| rest.then(&budgets_part(budgets).bytes));
    let with_hole =
        |it: Digest, hole: &Range<u64>| it.then([hole.start, hole.end].map(u64::to_le_bytes).as_flattened());
    let digest = holes.iter().fold(digest, with_hole);
    scope.map_or(digest, |scope| digest.then(&scope.to_bytes()))
}

/// A sum of hashes: a digest that does not depend on order, and that an item can be taken out of.
pub type Sum = std::num::Wrapping<u64>;

/// The digests of the three kinds of parts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sums {
    /// With their resolutions and transfers.
    pub accounts: Sum,
    pub profiles: Sum,
    pub pages: Sum,
}

/// What one poll of a snapshot copies. Fresh memory for it may have to be faulted in, at 2 ns a byte.
pub const STEP_BYTES: usize = 32 << 10;
