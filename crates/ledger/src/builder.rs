//! Builds a ledger from plain records, which is how the state of an earlier release comes over.
//!
//! The result depends only on the records and their order.

use types::{
    AccountId, Budgets, CardId, Currency, Epoch, HashKey, Kind, Lineage, Outcome, Point, Position, ReplicaId,
    RequestId, Settings, ShardId, UnixTime,
};

use crate::accounts::{Account, AccountKey, Row, Status};
use crate::annex::{Author, Controls, Day, Hold};
use crate::idempotency::{Detail, Framed, StoredResponse};
use crate::{Image, Ledger, Memory, Misfit, OutOfMemory};

/// Where the ledger stands.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// The last entry that the records have.
    pub point: Point,
    /// Its epoch.
    pub epoch: Epoch,
    /// The ledger time there.
    pub time: UnixTime,
    /// The branches of the log up to there.
    pub lineage: Lineage,
    /// IDs from before this Unix millisecond are too old.
    pub horizon_millis: u64,
    /// What the budgets have been raised to. Any that the settings do not allow are passed over.
    pub budgets: Option<Budgets>,
    /// Up to this ledger time, purchases had no life-cycle IDs.
    pub upgraded_millis: u64,
}

/// An account.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are those of a statement")]
pub struct AccountRecord<'a> {
    pub account: AccountId,
    pub balance: i64,
    pub limit: i64,
    pub arrears: u64,
    pub currency: Option<Currency>,
    pub is_closed: bool,
    pub controls: Option<ControlsRecord>,
    pub holds: Vec<HoldRecord>,
    pub profile: Option<&'a [u8]>,
}

/// An issuer's controls on an account.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the fields are those of `Controls`")]
pub struct ControlsRecord {
    pub payment_cap: u64,
    pub daily_cap: u64,
    pub today: u64,
    pub spent_today: u64,
    pub day_ends_millis: u64,
    pub day_starts: u32,
    pub is_frozen: bool,
}

/// An open hold, or a pending refund.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the fields are those of `Hold`")]
pub struct HoldRecord {
    pub id: RequestId,
    pub remaining: u64,
    pub captured: u64,
    pub expires_millis: u64,
    pub day: u64,
    pub counted: u64,
    pub is_refund: bool,
    pub author: u32,
}

/// A request and its first answer, or the mark of a decision under an old ID.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the fields are those of `StoredResponse` and its `Detail`")]
pub struct AnswerRecord {
    pub account: AccountId,
    pub id: RequestId,
    pub kind: Kind,
    pub terms: u64,
    pub outcome: Outcome,
    pub balance: i64,
    pub position: Position,
    pub amount: u64,
    pub day: u64,
    pub stated: u64,
    pub hold: RequestId,
    pub to_arrears: u64,
    pub from_hold: u64,
}

/// A ledger that is being filled. After an error it is of no further use.
#[derive(Debug)]
pub struct Builder {
    ledger: Ledger,
    time: UnixTime,
}

impl Builder {
    /// An empty ledger at `start`.
    pub fn new(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
        start: Start,
    ) -> Result<Self, OutOfMemory> {
        let image = Image {
            applied: start.point,
            applied_epoch: start.epoch,
            lineage: Box::new(start.lineage),
            ..Image::empty()
        };
        let mut ledger = Ledger::at(&image, shard, settings, hash_key, memory)?;
        if let Some(budgets) = start.budgets {
            ledger.state.raise_budgets(budgets);
        }
        ledger.state.idempotency_table.forget_before(start.horizon_millis);
        Ok(Self { ledger, time: start.time })
    }

    /// Adds an account that it does not have yet.
    pub fn add_account(&mut self, record: AccountRecord) -> Result<(), Misfit> {
        let mut account = Account::new(record.account, record.balance, record.limit);
        account.set_currency(record.currency);
        account.arrears = record.arrears;
        account.status = if record.is_closed { Status::CLOSED } else { Status::OPEN };
        let row = self.open(account)?;
        let state = &mut self.ledger.state;
        let (account, annexes) = state.accounts.edit(row);
        if let Some(ControlsRecord {
            payment_cap,
            daily_cap,
            today,
            spent_today,
            day_ends_millis,
            day_starts,
            is_frozen,
        }) = record.controls
        {
            let (today, frozen) = (Day(today), is_frozen.into());
            annexes.set_controls(
                account,
                Controls { payment_cap, daily_cap, today, spent_today, day_ends_millis, day_starts, frozen },
            );
        }
        for HoldRecord { id, remaining, captured, expires_millis, day, counted, is_refund, author } in
            record.holds
        {
            let (day, author) = (Day(day), Author(author));
            annexes.set_hold(
                account,
                id,
                Hold {
                    remaining,
                    captured,
                    expires_millis,
                    day,
                    counted,
                    is_refund,
                    author,
                    ..Hold::default()
                },
            );
        }
        let has_space =
            record.profile.is_none_or(|profile| state.write_profile(row, record.account, profile).is_ok());
        (has_space && state.has_space_for(0)).then_some(()).ok_or(Misfit::Accounts)
    }

    /// Adds a card that it does not have yet.
    pub fn add_card(&mut self, card: CardId, account: AccountId, is_blocked: bool) -> Result<(), Misfit> {
        let mut row = Account::new(card.key(), account.0.cast_signed(), card.check().cast_signed());
        row.status = if is_blocked { Status::BLOCKED_CARD } else { Status::CARD };
        self.open(row).map(drop)
    }

    fn open(&mut self, account: Account) -> Result<Row, Misfit> {
        let state = &mut self.ledger.state;
        let row = state.accounts.open(AccountKey::new(&state.hash_key, account.number()), account);
        row.filter(|_| state.has_space_for(0)).ok_or(Misfit::Accounts)
    }

    /// Remembers an answer. The oldest may be forgotten to make space, as in a running ledger.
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
            day,
            stated,
            hold,
            to_arrears,
            from_hold,
        } = record;
        let (state, Position { slot, place }) = (&mut self.ledger.state, position);
        let first_shard = Some(ShardId((place >> 32) as u16)).filter(|&shard| shard != state.shard);
        let framed =
            Framed { slot, sequencer: ReplicaId((place >> 24) as u8), index: place as u32 % (1 << 24) };
        let detail = Detail {
            amount,
            day: Day(day),
            stated,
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
        state
            .idempotency_table
            .adopt(&state.hash_key, &stored, self.time.millis())
            .or(Err(Misfit::IdempotencyTable))
    }

    /// The ledger. It has no snapshot yet.
    pub fn finish(self) -> Ledger {
        self.ledger
    }
}
