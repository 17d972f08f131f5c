//! All that a ledger has of lasting worth, as plain records. What served only to match a card network's messages is left out.

use std::collections::BTreeSet;

use crate::ledger::Ledger;
use crate::ledger::accounts::Status;
use crate::ledger::earlier::Earlier;
use crate::ledger::idempotency::{RequestKey, StoredResponse};
use crate::types::{Currency, Kind, RequestId, ShardId};

/// An account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account<'a> {
    /// Its number.
    pub number: u64,
    /// Its available balance.
    pub balance: i64,
    /// What that never goes below.
    pub limit: i64,
    /// What it owes beyond its limit.
    pub arrears: u64,
    /// Its currency's number in ISO 4217.
    pub currency: Option<u16>,
    /// Whether it was closed.
    pub is_closed: bool,
    /// What its issuer has set, if anything ever was.
    pub controls: Option<Controls>,
    /// Its open holds and pending refunds, by ID. Some may have expired without anybody's noticing.
    pub holds: Vec<Hold>,
    /// Its profile, if one was written.
    pub profile: Option<&'a [u8]>,
    /// No clearing row has named an ID whose time is after this Unix millisecond. `None` if it has had no row.
    pub rows_through_millis: Option<u64>,
}

/// An issuer's controls on an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Controls {
    /// The most for one payment, or `u64::MAX`.
    pub payment_cap: u64,
    /// The most for one day, or `u64::MAX`.
    pub daily_cap: u64,
    /// Names the period of counting against the daily cap.
    pub today: u64,
    /// What counts against it.
    pub spent_today: u64,
    /// When it ends.
    pub day_ends_millis: u64,
    /// The second after midnight UTC at which a day starts.
    pub day_starts: u32,
    /// Whether new payments are declined.
    pub is_frozen: bool,
}

/// An open hold, or a pending refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    /// The ID of the request that placed it.
    pub id: u128,
    /// What is still set aside.
    pub remaining: u64,
    /// What has become a debit.
    pub captured: u64,
    /// When it ends by itself.
    pub expires_millis: u64,
    /// The [period](Controls::today) in which it last grew, or 0.
    pub day: u64,
    /// How much of it counts against that period.
    pub counted: u64,
    /// Whether it is a pending refund, which is in neither balance.
    pub is_refund: bool,
    /// A hash of the name in the certificate that placed it, or 0.
    pub author: u32,
    /// Whether a clearing row may have posted some of it.
    pub may_have_row: bool,
}

/// A card.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Card {
    /// The keyed hash of its number.
    pub id: u128,
    /// Whose it is.
    pub account: u64,
    /// Whether it is blocked.
    pub is_blocked: bool,
}

/// A request and its first answer, or the mark of a decision under an old ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remembered {
    /// Its account.
    pub account: u64,
    /// Its ID. A mark has a stand-in, made of the period of its decision and a keyed hash of the real ID.
    pub id: u128,
    /// Its kind. A mark's has 128 added.
    pub kind: u8,
    /// Its amount, or a keyed hash of whatever else a retry must repeat.
    pub terms: u64,
    /// The answer's outcome.
    pub outcome: u8,
    /// The answer's balance.
    pub balance: i64,
    /// The answer's slot.
    pub slot: u64,
    /// The shard that gave the answer, which a restore may have moved the account from.
    pub shard: u16,
    /// The sequencer that framed it.
    pub sequencer: u8,
    /// Its place in that frame.
    pub index: u32,
    /// The amount that the answer names, or 0.
    pub amount: u64,
    /// The [period](Controls::today) against which it counts, or the Unix millisecond of a mark's decision.
    pub day: u64,
    /// The amount of a follow-up, or the one that a partial reversal replaces.
    pub stated: u64,
    /// The hold that an increase or an advice was for, or 0.
    pub hold: u128,
    /// What a posting added to the arrears.
    pub to_arrears: u64,
    /// What a posting took from its hold.
    pub from_hold: u64,
    /// What a debit costs now, if a card network's advice or partial reversal may have changed that.
    pub standing: Option<u64>,
}

