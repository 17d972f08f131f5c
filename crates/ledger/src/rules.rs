//! What each command does, and what it is answered.
//!
//! The checks come in a fixed order: is it valid, is its ID too old, has it been answered before, is there
//! room to remember it. Only then is it decided, and whatever is decided is remembered, declines too.

use wire::{AccountId, Answer, Kind, Outcome, Position, Request, Settings, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::accounts::{ACCOUNT_BYTES, Account, AccountKey, Accounts, Row};
use crate::profiles::{LABEL_BYTES, ProfileRow, Profiles};
use crate::remembered::{Framed, Memo, Recalled, Remembered, RequestKey};
use crate::undo::Turn;
use crate::{Memory, OutOfMemory};

/// How far ahead of ledger time an ID may be.
const FUTURE_MILLIS: u64 = 60_000;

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
    pub fn new(request: Request<'a>) -> Self {
        let Request { account, id, .. } = request;
        Self {
            request,
            account: AccountKey::new(account),
            key: RequestKey::new(account, id),
            likely_row: None,
        }
    }
}

/// A valid request that must be applied at most once.
#[derive(Clone, Copy)]
enum Change<'a> {
    Authorize(i64),
    Credit(i64),
    Reverse,
    Open { balance: i64, limit: i64, profile: &'a [u8] },
    WriteProfile(&'a [u8]),
}

impl<'a> Change<'a> {
    #[inline]
    fn parse(request: &Request<'a>) -> Option<Self> {
        let amount = request.amount as i64;
        match (request.kind, request.payload) {
            (Kind::AUTHORIZE, []) if amount > 0 => Some(Self::Authorize(amount)),
            (Kind::CREDIT, []) if amount > 0 => Some(Self::Credit(amount)),
            (Kind::REVERSE, []) => Some(Self::Reverse),
            (Kind::OPEN, payload) => {
                let (limit, profile) = payload.split_first_chunk()?;
                let limit = i64::from_le_bytes(*limit);
                (amount >= limit).then_some(Self::Open { balance: amount, limit, profile })
            }
            (Kind::WRITE_PROFILE, profile) if (1..=Request::MAX_PROFILE_BYTES).contains(&profile.len()) => {
                Some(Self::WriteProfile(profile))
            }
            _ => None,
        }
    }

    /// What a retry must repeat, besides the kind.
    #[inline]
    fn terms(self, request: &Request) -> u64 {
        match self {
            Self::Authorize(_) | Self::Credit(_) => request.amount,
            Self::Reverse => 0,
            Self::Open { .. } | Self::WriteProfile(_) => xxh3_64_with_seed(request.payload, request.amount),
        }
    }
}

/// Everything that commands read and change.
pub struct State {
    shard: ShardId,
    account_memory: u64,
    pub accounts: Accounts,
    pub profiles: Profiles,
    pub remembered: Remembered,
}

impl State {
    pub fn new(shard: ShardId, settings: &Settings, memory: &Memory) -> Result<Self, OutOfMemory> {
        Ok(Self {
            shard,
            account_memory: settings.account_memory,
            accounts: Accounts::new(settings.account_memory, &memory.only_as_needed())?,
            profiles: Profiles::new(settings.account_memory, &memory.only_as_needed())?,
            remembered: Remembered::new(settings, memory)?,
        })
    }

    pub fn turn(&mut self, turn: Turn) {
        let Self { accounts, profiles, remembered, shard: _, account_memory: _ } = self;
        accounts.turn(turn);
        profiles.turn(turn);
        remembered.turn(turn);
    }

    /// How much of `account_memory` is taken.
    pub fn account_bytes(&self) -> u64 {
        self.accounts.count() * ACCOUNT_BYTES + self.profiles.charged_bytes()
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.account_bytes() + bytes <= self.account_memory
    }

    #[inline]
    pub fn position(&self, framed: Framed) -> Position {
        Position::new(framed.slot, framed.lane, self.shard, framed.index)
    }

    #[inline]
    pub fn execute(&mut self, command: &Command, framed: Framed, now_millis: u64) -> Answer<'_> {
        if matches!(command.request.kind, Kind::READ | Kind::READ_PROFILE)
            && command.request.payload.is_empty()
        {
            return self.read(command, framed);
        }
        match self.change_once(command, framed, now_millis) {
            Ok(Memo { outcome, balance, framed, .. }) => {
                Answer { outcome, position: self.position(framed), balance, payload: &[] }
            }
            Err(refusal) => Answer::undecided(refusal),
        }
    }

    fn read(&self, command: &Command, framed: Framed) -> Answer<'_> {
        let position = self.position(framed);
        let Some(row) = self.accounts.find(command.account, command.likely_row) else {
            return Answer { outcome: Outcome::UNKNOWN_ACCOUNT, position, balance: 0, payload: &[] };
        };
        let account = self.accounts.get(row);
        let payload =
            if command.request.kind == Kind::READ { &[] } else { self.profiles.read(account.profile()) };
        Answer { outcome: Outcome::OK, position, balance: account.balance, payload }
    }

    /// Returns the request's memo, old or new, or the refusal.
    #[inline]
    fn change_once(&mut self, command: &Command, framed: Framed, now_millis: u64) -> Result<Memo, Outcome> {
        let Request { kind, id, account, .. } = command.request;
        let change = Change::parse(&command.request).filter(|_| id.millis() <= now_millis + FUTURE_MILLIS);
        let change = change.ok_or(Outcome::INVALID)?;
        let terms = change.terms(&command.request);
        let recalled = self.remembered.recall(&command.key)?;
        if let Some(first) = if kind == Kind::REVERSE { recalled.reversal } else { recalled.original } {
            let first = self.remembered.read(first);
            return if (first.kind, first.terms) == (kind, terms) {
                Ok(first)
            } else {
                Err(Outcome::ID_CONFLICT)
            };
        }
        let room = self.remembered.make_room(&command.key, &recalled, now_millis)?;
        let (outcome, balance) = self.decide(command, change, &recalled);
        let memo = Memo { account, id, kind, terms, outcome, balance, framed };
        self.remembered.remember(room, &command.key, &memo);
        Ok(memo)
    }

    /// Makes the change or declines it. Returns the outcome and the balance after it.
    #[inline]
    fn decide(&mut self, command: &Command, change: Change, recalled: &Recalled) -> (Outcome, i64) {
        let Some(row) = self.accounts.find(command.account, command.likely_row) else {
            let Change::Open { balance, limit, profile } = change else {
                return (Outcome::UNKNOWN_ACCOUNT, 0);
            };
            let opened = self.open(command, Account::new(command.request.account, balance, limit), profile);
            return opened.map_or_else(|decline| (decline, 0), |()| (Outcome::OK, balance));
        };
        let &Account { balance, limit, .. } = self.accounts.get(row);
        let changed = match change {
            Change::Authorize(_) if recalled.reversal.is_some() => Err(Outcome::ALREADY_REVERSED),
            Change::Authorize(amount) => {
                balance.checked_sub(amount).filter(|&left| left >= limit).ok_or(Outcome::INSUFFICIENT_FUNDS)
            }
            Change::Credit(amount) => balance.checked_add(amount).ok_or(Outcome::OVERFLOW),
            Change::Reverse => match recalled.original.map(|offset| self.remembered.read(offset)) {
                Some(Memo { kind: Kind::AUTHORIZE, outcome: Outcome::OK, terms: amount, .. }) => {
                    balance.checked_add_unsigned(amount).ok_or(Outcome::OVERFLOW)
                }
                _ => Err(Outcome::NOTHING_TO_REVERSE),
            },
            Change::Open { .. } => Err(Outcome::ACCOUNT_EXISTS),
            Change::WriteProfile(profile) => {
                self.write_profile(row, command.request.account, profile).map(|_| balance)
            }
        };
        match changed {
            Ok(balance) => {
                self.accounts.set_balance(row, balance);
                (Outcome::OK, balance)
            }
            Err(decline) => (decline, balance),
        }
    }

    fn open(&mut self, command: &Command, account: Account, profile: &[u8]) -> Result<(), Outcome> {
        if !profile.is_empty() && !self.profiles.accepts(profile) {
            return Err(Outcome::WRONG_PROFILE_SIZE);
        }
        let profile_bytes = if profile.is_empty() { 0 } else { LABEL_BYTES + profile.len() as u64 };
        if !self.has_room_for(ACCOUNT_BYTES + profile_bytes) {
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
        if old.is_none() && !self.has_room_for(LABEL_BYTES + profile.len() as u64) {
            return Err(Outcome::LEDGER_FULL);
        }
        let written = self.profiles.write(old, account, profile);
        self.accounts.set_profile(row, written);
        Ok(written)
    }
}
