//! What each command does, and what it is answered.
//!
//! The checks come in a fixed order: is it valid, is its ID too old, has it been answered before, is there
//! space to remember it. Only then is it decided, and whatever is decided is remembered, declines too.
//!
//! The main job, an authorization on an account with neither holds nor controls, has a short way of its own.
//! Whatever else moves money is decided by a [`Card`].

use types::{
    AccountId, Answer, HashKey, Instruction, Kind, Outcome, Position, Request, RequestId, Settings, ShardId,
};

use crate::accounts::{ACCOUNT_BYTES, Account, AccountKey, Accounts, Row};
use crate::card::Card;
use crate::idempotency::{Detail, Framed, IdempotencyTable, Recalled, RequestKey, StoredResponse};
use crate::profiles::{LABEL_BYTES, ProfileRow, Profiles};
use crate::trail::{Effect, Notes};
use crate::undo::UndoStep;
use crate::{Memory, OutOfMemory, hashing};

/// How far ahead of ledger time an ID may be.
const FUTURE_MILLIS: u64 = 60_000;
/// How many expired holds that nobody has looked at are swept away before each entry.
const SWEPT_BEFORE_ENTRY: u64 = 64;

/// A request with what prefetching has worked out.
#[derive(Clone, Copy)]
pub struct Command<'a> {
    pub request: Request<'a>,
    pub account: AccountKey,
    pub key: RequestKey,
    pub likely_row: Option<Row>,
}

impl<'a> Command<'a> {
    #[inline]
    pub fn new(hash_key: &HashKey, request: Request<'a>) -> Self {
        let Request { account, id, .. } = request;
        Self {
            request,
            account: AccountKey::new(hash_key, account),
            key: RequestKey::new(hash_key, account, id),
            likely_row: None,
        }
    }
}

