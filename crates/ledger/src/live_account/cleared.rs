//! Remembering the authorizations that a clearing file has posted, since their completions may still be on their way.
//!
//! A *cleared* hold is stored as an open one is, but holds nothing, and is in no statement and not in the feed. It takes only
//! space that nothing else needs, and so the oldest is forgotten early where that runs out.

use types::{Alias, ClearedRow, Outcome, RequestId, SECONDS_IN_A_DAY, Statement};

use super::{Decided, LiveAccount};
use crate::annex::{Author, Hold, Provenance};
use crate::idempotency::are_one_message;

/// As long as the hold of an ISO 8583 message lasts.
const REMEMBERED_MILLIS: u64 = 7 * SECONDS_IN_A_DAY as u64 * 1_000;

impl LiveAccount<'_> {
    /// Posts the row, and leaves a cleared hold in place of the one that it names.
    pub(super) fn clear(&mut self, row: ClearedRow) -> Decided {
        let ClearedRow { amount, is_refund, needs_hold, .. } = row;
        let id = self.resolve(row.hold);
        let open = self.annexes.hold(self.account, id).filter(|hold| hold.is_refund == is_refund);
        if needs_hold && open.is_none() && self.find_cleared(id, is_refund).is_none() {
            return Err(Outcome::HOLD_ENDED);
        }
        let posted =
            if is_refund { self.post_refund(amount, Some(id)) } else { self.post(amount, Some(id), true) }?;
        // A refund may name its purchase instead, which may have other refunds.
        let is_last_word = open.is_some() || !is_refund;
        // The reserve is for open holds.
        self.author = Author::UNKNOWN;
        let has_space = open.is_some() || self.check_space_for_hold().is_ok();
        if is_last_word && has_space && self.annexes.any_hold(self.account, id).is_none() {
            self.remember(id, row, open.unwrap_or_default().provenance);
        }
        Ok(posted)
    }

    /// It keeps the other names that the hold had.
    fn remember(&mut self, id: RequestId, row: ClearedRow, had: Provenance) {
        let alias = if had.alias == Alias::NONE { row.alias } else { had.alias };
        // An advice goes by the times of its repeats too, as it did while the hold was open.
        let is_repeated = had.is_repeated || had.alias != Alias::NONE;
        let cleared = Hold {
            remaining: row.amount,
            is_refund: row.is_refund,
            is_cleared: true,
            provenance: Provenance { alias, is_repeated, ..Provenance::default() },
            ..self.new_hold(self.now_millis + REMEMBERED_MILLIS)
        };
        if self.find_place_for_hold() {
            self.annexes.set_hold(self.account, id, cleared);
        }
    }

    /// Declines a posting whose authorization has this `name`, if a row has posted that.
    pub(super) fn check_not_cleared(
        &self,
        name: RequestId,
        amount: u64,
        is_refund: bool,
    ) -> Result<(), Outcome> {
        match self.find_cleared(name, is_refund) {
            None => Ok(()),
            Some(cleared) if cleared.remaining == amount => Err(Outcome::ALREADY_POSTED),
            Some(_) => Err(Outcome::POSTED_OTHERWISE),
        }
    }

    /// An open hold with this very name is another purchase than one whose name is merely like it.
    fn find_cleared(&self, name: RequestId, is_refund: bool) -> Option<Hold> {
        let goes_by_it = |(id, hold): &(RequestId, Hold)| {
            let Provenance { alias, is_repeated, .. } = hold.provenance;
            let is_a_repeat = is_repeated && (are_one_message(*id, name) || alias.names(name));
            hold.is_refund == is_refund && (alias == Alias::of(name) || *id == name || is_a_repeat)
        };
        let is_open = self.annexes.hold(self.account, name).is_some();
        self.cleared_holds().find(goes_by_it).filter(|_| !is_open).map(|(_, hold)| hold)
    }

    fn cleared_holds(&self) -> impl Iterator<Item = (RequestId, Hold)> {
        self.annexes.all_holds(self.account).filter(|(_, hold)| hold.is_cleared)
    }

    /// Whether the account can have one more hold, if need be in place of a cleared one.
    pub(super) fn find_place_for_hold(&mut self) -> bool {
        if self.account.open_holds == Statement::MOST_HOLDS {
            self.forget_oldest_cleared();
        }
        self.account.open_holds < Statement::MOST_HOLDS
    }

    pub fn forget_oldest_cleared(&mut self) {
        let oldest = self.cleared_holds().min_by_key(|(_, hold)| hold.expires_millis);
        oldest.into_iter().for_each(|(id, hold)| self.forget(id, hold));
    }

    pub(super) fn forget(&mut self, id: RequestId, cleared: Hold) {
        self.annexes.set_hold(self.account, id, Hold { remaining: 0, ..cleared });
    }
}
