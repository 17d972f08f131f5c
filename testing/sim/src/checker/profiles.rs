//! Replays each account's opens, and the writes and reads of its profile, in the order of their positions.
//!
//! A write that was never settled may have landed anywhere. No two profiles are alike, so a read shows whether
//! it did; and from then on it cannot land again.

use std::collections::BTreeMap;

use types::{AccountId, Class, Kind, Outcome, RequestId};

use super::history::Attempt;
use crate::failure::{Step, demand};

pub fn check(attempts: &[Attempt], opening_balance: i64) -> Step {
    let mut accounts: BTreeMap<AccountId, Vec<&Attempt>> = BTreeMap::new();
    for attempt in attempts.iter().filter(|attempt| attempt.is_about_profiles()) {
        accounts.entry(attempt.ask.account).or_default().push(attempt);
    }
    accounts.values().try_for_each(|attempts| check_account(attempts, opening_balance))
}

fn check_account(attempts: &[&Attempt], opening_balance: i64) -> Step {
    let mut decided: Vec<_> = attempts.iter().copied().filter(|attempt| attempt.is_decided()).collect();
    decided.sort_by_key(|attempt| attempt.position);

    let writes = attempts.iter().filter(|it| !it.ask.is_read() && it.outcome.class() == Class::Unknown);
    let mut replay = Replay { profile: None, unsettled: writes.map(|&it| (it.ask.id, it)).collect() };
    for attempt in decided.iter().filter(|attempt| !attempt.ask.is_read()) {
        replay.unsettled.remove(&attempt.ask.id);
    }

    for retries in decided.chunk_by(|a, b| a.position == b.position) {
        let first = retries[0];
        let is_alike = |retry: &&Attempt| (retry.outcome, retry.balance) == (first.outcome, first.balance);
        demand!(retries.iter().all(is_alike), History, "a retry did not get the first answer: {retries:?}");
        let is_right = replay.take(first, opening_balance);
        demand!(is_right, History, "the profile was {:?}, so this is wrong: {first:?}", replay.profile);
    }
    Ok(())
}

struct Replay<'a> {
    /// `None` until the account is open.
    profile: Option<&'a [u8]>,
    unsettled: BTreeMap<RequestId, &'a Attempt>,
}

/// The profile that a request writes.
fn written(attempt: &Attempt) -> &[u8] {
    &attempt.ask.payload[if attempt.ask.kind == Kind::OPEN { size_of::<i64>() } else { 0 }..]
}

/// An account that was never given a profile reads as blank.
fn is_same(read: &[u8], written: &[u8]) -> bool {
    read == written || (written.is_empty() && read.iter().all(|&byte| byte == 0))
}

impl<'a> Replay<'a> {
    /// Whether the answer is the right one at this point.
    fn take(&mut self, attempt: &'a Attempt, opening_balance: i64) -> bool {
        let may_be_open =
            self.profile.is_some() || self.unsettled.values().any(|it| it.ask.kind == Kind::OPEN);
        match (attempt.ask.kind, attempt.outcome) {
            (Kind::OPEN, Outcome::OK) => {
                self.unsettled.retain(|_, other| other.ask.kind != Kind::OPEN);
                self.profile.replace(written(attempt)).is_none() && attempt.balance == opening_balance
            }
            (Kind::OPEN, Outcome::ACCOUNT_EXISTS) => {
                self.assume_open();
                may_be_open
            }
            (Kind::WRITE_PROFILE | Kind::READ_PROFILE, Outcome::UNKNOWN_ACCOUNT) => self.profile.is_none(),
            (Kind::WRITE_PROFILE, Outcome::OK) => {
                self.unsettled.retain(|_, other| other.ask.kind != Kind::OPEN);
                self.profile = Some(written(attempt));
                may_be_open
            }
            (Kind::READ_PROFILE, Outcome::OK) => may_be_open && self.read(&attempt.payload),
            _ => false,
        }
    }

    /// One of the unsettled opens has landed. A read will show which.
    fn assume_open(&mut self) {
        const UNSEEN: &[u8] = b"unseen";
        self.profile.get_or_insert(UNSEEN);
    }

    fn read(&mut self, read: &'a [u8]) -> bool {
        let is_current = self.profile.is_some_and(|profile| is_same(read, profile));
        let writer =
            self.unsettled.values().find(|writer| is_same(read, written(writer))).map(|it| it.ask.id);
        if !is_current && writer.is_none() {
            return false;
        }
        self.unsettled.retain(|&id, other| other.ask.kind != Kind::OPEN && Some(id) != writer);
        self.profile = Some(if is_same(read, &[]) { &[] } else { read });
        true
    }
}