/// A valid request that must be applied at most once.
#[derive(Clone, Copy)]
enum Change<'a> {
    Authorize(u64),
    Credit(u64),
    Reverse,
    Open { balance: i64, limit: i64, profile: &'a [u8] },
    WriteProfile(&'a [u8]),
    Instruction(Instruction),
}

impl<'a> Change<'a> {
    #[inline]
    fn parse(request: &Request<'a>) -> Option<Self> {
        let &Request { kind, amount, payload, .. } = Some(request).filter(|request| request.is_valid())?;
        match kind {
            Kind::AUTHORIZE => Some(Self::Authorize(amount)),
            Kind::CREDIT => Some(Self::Credit(amount)),
            Kind::REVERSE => Some(Self::Reverse),
            Kind::OPEN => {
                let (limit, profile) = payload.split_first_chunk()?;
                Some(Self::Open { balance: amount.cast_signed(), limit: i64::from_le_bytes(*limit), profile })
            }
            Kind::WRITE_PROFILE => Some(Self::WriteProfile(payload)),
            _ => Instruction::parse(request).map(Self::Instruction),
        }
    }

    /// What a retry must repeat, besides the kind.
    #[inline]
    fn terms(self, hash_key: &HashKey, request: &Request) -> u64 {
        match self {
            Self::Authorize(_) | Self::Credit(_) => request.amount,
            Self::Reverse => 0,
            Self::Open { .. } | Self::WriteProfile(_) | Self::Instruction(_) => {
                hashing::of_terms(hash_key, request)
            }
        }
    }
}

/// Everything that commands read and change.
pub struct State {
    pub shard: ShardId,
    pub hash_key: HashKey,
    account_memory: u64,
    pub accounts: Accounts,
    pub profiles: Profiles,
    pub idempotency_table: IdempotencyTable,
    /// Of the entry that is being applied, if the ledger leaves trails.
    pub notes: Option<Notes>,
    /// Lent to the latest answer.
    payload: Vec<u8>,
}

impl State {
    pub fn new(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        Ok(Self {
            shard,
            hash_key,
            account_memory: settings.account_memory,
            accounts: Accounts::new(settings.account_memory, &memory.only_as_needed())?,
            profiles: Profiles::new(settings.account_memory, &memory.only_as_needed())?,
            idempotency_table: IdempotencyTable::new(settings, memory)?,
            notes: None,
            payload: Vec::new(),
        })
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self {
            accounts,
            profiles,
            idempotency_table,
            shard: _,
            hash_key: _,
            account_memory: _,
            notes: _,
            payload: _,
        } = self;
        accounts.undo_step(undo_step);
        profiles.undo_step(undo_step);
        idempotency_table.undo_step(undo_step);
    }

    /// How much of `account_memory` is taken.
    pub fn account_bytes(&self) -> u64 {
        self.accounts.count() * ACCOUNT_BYTES
            + self.profiles.charged_bytes()
            + self.accounts.annexes().charged_bytes()
    }

    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.account_bytes() + bytes <= self.account_memory
    }

    #[inline]
    fn position(&self, framed: Framed) -> Position {
        Position::new(framed.slot, self.shard, framed.sequencer, framed.index)
    }

    /// The account as it is now.
    fn card(&mut self, row: Row, now_millis: u64) -> Card<'_> {
        let free_bytes = self.account_memory.saturating_sub(self.account_bytes());
        let (account, annexes) = self.accounts.edit(row);
        Card::new(account, annexes, now_millis, free_bytes, |expiry| {
            self.notes.iter_mut().for_each(|notes| notes.expiries.push(expiry));
        })
    }

    /// Notes what a request that was carried out did to the account, whose balances were `before`.
    fn note_effect(&mut self, before: [i64; 2], [available, posted]: [i64; 2]) {
        if let Some(notes) = &mut self.notes {
            notes.effects.push(Effect { available: available - before[0], posted: posted - before[1] });
        }
    }

    /// Does a bounded part of what time has made due.
    pub fn begin_entry(&mut self, now_millis: u64) {
        self.sweep(SWEPT_BEFORE_ENTRY, now_millis);
    }

    /// Frees the memory of expired holds, an account at a time, until this many are gone or none is left.
    fn sweep(&mut self, holds: u64, now_millis: u64) {
        let enough = self.accounts.annexes().hold_count().saturating_sub(holds);
        while self.accounts.annexes().hold_count() > enough
            && let Some(account) = self.accounts.annexes().first_expired(now_millis)
        {
            let row = self
                .accounts
                .find(AccountKey::new(&self.hash_key, account), None)
                .expect("a hold has an account");
            self.card(row, now_millis);
        }
    }

    /// Appends the command's answer to `results`.
    #[inline]
    pub fn execute(&mut self, command: &Command, framed: Framed, now_millis: u64, results: &mut Vec<u8>) {
        let position = self.position(framed);
        match self.authorize_plainly(command, framed, now_millis) {
            Some(Ok((outcome, balance))) => {
                Answer { outcome, position, balance, payload: &[] }.encode_result(position, results);
            }
            Some(Err(refusal)) => Answer::undecided(refusal).encode_result(position, results),
            None => self.execute_in_full(command, framed, now_millis).encode_result(position, results),
        }
    }

    /// The short way, for a valid authorization whose ID is new and whose account is plain. Returns the outcome and
    /// the balance, or the refusal. For any other command it does nothing.
    #[inline]
    fn authorize_plainly(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Option<Result<(Outcome, i64), Outcome>> {
        let Request { kind: kind @ Kind::AUTHORIZE, id, account, amount, payload: [] } = command.request
        else {
            return None;
        };
        let debit = Some(amount.cast_signed()).filter(|&debit| debit > 0 && is_timely(id, now_millis))?;
        let row = self.accounts.find(command.account, command.likely_row);
        let row = row.filter(|&row| self.accounts.get(row).is_plain())?;
        let recalled = self.idempotency_table.recall(&command.key).ok();
        let recalled =
            recalled.filter(|recalled| recalled.original.is_none() && recalled.reversal.is_none())?;
        Some(self.idempotency_table.reserve(&command.key, &recalled, now_millis).map(|reservation| {
            let &Account { balance, limit, .. } = self.accounts.get(row);
            let (outcome, balance) = match balance.checked_sub(debit).filter(|&left| left >= limit) {
                Some(left) => {
                    self.accounts.set_balance(row, left);
                    (Outcome::OK, left)
                }
                None => (Outcome::INSUFFICIENT_FUNDS, balance),
            };
            let stored_response =
                StoredResponse { account, id, kind, terms: amount, outcome, balance, framed, detail: None };
            self.idempotency_table.remember(reservation, &command.key, &stored_response);
            (outcome, balance)
        }))
    }

    #[inline(never)]
    fn execute_in_full(&mut self, command: &Command, framed: Framed, now_millis: u64) -> Answer<'_> {
        self.payload.clear();
        if command.request.kind.is_read() && command.request.payload.is_empty() {
            return self.read(command, self.position(framed), now_millis);
        }
        match self.change_once(command, framed, now_millis) {
            Ok(StoredResponse { outcome, balance, framed, detail, .. }) => {
                if let Some(Detail { amount: amount @ 1.., .. }) = detail {
                    self.payload.extend(amount.to_le_bytes());
                }
                let shard = detail.and_then(|detail| detail.first_shard).unwrap_or(self.shard);
                let position = Position::new(framed.slot, shard, framed.sequencer, framed.index);
                Answer { outcome, position, balance, payload: &self.payload }
            }
            Err(refusal) => Answer::undecided(refusal),
        }
    }

    fn read(&mut self, command: &Command, position: Position, now_millis: u64) -> Answer<'_> {
        let Some(row) = self.accounts.find(command.account, command.likely_row) else {
            return Answer { outcome: Outcome::UNKNOWN_ACCOUNT, position, balance: 0, payload: &[] };
        };
        let kind = command.request.kind;
        if matches!(kind, Kind::READ_SUMMARY | Kind::READ_STATEMENT) {
            self.card(row, now_millis).statement(kind == Kind::READ_STATEMENT).encode(&mut self.payload);
        } else if !self.accounts.get(row).is_plain() {
            self.card(row, now_millis);
        }
        let account = self.accounts.get(row);
        let payload =
            if kind == Kind::READ_PROFILE { self.profiles.read(account.profile()) } else { &self.payload };
        Answer { outcome: Outcome::OK, position, balance: account.balance, payload }
    }

    /// Returns the request's stored response, old or new, or the refusal.
    fn change_once(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Result<StoredResponse, Outcome> {
        let Request { kind, id, account, .. } = command.request;
        let change = Change::parse(&command.request).filter(|_| is_timely(id, now_millis));
        let change = change.ok_or(Outcome::INVALID)?;
        let terms = change.terms(&self.hash_key, &command.request);
        let recalled = self.idempotency_table.recall(&command.key)?;
        if let Some(first) = if kind == Kind::REVERSE { recalled.reversal } else { recalled.original } {
            let first = self.idempotency_table.read(first);
            // A request that was restored from a backup of format 1 has its terms hashed without a key.
            let has_same_terms =
                first.terms == terms || first.terms == change.terms(&HashKey::NONE, &command.request);
            return if first.kind == kind && has_same_terms { Ok(first) } else { Err(Outcome::ID_CONFLICT) };
        }
        let reservation = self.idempotency_table.reserve(&command.key, &recalled, now_millis)?;
        let (decided, balance) = self.decide(command, change, &recalled, now_millis);
        let (outcome, detail) =
            (decided.err().unwrap_or(Outcome::OK), decided.unwrap_or_default().if_needed(kind));
        let stored_response = StoredResponse { account, id, kind, terms, outcome, balance, framed, detail };
        self.idempotency_table.remember(reservation, &command.key, &stored_response);
        Ok(stored_response)
    }

    /// Makes the change or declines it. Returns the balance after it too.
    fn decide(
        &mut self,
        command: &Command,
        change: Change,
        recalled: &Recalled,
        now_millis: u64,
    ) -> (Result<Detail, Outcome>, i64) {
        let Request { kind, id, account, .. } = command.request;
        let Some(row) = self.accounts.find(command.account, command.likely_row) else {
            let Change::Open { balance, limit, profile } = change else {
                return (Err(Outcome::UNKNOWN_ACCOUNT), 0);
            };
            let opened = self.open(command, Account::new(account, balance, limit), profile);
            if opened.is_ok() {
                self.note_effect([0; 2], [balance; 2]);
            }
            return (opened.map(|()| Detail::default()), opened.map_or(0, |()| balance));
        };
        if matches!(kind, Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO) {
            // So the sweep keeps up with any rate of holds, and no hold is declined for the sake of expired ones.
            self.sweep(1, now_millis);
        }
        let original = recalled.original.map(|offset| self.idempotency_table.read(offset));
        let mut card = self.card(row, now_millis);
        let before = card.balances();
        let decided = match change {
            _ if recalled.reversal.is_some() && is_reversible(kind) => Err(Outcome::ALREADY_REVERSED),
            Change::Authorize(amount) => card.authorize(amount),
            Change::Credit(amount) => card.credit(amount),
            Change::Instruction(instruction) => card.follow(id, instruction),
            Change::Reverse => match original {
                Some(original) if original.outcome == Outcome::OK => card.reverse(&original),
                _ => Err(Outcome::NOTHING_TO_REVERSE),
            },
            Change::Open { .. } => Err(Outcome::ACCOUNT_EXISTS),
            Change::WriteProfile(profile) => {
                self.write_profile(row, account, profile).map(|_| Detail::default())
            }
        };
        let &account = self.accounts.get(row);
        if decided.is_ok() && kind != Kind::AUTHORIZE {
            self.note_effect(before, [account.balance, account.posted()]);
        }
        (decided, account.balance)
    }

    fn open(&mut self, command: &Command, account: Account, profile: &[u8]) -> Result<(), Outcome> {
        if !profile.is_empty() && !self.profiles.accepts(profile) {
            return Err(Outcome::WRONG_PROFILE_SIZE);
        }
        let profile_bytes = if profile.is_empty() { 0 } else { LABEL_BYTES + profile.len() as u64 };
        if !self.has_space_for(ACCOUNT_BYTES + profile_bytes) {
            return Err(Outcome::LEDGER_FULL);
        }
        let row = self.accounts.open(command.account, account).ok_or(Outcome::LEDGER_FULL)?;
        if !profile.is_empty() {
            self.accounts.set_profile(row, self.profiles.write(None, command.request.account, profile));
        }
        Ok(())
    }

    /// Returns where the profile is, or the decline.
    pub fn write_profile(
        &mut self,
        row: Row,
        account: AccountId,
        profile: &[u8],
    ) -> Result<ProfileRow, Outcome> {
        if !self.profiles.accepts(profile) {
            return Err(Outcome::WRONG_PROFILE_SIZE);
        }
        let old = self.accounts.get(row).profile();
        if old.is_none() && !self.has_space_for(LABEL_BYTES + profile.len() as u64) {
            return Err(Outcome::LEDGER_FULL);
        }
        let written = self.profiles.write(old, account, profile);
        self.accounts.set_profile(row, written);
        Ok(written)
    }
}

#[inline]
fn is_timely(id: RequestId, now_millis: u64) -> bool {
    id.millis() <= now_millis + FUTURE_MILLIS
}

/// Whether a request of this kind costs the cardholder something, and so is declined if its reversal came first.
fn is_reversible(kind: Kind) -> bool {
    matches!(
        kind,
        Kind::AUTHORIZE
            | Kind::AUTHORIZE_UP_TO
            | Kind::PLACE_HOLD
            | Kind::PLACE_HOLD_UP_TO
            | Kind::INCREASE_HOLD
            | Kind::CAPTURE
    )
}
