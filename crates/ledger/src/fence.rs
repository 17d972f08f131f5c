//! Rule 12 of purchases: which purchases may have had a choice of release 0.3 that this shard does not know.
//!
//! That release kept only a hash of each choice, on any shard. So the archive must give each to the shard of its account, which is
//! called *binding*. The fence covers the two cases in which a choice may be missing. A shard waits for the binding if it is
//! migrated from that release, or restored from a backup of before the binding. And if the archive cannot name every choice that the ledger has, the shard is told where
//! that archive began.

use serde::{Deserialize, Serialize};
use types::planted::Bug;
use types::{Outcome, RequestId};

/// It stays at its default under the rules before 10.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    /// Whether binding has ended, or the shard has begun under rules that need none.
    is_bound: bool,
    /// The purchases from up to this Unix millisecond wait for that, unless it is 0.
    waiting_millis: u64,
    /// Those from up to this one are left to a person for good, unless it is 0.
    floor_millis: u64,
}

impl Fence {
    /// That of a shard which has nothing from an earlier release.
    pub const NEEDLESS: Self = Self { is_bound: true, waiting_millis: 0, floor_millis: 0 };

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn is_bound(&self) -> bool {
        self.is_bound
    }

    pub fn has_floor(&self) -> bool {
        self.floor_millis > 0
    }

    /// The same once every choice is known to be bound.
    #[must_use]
    pub fn without_floor(self) -> Self {
        Self { floor_millis: 0, ..self }
    }

    /// The refusal of a new advice, reversal or row of this purchase.
    pub fn check(&self, purchase: RequestId) -> Result<(), Outcome> {
        // The ledger decides nothing long before the time in its ID.
        let covers = |millis: u64| {
            millis > 0 && purchase.millis() <= millis.saturating_add(RequestId::MOST_MILLIS_AHEAD)
        };
        if covers(self.waiting_millis) && !Bug::SkipTheWait.is_planted() {
            Err(Outcome::ARCHIVE_BEHIND)
        } else if covers(self.floor_millis) && !Bug::SkipTheFloor.is_planted() {
            Err(Outcome::TOO_OLD)
        } else {
            Ok(())
        }
    }

    /// The same once binding has ended, with an archive that begins at `millis`. A later expiry loses no choice, and so changes nothing.
    #[must_use]
    pub fn bound_from(self, millis: u64) -> Self {
        if self.is_bound {
            self
        } else {
            Self { floor_millis: self.floor_millis.max(millis), ..Self::NEEDLESS }
        }
    }

    /// That of a new shard with accounts of both. It waits only if it is [told to](Self::waiting_through).
    #[must_use]
    pub fn merged_with(self, old: Self) -> Self {
        let floor_millis = self.floor_millis.max(old.floor_millis);
        Self { is_bound: self.is_bound && old.is_bound, floor_millis, ..self }
    }

    /// The same for a shard that is migrated or restored as of `millis`.
    #[must_use]
    pub fn waiting_through(self, millis: u64) -> Self {
        Self { waiting_millis: if self.is_bound { 0 } else { millis }, ..self }
    }

    pub fn to_words(self) -> [u64; 3] {
        [self.is_bound.into(), self.waiting_millis, self.floor_millis]
    }
}
