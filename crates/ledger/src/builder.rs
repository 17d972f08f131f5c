//! Builds a ledger out of plain records, which is how the state of an earlier release comes over.

use types::{
    AccountId, Budgets, CardId, Currency, Epoch, HashKey, Kind, Lineage, Outcome, Point, Position, ReplicaId,
    RequestId, Settings, ShardId, Statement, UnixTime,
};

use crate::accounts::{Account, Status};
use crate::annex::{Author, Controls, Day, History, Hold};
use crate::idempotency::{Detail, Framed, StoredResponse};
use crate::{Image, Ledger, Memory, Misfit, OutOfMemory};

/// Where the ledger is to stand.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// The last entry that its state has.
    pub point: Point,
    /// That entry's epoch.
    pub epoch: Epoch,
    /// That entry's ledger time.
    pub time: UnixTime,
    /// The branches of the log up to there.
    pub lineage: Lineage,
    /// IDs from before this Unix millisecond are too old.
    pub horizon_millis: u64,
    /// The budgets, if they were raised. Those that the settings do not allow are left out.
    pub budgets: Option<Budgets>,
    /// Events of purchases from before this Unix millisecond, or up to 60 s after it, become exceptions. With 0 none does.
    pub upgraded_millis: u64,
}

/// An account.
#[derive(Clone, Debug, Default)]
pub struct AccountRecord<'a> {
    /// Its number.
    pub account: AccountId,
    /// The available balance.
    pub balance: i64,
    /// What that never goes below.
    pub limit: i64,
    /// What it owes beyond that.
    pub arrears: u64,
    /// Its currency.
    pub currency: Option<Currency>,
    /// Whether it has been closed.
    pub is_closed: bool,
    /// Its controls, if it has ever had any.
    pub controls: Option<ControlsRecord>,
    /// Its open holds and pending refunds.
    pub holds: Vec<HoldRecord>,
    /// Its profile.
    pub profile: Option<&'a [u8]>,
    /// No clearing row has named an ID whose time is after this Unix millisecond. `None` if it has had no row.
    pub rows_through_millis: Option<u64>,
}

/// An issuer's controls. A cap that is not set is [`types::NO_CAP`].
#[derive(Clone, Copy, Debug)]
pub struct ControlsRecord {
    /// The cap on each payment.
    pub payment_cap: u64,
    /// The cap on each day.
    pub daily_cap: u64,
    /// The account's own number for the day that it counts.
    pub today: u64,
    /// The count.
    pub spent_today: u64,
    /// When that day ends, in Unix milliseconds.
    pub day_ends_millis: u64,
    /// When each day starts, in seconds after midnight UTC.
    pub day_starts: u32,
    /// Whether it is frozen.
    pub is_frozen: bool,
}

/// An open hold, or a pending refund. It becomes a plain one.
#[derive(Clone, Copy, Debug, Default)]
pub struct HoldRecord {
    /// The ID that placed it.
    pub id: RequestId,
    /// What is left of it.
    pub remaining: u64,
    /// What has been captured.
    pub captured: u64,
    /// When it expires, in Unix milliseconds.
    pub expires_millis: u64,
    /// The day on which it last grew.
    pub day: u64,
    /// How much of it counts against that day.
    pub counted: u64,
    /// Whether it is a pending refund.
    pub is_refund: bool,
    /// The hash of the name of whoever placed it, or 0.
    pub author: u32,
    /// Whether a clearing row may have posted some of it.
    pub may_have_row: bool,
}

/// A remembered request and its first answer, or a stand-in.
#[derive(Clone, Copy, Debug)]
pub struct AnswerRecord {
    /// The request's account.
    pub account: AccountId,
    /// Its ID.
    pub id: RequestId,
    /// Its kind, which is late for a stand-in.
    pub kind: Kind,
    /// The amount, or the hash of whatever else a retry must repeat.
    pub terms: u64,
    /// The answer's outcome.
    pub outcome: Outcome,
    /// Its balance.
    pub balance: i64,
    /// Its position.
    pub position: Position,
    /// The amount that it names, or 0.
    pub amount: u64,
    /// The day against whose cap it counts. A stand-in has the Unix millisecond of its decision.
    pub day: u64,
    /// The hold that an increase has added to, or 0.
    pub hold: RequestId,
    /// As in a [`types::Posting`].
    pub to_arrears: u64,
    /// Likewise.
    pub from_hold: u64,
    /// What a debit costs now, if that may be another amount than its answer says.
    pub standing: Option<u64>,
}

/// A ledger that is being filled. After an error it is of no further use.
#[derive(Debug)]
pub struct Builder {
    ledger: Ledger,
    time: UnixTime,
}

impl Builder {
    /// An empty ledger.
    pub fn new(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
        start: Start,
    ) -> Result<Self, OutOfMemory> {
        let (applied, applied_epoch, lineage) = (start.point, start.epoch, Box::new(start.lineage));
        let mut image = Image { applied, applied_epoch, lineage, ..Image::empty() };
        image.totals.upgraded_millis = start.upgraded_millis;
        let mut ledger = Ledger::at(&image, shard, settings, hash_key, memory)?;
        start.budgets.into_iter().for_each(|budgets| _ = ledger.state.raise_budgets(budgets));
        ledger.state.idempotency_table.forget_before(start.horizon_millis);
        Ok(Self { ledger, time: start.time })
    }

