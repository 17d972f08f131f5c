//! The table's part in [tidying](crate::tidying). Once it is cut at the edges of the shard's buckets, foreign rows have whole segments.

use types::{AccountHash, AccountId, Buckets};

use super::{Account, AccountKey, Accounts, Lookups};
use crate::image::Sum;

impl Accounts {
    /// The shard's own. Until an entry has said otherwise, all are.
    pub fn buckets(&self) -> Buckets {
        self.buckets
    }

    #[inline(always)]
    pub fn is_own(&self, key: AccountKey) -> bool {
        self.buckets.contains(key.hash.bucket())
    }

    /// Whether the first `count` all are. It takes a few vector instructions.
    #[inline]
    pub fn are_all_own(&self, lookups: &Lookups, count: usize) -> bool {
        let (first, last) = (u64::from(self.buckets.first.0), u64::from(self.buckets.end.0) - 1);
        let buckets = lookups.hashes[..count].iter().map(|hash| u64::from(hash.bucket().0));
        buckets.fold(0, |signs, it| signs | it.wrapping_sub(first) | last.wrapping_sub(it)).cast_signed() >= 0
    }

    pub fn has_foreign_rows(&self) -> bool {
        self.has_foreign_rows
    }

    pub fn narrow(&mut self, buckets: Buckets) {
        let before = self.count();
        self.buckets = buckets;
        self.rows.narrow(buckets);
        self.cards.narrow(buckets);
        self.choices.narrow(buckets);
        self.annexes.narrow(buckets);
        self.has_foreign_rows |= self.count() < before;
    }

    pub fn cut_at_edges(&mut self) {
        for edge in [self.buckets.first, self.buckets.end].into_iter().filter_map(AccountHash::first_in) {
            self.cut(edge, |_| edge.0);
        }
    }

    /// Lists the accounts with an annex or a profile in the segment that begins with `first`, if that is foreign or it `takes_own`
    /// too. Returns where the next segment begins.
    pub fn list_with_extras(
        &mut self,
        first: AccountHash,
        takes_own: bool,
        out: &mut Vec<AccountId>,
    ) -> Option<AccountHash> {
        if takes_own || !self.buckets.contains(first.bucket()) {
            self.table.list(self.table.groups_around(first), &mut self.listed);
            let accounts = self.listed.iter().map(|&row| &self.table[row]);
            out.extend(
                accounts.filter(|it| it.annex.is_some() || it.profile().is_some()).map(Account::number),
            );
        }
        self.table.hashes_around(first).1
    }

    /// Takes the lowest or the highest segment out, if it is foreign. False if none was left.
    pub fn drop_foreign_segment(&mut self) -> bool {
        let [first, end] = [self.buckets.first, self.buckets.end].map(AccountHash::first_in);
        let (lowest_end, highest) = (self.table.hashes_around(AccountHash(0)).1, AccountHash(u64::MAX));
        let highest_first = self.table.hashes_around(highest).0;
        if lowest_end.is_some() && lowest_end <= first {
            self.give_up_rows_around(AccountHash(0));
            self.table.drop_segment(AccountHash(0));
        } else if end.is_some_and(|end| end < highest_first) {
            // The highest segment must stay, so it takes over from the one below it, and is emptied in the end.
            self.give_up_rows_around(AccountHash(highest_first.0 - 1));
            self.table.drop_segment(AccountHash(highest_first.0 - 1));
        } else {
            if end.is_some() {
                self.give_up_rows_around(highest);
                self.table.empty_around(highest);
            }
            self.table.fit_directory();
            self.has_foreign_rows = false;
        }
        self.has_foreign_rows
    }

    /// Takes the segment of `hash` out of the running sum.
    fn give_up_rows_around(&mut self, hash: AccountHash) {
        self.finish_edit();
        self.table.list(self.table.groups_around(hash), &mut self.listed);
        self.checks -= self.listed.iter().map(|&row| self.table[row].check()).sum::<Sum>();
    }

    /// Gives a huge page that is no longer needed back to the system. False if there was none.
    pub fn give_back(&mut self) -> bool {
        self.table.give_back() || self.annexes.give_back()
    }
}
