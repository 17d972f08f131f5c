//! Opens the accounts, and reads their balances and profiles back.

use std::ops::Range;

use anyhow::{bail, ensure};
use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{AccountId, Outcome};

use crate::history::Exchange;
use crate::progress::Stage;
use crate::sweep::{Question, Sweeper, WINDOW};

/// The profile that an account is opened with: incompressible, and a function of its number alone.
pub fn profile(account: AccountId, bytes: usize) -> Vec<u8> {
    let mut profile = vec![0; bytes];
    write_profile(account, &mut profile);
    profile
}

pub(crate) fn write_profile(account: AccountId, profile: &mut [u8]) {
    Xoshiro256PlusPlus::seed_from_u64(account.0).fill_bytes(profile);
}

/// The accounts at these places. Account 1 is at place 0.
pub(crate) fn numbered(places: Range<u32>) -> impl ExactSizeIterator<Item = AccountId> + Clone {
    places.map(|place| AccountId(u64::from(place) + 1))
}

/// `sample` of the accounts at `places`, evenly spaced, the last among them.
fn spread(sample: u32, places: Range<u32>) -> impl ExactSizeIterator<Item = AccountId> {
    let (before, count) = (u64::from(places.start), places.len() as u32);
    let sample = sample.min(count);
    numbered(0..sample).map(move |step| AccountId(before + step.0 * u64::from(count) / u64::from(sample)))
}

/// What is left to do of `places`, given the lowest probed account that is missing. An opening leaves gaps only
/// within a window of the furthest account that it reached, and the probe before the missing one was found open.
fn resume(first_missing: u32, places: Range<u32>) -> Range<u32> {
    let doubtful = (places.len() as u32).div_ceil(PROBES) + WINDOW as u32;
    (first_missing - 1).saturating_sub(doubtful).max(places.start)..places.end
}

const PROBES: u32 = 1024;

/// Whether an opening made a new account. It fails if the account does not exist afterwards.
pub(crate) fn was_opened(open: &Exchange) -> anyhow::Result<bool> {
    let account = open.arrival.account.0;
    match open.outcome {
        Outcome::OK => Ok(true),
        Outcome::ACCOUNT_EXISTS => Ok(false),
        Outcome::LEDGER_FULL => bail!(
            "the ledger has no room for account {account}; ask for fewer, or start a cluster with more \
             `account_memory`"
        ),
        Outcome::WRONG_PROFILE_SIZE => {
            bail!(
                "this ledger's profiles have another size; give the --profile-bytes that it was opened with"
            )
        }
        outcome => bail!("opening account {account} was declined as `{outcome}`"),
    }
}

impl Sweeper<'_> {
    /// The places of this part's accounts that may be missing.
    pub fn left_to_open(&mut self) -> anyhow::Result<Option<Range<u32>>> {
        let own = self.part.range(self.accounts.count);
        let last_window = numbered(own.end.saturating_sub(WINDOW as u32).max(own.start)..own.end);
        let missing = match self.first_missing(spread(PROBES, own.clone()))? {
            None => self.first_missing(last_window)?,
            missing => missing,
        };
        Ok(missing.map(|missing| resume(missing, own)))
    }

    fn first_missing(
        &mut self,
        accounts: impl ExactSizeIterator<Item = AccountId>,
    ) -> anyhow::Result<Option<u32>> {
        let mut first = None;
        self.sweep(Stage::Looking, Question::Read, accounts, |read, _| {
            if read.outcome == Outcome::UNKNOWN_ACCOUNT {
                first = Some(first.unwrap_or(u32::MAX).min(read.arrival.account.0 as u32));
            }
            Ok(())
        })?;
        Ok(first)
    }

    /// The balances of accounts 1 onward, of which this run `opened` so many.
    pub fn starting_balances(&mut self, opened: u64) -> anyhow::Result<Vec<i64>> {
        let count = self.accounts.count;
        let mut balances = vec![self.accounts.opening_balance; count as usize];
        if opened < count.into() {
            self.sweep(Stage::ReadingFirst, Question::Read, numbered(0..count), |read, _| {
                balances[read.arrival.account.0 as usize - 1] = read.balance;
                Ok(())
            })?;
        }
        Ok(balances)
    }

    /// Reads back this part's share of `sample` profiles, and fails at the first that is wrong. Returns how many it read.
    pub fn verify_profiles(&mut self, sample: u32) -> anyhow::Result<u64> {
        let accounts = spread(sample.div_ceil(self.part.count()), self.part.range(self.accounts.count));
        let verified = accounts.len() as u64;
        let mut expected = vec![0; self.accounts.profile_bytes.into()];
        self.sweep(Stage::VerifyingProfiles, Question::ReadProfile, accounts, |read, profile| {
            write_profile(read.arrival.account, &mut expected);
            ensure!(
                read.outcome == Outcome::OK && profile == expected,
                "the profile of account {} (`{}`, {} bytes) is not the one that --profile-bytes {} writes",
                read.arrival.account.0,
                read.outcome,
                profile.len(),
                expected.len()
            );
            Ok(())
        })?;
        Ok(verified)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interrupted_opening_resumes_before_its_first_gap() {
        for count in [1, 1_000, 200_000, 80_000_001, u32::MAX] {
            for gap in [1, count / 3 + 1, count - count / 1000, count] {
                // At worst every later account within the gap's window was opened, and the gap is not probed.
                let is_missing = |account: &AccountId| account.0 >= u64::from(gap) + WINDOW as u64;
                let found = spread(PROBES, 0..count).find(is_missing).map_or(gap, |account| account.0 as u32);
                assert!(resume(found, 0..count).start < gap, "{count} accounts, a gap at {gap}");
            }
        }
    }

    #[test]
    fn a_sample_as_large_as_the_ledger_is_every_account() {
        assert!(spread(u32::MAX, 7..500).eq(numbered(7..500)));
        assert!(spread(2, 0..500).eq([250, 500].map(AccountId)));
    }
}
