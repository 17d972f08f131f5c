//! One account's row: 40 bytes, which are all that most authorizations need.

use std::num::Wrapping;

use types::{AccountId, Currency, Malformed, RequestId};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::FromZeros;

use crate::pool::Handle;
use crate::profiles::ProfileRow;
use crate::self_check::check_of;

/// What a row is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status(u64);

impl Status {
    const VACANT: Self = Self(0);
    pub const OPEN: Self = Self(1);
    pub const CLOSED: Self = Self(2);
    /// No account at all: see [`crate::linked_cards`].
    pub const CARD: Self = Self(3);
    pub const BLOCKED_CARD: Self = Self(4);
}

// The fields of a row's `traits`, as masks.
const STATUS: u64 = 0b111;
/// Its number in ISO 4217, or zero.
const CURRENCY: u64 = 0x3ff << 3;
/// Every purchase that has had a row, or a message that posted money, has an ID from before this Unix millisecond.
const ROWS_BEFORE: u64 = LAST_MILLIS << 13;
const HAS_CONTROLS: u64 = 1 << 62;
/// The running snapshot has yet to come to this row, and must pass it by.
const IS_SKIPPED: u64 = 1 << 63;
/// The fields that all replicas agree on, and that no annex repeats.
const STORED: u64 = STATUS | CURRENCY | ROWS_BEFORE;

const LAST_MILLIS: u64 = (1 << 48) - 1;

/// All zeros are a vacant row.
#[derive(Clone, Copy, FromZeros)]
#[repr(C)]
pub struct Account {
    number: u64,
    /// What the available balance would be if it could go below the limit. So whatever adds to it repays the arrears first.
    pub net: i64,
    pub limit: i64,
    traits: u64,
    /// Its profile's row plus one, or zero.
    profile: u32,
    pub annex: Option<Handle>,
}

impl Account {
    pub fn new(number: AccountId, net: i64, limit: i64) -> Self {
        Self { number: number.0, net, limit, traits: Status::OPEN.0, profile: 0, annex: None }
    }

    #[inline(always)]
    fn get(&self, field: u64) -> u64 {
        (self.traits & field) >> field.trailing_zeros()
    }

    #[inline(always)]
    fn set(&mut self, field: u64, value: u64) {
        self.traits = self.traits & !field | value << field.trailing_zeros();
    }

    #[inline]
    pub fn number(&self) -> AccountId {
        AccountId(self.number)
    }

    /// The same without its profile, holds and controls, which belong to one ledger's tables.
    pub fn bare(&self) -> Self {
        Self { traits: self.traits & STORED, profile: 0, annex: None, ..*self }
    }

    /// The available balance.
    #[inline]
    pub fn balance(&self) -> i64 {
        self.net.max(self.limit)
    }

    /// What it owes beyond its limit.
    #[inline]
    pub fn arrears(&self) -> u64 {
        self.balance().abs_diff(self.net)
    }

    #[inline]
    pub fn status(&self) -> Status {
        Status(self.get(STATUS))
    }

    pub fn set_status(&mut self, status: Status) {
        self.set(STATUS, status.0);
    }

    #[inline]
    pub(super) fn is_vacant(&self) -> bool {
        self.status() == Status::VACANT
    }

    #[inline]
    pub(super) fn is(&self, number: AccountId) -> bool {
        self.number == number.0 && !self.is_vacant()
    }

    /// Whether it is open, and has no controls.
    #[inline(always)]
    pub(super) fn is_plain(&self) -> bool {
        self.traits & (STATUS | HAS_CONTROLS) == Status::OPEN.0
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.status() == Status::CLOSED
    }

    #[inline]
    pub fn is_card(&self) -> bool {
        matches!(self.status(), Status::CARD | Status::BLOCKED_CARD)
    }

    #[inline]
    pub fn currency(&self) -> Option<Currency> {
        Currency::new(self.get(CURRENCY) as u16)
    }

    #[inline]
    pub fn set_currency(&mut self, currency: Option<Currency>) {
        self.set(CURRENCY, currency.map_or(0, Currency::code).into());
    }

    #[inline]
    pub fn has_controls(&self) -> bool {
        self.get(HAS_CONTROLS) != 0
    }

    pub fn note_controls(&mut self) {
        self.set(HAS_CONTROLS, 1);
    }

    #[inline]
    pub(super) fn is_skipped(&self) -> bool {
        self.get(IS_SKIPPED) != 0
    }

    #[inline]
    pub(super) fn set_skipped(&mut self, is_skipped: bool) {
        self.set(IS_SKIPPED, is_skipped.into());
    }

    pub fn note_row_of(&mut self, purchase: RequestId) {
        self.set(ROWS_BEFORE, (purchase.millis() + 1).clamp(self.get(ROWS_BEFORE), LAST_MILLIS));
    }

    /// If not, a plain posting that names this purchase needs no record of it.
    pub fn may_have_row_of(&self, purchase: RequestId) -> bool {
        purchase.millis().min(LAST_MILLIS - 1) < self.get(ROWS_BEFORE)
    }

    pub fn profile(&self) -> Option<ProfileRow> {
        self.profile.checked_sub(1).map(ProfileRow)
    }

    pub fn set_profile(&mut self, profile: ProfileRow) {
        self.profile = profile.0 + 1;
    }

    /// All that a [bare](Self::bare) account is: its number, net balance, limit and traits.
    #[inline]
    pub(super) fn to_words(self) -> [u64; 4] {
        [self.number, self.net.cast_unsigned(), self.limit.cast_unsigned(), self.traits & STORED]
    }

    #[inline]
    pub(super) fn from_words([number, net, limit, traits]: [u64; 4]) -> Result<Self, Malformed> {
        let account = Self { traits, ..Self::new(AccountId(number), net.cast_signed(), limit.cast_signed()) };
        let is_possible = match account.status() {
            Status::OPEN | Status::CLOSED => account.arrears().cast_signed() >= 0,
            _ => account.is_card(),
        };
        if is_possible && traits & !STORED == 0 {
            Ok(account)
        } else {
            Err(Malformed("an account is in a state that it cannot be in"))
        }
    }

    /// Its share of the [running sum](crate::self_check).
    #[inline(always)]
    pub(super) fn check(&self) -> Wrapping<u64> {
        let [number, net, limit, traits] = self.to_words();
        check_of([[number, net], [limit, traits]])
    }

    /// What its check gains if it gets this net balance.
    #[inline(always)]
    pub(super) fn change_of_check(&self, net: i64) -> Wrapping<u64> {
        Self { net, ..*self }.check() - self.check()
    }

    /// Without its annex.
    #[inline]
    pub(super) fn digest(&self) -> Wrapping<u64> {
        Wrapping(xxh3_64(self.to_words().map(u64::to_le_bytes).as_flattened()))
    }
}
