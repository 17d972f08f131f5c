//! Finding a request by its ID alone.
//!
//! An ID counts only within its account, and the index hashes the two together. But the index is sorted by the ID's millisecond first,
//! and a millisecond of the peak has a few thousand rows. So those are all read.

use std::collections::BTreeSet;

use client::feed::Change;
use types::{AccountId, Kind, RequestId};

use crate::entry::{Entry, Role};
use crate::index::{self, Key};
use crate::{ArchiveError, Result, View};

/// Only a sender that gives one ID to many requests has more.
const MOST_ACCOUNTS: usize = 100;

impl View<'_> {
    /// The accounts that have a [history](Self::history) under `id`, in order. There is usually one at most.
    pub fn accounts_with(&self, id: RequestId) -> Result<Vec<AccountId>> {
        let files = self.files_for(&[*Key::all_near(id).start()])?;
        let found = self.archive.in_parallel(&files, |(file, _)| self.accounts_in(file, id))?;
        let accounts = BTreeSet::from_iter(found.into_iter().flatten());
        if accounts.len() > MOST_ACCOUNTS {
            Err(ArchiveError::Ambiguous)
        } else {
            Ok(Vec::from_iter(accounts))
        }
    }

    fn accounts_in(&self, file: &Entry, id: RequestId) -> Result<BTreeSet<AccountId>> {
        // A transfer's ID is its payer's.
        let is_wanted = |it: &Change| it.id == id && index::is_recorded(it) && it.kind != Kind::DELIVER;
        let mut accounts = BTreeSet::new();
        let mut note = |change: &Change| {
            if accounts.len() <= MOST_ACCOUNTS {
                accounts.insert(change.account);
            }
        };
        self.deadline.check()?;
        if file.role == Role::Index {
            let sieve = self.manifest.sieve(file);
            self.read_index(file, |opened| {
                opened.for_each_within(&Key::all_near(id), self.deadline, |_, change| {
                    if is_wanted(&change) && sieve.keeps(&change) {
                        note(&change);
                    }
                })
            })?;
        } else {
            // It is from before there was an index, and is sorted by account.
            self.for_each_in(file, is_wanted, note)?;
        }
        Ok(accounts)
    }
}