    /// Adds an account. It must be in a state that a ledger can have brought it to.
    pub fn add_account(&mut self, record: AccountRecord) -> Result<(), Misfit> {
        let mut bare =
            Account::new(record.account, record.balance.strict_sub_unsigned(record.arrears), record.limit);
        assert_eq!(bare.balance(), record.balance, "an account has arrears only at its limit");
        bare.set_currency(record.currency);
        bare.set_status(if record.is_closed { Status::CLOSED } else { Status::OPEN });
        record.rows_through_millis.into_iter().for_each(|millis| bare.note_row_of(RequestId::new(millis, 0)));
        assert!(record.holds.len() <= Statement::MOST_HOLDS.into(), "no account has had so many holds");
        let state = &mut self.ledger.state;
        let row = state.accounts.open(state.accounts.key(record.account), bare).ok_or(Misfit::Accounts)?;
        let (account, annexes) = state.accounts.edit(row);
        if let Some(controls) = record.controls {
            annexes.load_controls(account, controls.into()).or(Err(Misfit::Accounts))?;
        }
        for hold in record.holds {
            annexes.load_hold(account, hold.id, hold.into()).or(Err(Misfit::Accounts))?;
        }
        match record.profile.filter(|profile| !profile.is_empty()) {
            Some(profile) if !state.profiles.accepts(profile) => Err(Misfit::ProfileSizes),
            Some(profile) => {
                state.load_profile(row, record.account, profile).map(drop).or(Err(Misfit::Accounts))
            }
            None => Ok(()),
        }
    }

    /// Adds a card, or a marker that is stored as one.
    pub fn add_card(&mut self, card: CardId, account: AccountId, is_blocked: bool) -> Result<(), Misfit> {
        let (state, row) = (&mut self.ledger.state, crate::linked_cards::row_of(card, account, is_blocked));
        state.accounts.open(state.accounts.key(card.key()), row).map(drop).ok_or(Misfit::Accounts)
    }

    /// Adds a remembered request, unless it is behind the horizon. A [follow-up](Kind::is_follow_up) cannot be sent again, and
    /// is left out. Its stand-in stays, as word that something was decided.
    pub fn add_answer(&mut self, record: AnswerRecord) -> Result<(), Misfit> {
        let AnswerRecord {
            account,
            id,
            kind,
            terms,
            outcome,
            balance,
            position,
            amount,
            hold,
            to_arrears,
            from_hold,
            ..
        } = record;
        if kind.is_follow_up() {
            return Ok(());
        }
        let state = &mut self.ledger.state;
        let framed = Framed {
            slot: position.slot,
            sequencer: ReplicaId((position.place >> Position::INDEX_BITS) as u8),
            index: (position.place % (1 << Position::INDEX_BITS)) as u32,
        };
        let first_shard = Some(position.shard()).filter(|&shard| shard != state.shard());
        let hold = if kind.base() == Kind::INCREASE_HOLD { hold } else { RequestId::default() };
        let detail = Detail {
            amount,
            day: Day(record.day),
            hold,
            to_arrears,
            from_hold,
            first_shard,
            ..Detail::default()
        };
        let stored = StoredResponse {
            account,
            id,
            kind,
            terms,
            outcome,
            balance,
            framed,
            detail: detail.if_needed(kind, outcome),
        };
        let restated = record.standing.map(|amount| StoredResponse {
            kind: StoredResponse::RESTATEMENT,
            terms: 0,
            outcome: Outcome::OK,
            detail: Some(Detail { amount, ..Detail::default() }),
            ..stored
        });
        let adopt = |it| state.idempotency_table.adopt(&state.hash_key, &it, self.time.millis());
        [stored].into_iter().chain(restated).try_for_each(adopt).or(Err(Misfit::IdempotencyTable))
    }

    /// The ledger. It has no snapshot yet.
    pub fn finish(mut self) -> Ledger {
        self.ledger.state.accounts.finish_loading();
        self.ledger
    }
}

impl From<ControlsRecord> for Controls {
    fn from(record: ControlsRecord) -> Self {
        let ControlsRecord {
            payment_cap,
            daily_cap,
            today,
            spent_today,
            day_ends_millis,
            day_starts,
            is_frozen,
        } = record;
        Self {
            payment_cap,
            daily_cap,
            today: Day(today),
            spent_today,
            day_ends_millis,
            day_starts,
            frozen: is_frozen.into(),
        }
    }
}

impl From<HoldRecord> for Hold {
    fn from(record: HoldRecord) -> Self {
        let HoldRecord { remaining, captured, expires_millis, day, counted, is_refund, author, .. } = record;
        let history = if record.may_have_row { History::Cleared } else { History::Captured };
        let (day, author) = (Day(day), Author(author));
        Self { remaining, captured, expires_millis, day, counted, is_refund, history, author }
    }
}