impl Ledger {
    /// Every account.
    pub fn accounts(&self) -> impl Iterator<Item = Account<'_>> {
        let annexes = self.state.accounts.annexes();
        self.state.accounts.iter().filter(|row| !row.is_card()).map(|row| {
            let controls = (row.controls != 0).then(|| annexes.controls(row)).map(|it| Controls {
                payment_cap: it.payment_cap,
                daily_cap: it.daily_cap,
                today: it.today.0,
                spent_today: it.spent_today,
                day_ends_millis: it.day_ends_millis,
                day_starts: it.day_starts,
                is_frozen: it.frozen != 0,
            });
            let holds = annexes.holds(row).map(|(id, it)| Hold {
                id: id.0,
                remaining: it.remaining,
                captured: it.captured,
                expires_millis: it.expires_millis,
                day: it.day.0,
                counted: it.counted,
                is_refund: it.is_refund,
                author: it.author.0,
                may_have_row: it.provenance.has_row || (it.provenance.may_be_completed && it.captured > 0),
            });
            let cleared = annexes.all_holds(row).filter(|(_, it)| it.is_cleared || it.provenance.has_row);
            let forgotten = row.last_forgotten_row_millis().map(|it| it + RequestId::MOST_MILLIS_AHEAD);
            Account {
                number: row.number().0,
                balance: row.balance,
                limit: row.limit,
                arrears: row.arrears,
                currency: row.currency().map(Currency::code),
                is_closed: row.is_closed(),
                controls,
                holds: holds.collect(),
                rows_through_millis: cleared
                    .map(|(key, it)| if it.is_cleared { it.name_under(key) } else { key }.millis())
                    .max()
                    .max(forgotten),
                profile: row.profile().map(|profile| self.state.profiles.read(Some(profile))),
            }
        })
    }

    /// Every card.
    pub fn cards(&self) -> impl Iterator<Item = Card> {
        self.state.accounts.iter().filter(|row| row.is_card()).map(|row| Card {
            id: u128::from(row.limit.cast_unsigned()) << 64 | u128::from(row.number().0),
            account: row.balance.cast_unsigned(),
            is_blocked: row.status == Status::BLOCKED_CARD,
        })
    }

    /// What the idempotency table has from the horizon on, in the order of its pages. A card network's partial reversals are
    /// left out, and count in their debit's [`Remembered::standing`].
    pub fn remembered(&self) -> impl Iterator<Item = Remembered> {
        let (table, shard) = (&self.state.idempotency_table, self.state.shard);
        let stored = table.pages.stored_responses().filter(|it| it.id.millis() >= table.horizon_millis());
        let restated: BTreeSet<_> =
            table.pages.stored_responses().filter(restates_debit).map(|it| (it.account, it.id)).collect();
        let is_folded = |it: &StoredResponse| it.kind == Kind::REVERSE_PART && restates_debit(it);
        stored.filter(move |it| !is_folded(it)).map(move |it| {
            let standing = restated.contains(&(it.account, it.id)).then(|| self.standing_of(&it)).flatten();
            self.renumbered(Remembered { standing, ..Remembered::of(&it, shard) })
        })
    }

    /// What a reversal would give back of `original`, if that is a debit.
    fn standing_of(&self, original: &StoredResponse) -> Option<u64> {
        let key = RequestKey::new(&self.state.hash_key, original.account, original.id);
        let earlier = Earlier::stored(Some(*original), &self.state.idempotency_table.all_under(&key));
        earlier.standing().filter(|_| original.kind.is_debit()).map(|it| it.amount)
    }

    /// The first release numbered a slot's places by node and then by shard, of which it had at most 64. A retry must get the very
    /// number that its first answer had, so the two fields change places.
    fn renumbered(&self, it: Remembered) -> Remembered {
        match self.state.rules {
            super::Rules::First => Remembered { shard: it.sequencer.into(), sequencer: it.shard as u8, ..it },
            _ => it,
        }
    }
}

/// Whether it is a card network's advice or partial reversal, which may have changed what its debit costs.
fn restates_debit(stored: &StoredResponse) -> bool {
    let names_replaced = stored.detail.is_some_and(|it| (1..u64::MAX).contains(&it.stated));
    stored.kind == Kind::OVERRULE_DEBIT || (stored.kind == Kind::REVERSE_PART && names_replaced)
}

impl Remembered {
    fn of(stored: &StoredResponse, shard: ShardId) -> Self {
        let detail = stored.detail.unwrap_or_default();
        Self {
            account: stored.account.0,
            id: stored.id.0,
            kind: stored.kind.0,
            terms: stored.terms,
            outcome: stored.outcome.0,
            balance: stored.balance,
            slot: stored.framed.slot.0,
            shard: detail.first_shard.unwrap_or(shard).0,
            sequencer: stored.framed.sequencer.0,
            index: stored.framed.index,
            amount: detail.amount,
            day: detail.day.0,
            stated: detail.stated,
            hold: detail.hold.0,
            to_arrears: detail.to_arrears,
            from_hold: detail.from_hold,
            standing: None,
        }
    }
}
