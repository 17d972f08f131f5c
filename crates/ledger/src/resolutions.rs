//! The events that a person has resolved, each with the choice. They are kept for good, on the shards of their accounts.
//!
//! A resolution never changes, and only a split takes one away. So they lie in the order of their making, and a snapshot is
//! however many there were when it began.

use std::num::Wrapping;

use types::{AccountId, Choice, Currency, Event, Malformed, Reader, RequestId, RulesVersion};
use xxhash_rust::xxh3::xxh3_64;

use crate::image::{STEP_BYTES, Sum};
use crate::undo::{Array, Map, UndoStep, Value};
use crate::{Damage, Part, PartKey};

/// What a resolution is charged of `account_memory`.
pub const RESOLUTION_BYTES: u64 = 256;

/// One resolved event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resolved {
    pub account: AccountId,
    pub purchase: RequestId,
    pub event: Event,
    /// As it was named. The account may have got its own only since.
    pub currency: Option<Currency>,
    /// See [`Resolving::note`](types::Resolving::note).
    pub note: u64,
    /// See [`Resolving::card`](types::Resolving::card). Only a dismissal has one.
    pub card: u64,
    pub choice: Choice,
}

impl Resolved {
    /// Each shard keeps the dismissals of unknown cards under this number. An account that has it only shares its cards' dismissals too.
    pub const ALL: AccountId = AccountId(u64::MAX);

    /// Whether it belongs on every shard. Before rules 10, that of an exception with a note does not.
    pub fn is_for_all(&self, rules: RulesVersion) -> bool {
        self.account == Self::ALL && self.card != 0 && (self.note == 0 || rules >= RulesVersion::RELEASE_0_5)
    }

    /// Appends `account u64 | purchase u128 | event | currency u16, or 0 | note u64 | card u64 | choice`.
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.account.0.to_le_bytes());
        out.extend(self.purchase.0.to_le_bytes());
        self.event.encode(out);
        out.extend(self.currency.map_or(0, Currency::code).to_le_bytes());
        out.extend(self.note.to_le_bytes());
        out.extend(self.card.to_le_bytes());
        self.choice.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            account: AccountId(reader.u64()?),
            purchase: RequestId(reader.u128()?),
            event: Event::decode(reader)?,
            currency: Currency::new(reader.u16()?),
            note: reader.u64()?,
            card: reader.u64()?,
            choice: Choice::decode(reader)?,
        })
    }
}

pub struct Resolutions {
    /// None of these is `None`.
    all: Array<Vec<Option<Resolved>>>,
    /// Each one's account, purchase and place.
    index: Map<(AccountId, RequestId, usize), ()>,
    sum: Value<Sum>,
    snapshot: Snapshot,
}

#[derive(Default)]
struct Snapshot {
    /// The places that it has yet to write.
    owed: std::ops::Range<usize>,
    /// What those refer to, if a split has come since it began.
    before_split: Option<Array<Vec<Option<Resolved>>>>,
    sum: Sum,
    /// That of what it has written.
    written: Sum,
    part_bytes: usize,
    parts: u32,
    bytes: Vec<u8>,
}

impl Resolutions {
    pub fn new() -> Self {
        Self {
            all: Array::new(Vec::new()),
            index: Map::new(),
            sum: Value::default(),
            snapshot: Snapshot::default(),
        }
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { all, index, sum, snapshot: _ } = self;
        all.undo_step(undo_step);
        index.undo_step(undo_step);
        sum.undo_step(undo_step);
    }

    #[inline(always)]
    pub fn charged_bytes(&self) -> u64 {
        (self.all.len() as u64).wrapping_mul(RESOLUTION_BYTES)
    }

    /// Whether it has any of this account. Release 0.4 kept an unknown card's dismissals under its key too.
    pub fn has_any(&self, account: AccountId) -> bool {
        self.of_account(account).next().is_some()
    }

    /// By purchase, and then in the order of their making.
    pub fn of_account(&self, account: AccountId) -> impl Iterator<Item = &Resolved> {
        self.between(account, RequestId(0), RequestId(u128::MAX))
    }

    pub fn has(&self, resolved: &Resolved) -> bool {
        self.of_purchase(resolved.account, resolved.purchase).any(|it| it == resolved)
    }

    pub fn sum(&self) -> Sum {
        *self.sum
    }

    /// In the order of their making, which is the same on every replica.
    pub fn iter(&self) -> impl Iterator<Item = &Resolved> {
        self.all.iter().flatten()
    }

    /// Those that were sent under this account and ID.
    pub fn of_purchase(&self, account: AccountId, purchase: RequestId) -> impl Iterator<Item = &Resolved> {
        self.between(account, purchase, purchase)
    }

    fn between(
        &self,
        account: AccountId,
        first: RequestId,
        last: RequestId,
    ) -> impl Iterator<Item = &Resolved> {
        let places = self.index.range((account, first, 0)..=(account, last, usize::MAX));
        places.filter_map(|(&(.., place), ())| self.all[place].as_ref())
    }

    pub fn add(&mut self, resolved: Resolved) {
        let mut bytes = Vec::new();
        resolved.encode(&mut bytes);
        *self.sum += Wrapping(xxh3_64(&bytes));
        self.index.insert((resolved.account, resolved.purchase, self.all.len()), ());
        self.all.push(Some(resolved));
    }

    /// Keeps only those that are `wanted`. This cannot be undone.
    pub fn narrow(&mut self, wanted: impl Fn(&Resolved) -> bool) {
        let Self { all, mut snapshot, .. } = std::mem::replace(self, Self::new());
        all.iter().flatten().filter(|it| wanted(it)).for_each(|it| self.add(*it));
        if !snapshot.owed.is_empty() {
            snapshot.before_split.get_or_insert(all);
        }
        self.snapshot = snapshot;
    }

    pub fn begin_snapshot(&mut self, part_bytes: usize) {
        self.snapshot =
            Snapshot { owed: 0..self.all.len(), sum: *self.sum, part_bytes, ..Snapshot::default() };
    }

    /// Returns false if there was nothing left to write.
    pub fn step_snapshot(&mut self) -> bool {
        let Snapshot { owed, before_split, bytes, part_bytes, written, .. } = &mut self.snapshot;
        let (all, before) = (before_split.as_ref().unwrap_or(&self.all), bytes.len());
        while bytes.len() < (before + STEP_BYTES).min(*part_bytes).max(before + 1)
            && let Some(place) = owed.next()
        {
            let start = bytes.len();
            all[place].iter().for_each(|it| it.encode(bytes));
            *written += xxh3_64(&bytes[start..]);
        }
        bytes.len() > before
    }

    pub fn take_part(&mut self) -> Option<Part> {
        let Snapshot { owed, bytes, part_bytes, parts, .. } = &mut self.snapshot;
        let is_ready = !bytes.is_empty() && (bytes.len() >= *part_bytes || owed.start == owed.end);
        is_ready.then(|| {
            *parts += 1;
            Part { key: PartKey::Resolutions(*parts - 1), bytes: std::mem::take(bytes) }
        })
    }

    /// Lists its parts, and returns their digest.
    pub fn finish_snapshot(&mut self, keys: &mut Vec<PartKey>) -> Result<Sum, Damage> {
        let Snapshot { parts, sum, written, .. } = std::mem::take(&mut self.snapshot);
        Damage::unless(written == sum, "resolutions")?;
        keys.extend((0..parts).map(PartKey::Resolutions));
        Ok(sum)
    }

    pub fn load(&mut self, part: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader::new(part);
        while !reader.is_empty() {
            self.add(Resolved::decode(&mut reader)?);
        }
        Ok(())
    }
}
