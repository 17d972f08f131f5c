//! Giving back the memory of expired holds and of holds' copies, so that no request is declined for their sake.

use types::{Outcome, RulesVersion};

use super::{MOST_BYTES_ADDED, State, Valid};
use crate::annex::{Author, HOLD_BYTES};

/// How many expired holds that nobody has looked at are swept away before each entry.
const SWEPT_BEFORE_ENTRY: u64 = 64;
/// How many more an entry may sweep away for requests that lack room. That takes a few milliseconds.
const SWEPT_FOR_ROOM: u64 = 4_096;

impl State {
    /// Does a bounded part of what time has made due.
    pub fn begin_entry(&mut self, now_millis: u64) {
        if self.rules >= types::RulesVersion::RELEASE_0_6 && self.accounts.count() == 0 {
            self.settle_fence();
        }
        self.notice_loss();
        self.sweep(SWEPT_BEFORE_ENTRY, now_millis);
        self.swept_for_room = 0;
        self.accounts.annexes_mut().begin_entry();
    }

    /// Frees the memory of expired holds, an account at a time, until this many are gone or none is left. Returns how many are gone.
    fn sweep(&mut self, holds: u64, now_millis: u64) -> u64 {
        let before = self.accounts.annexes().hold_count();
        while self.accounts.annexes().hold_count() > before.saturating_sub(holds)
            && let Some(account) = self.accounts.annexes().first_expired(now_millis)
        {
            let row = self.row_of_holder(account);
            if self.is_own(account) {
                self.live(row, now_millis);
            } else {
                let (account, annexes) = self.accounts.edit(row);
                annexes.drop_annex(account);
            }
        }
        before - self.accounts.annexes().hold_count()
    }

    /// Sweeps until it `has_room`, or no expired hold is left. If the entry has swept too many before then, the error is the refusal
    /// that stands in for `ledger_full`, which would be final.
    fn sweep_until(&mut self, now_millis: u64, has_room: impl Fn(&Self) -> bool) -> Result<(), Outcome> {
        while self.rules >= RulesVersion::CHECKED && !has_room(self) {
            if self.swept_for_room >= SWEPT_FOR_ROOM {
                return Err(Outcome::OVERLOADED);
            }
            match self.sweep(1, now_millis) {
                0 => break,
                swept => self.swept_for_room += swept,
            }
        }
        Ok(())
    }

    /// Drops holds' copies of their records, until there is space for so many bytes, or none is left.
    pub fn make_room(&mut self, bytes: u64, bytes_of_holds: u64) {
        while !(self.has_space_for(bytes) && self.accounts.annexes().has_space_for(bytes_of_holds))
            && let Some((holder, id)) = self.accounts.annexes().first_copy()
        {
            let (account, annexes) = self.accounts.edit(self.row_of_holder(holder));
            annexes.drop_copy(account, id);
        }
    }

    pub(super) fn make_room_for_any_request(&mut self, now_millis: u64) -> Result<(), Outcome> {
        let swept = self.sweep_until(now_millis, Self::has_room_for_any_request);
        self.make_room(MOST_BYTES_ADDED, 0);
        swept
    }

    /// With one for each new hold, the sweep keeps up with any rate of holds.
    pub(super) fn make_room_for_hold(&mut self, valid: &Valid) -> Result<(), Outcome> {
        self.sweep(1, valid.now_millis);
        self.make_room(HOLD_BYTES, HOLD_BYTES);
        self.accounts.annexes_mut().count_own_authors();
        self.sweep_until(valid.now_millis, |state| {
            state.has_space_for(HOLD_BYTES)
                && state.accounts.annexes().has_space_for_hold(Author::named(valid.author))
        })
    }
}
