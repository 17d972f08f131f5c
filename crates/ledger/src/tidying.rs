//! What a split does to a ledger.
//!
//! Both halves begin with the whole state. The first entry after the cut *narrows* each to its own buckets, and the other
//! half's rows, the *foreign* ones, leave the state there and then. No command reaches them, their holds do not expire here, and
//! no count, budget, digest or snapshot has them. That takes no pass over them, since every count is a [`Tally`](crate::tally::Tally).
//!
//! What remains is to get their memory back, which is called *tidying*. It changes no state, so each replica goes at its own
//! pace, and an idle shard needs no entries for it. It moves rows, and so takes no step while a snapshot runs or an entry can be undone.
//!
//! Foreign IDs stay in the idempotency table until the horizon passes them. Its memory is a fixed pool, which any traffic fills.

use types::{AccountHash, AccountId, Scope};

use crate::accounts::{Lookups, Row};
use crate::rules::State;

/// With a hold or a profile each, so many take a tenth or two of a millisecond.
const STEP_ACCOUNTS: usize = 64;

/// The stages, in order.
pub enum Tidying {
    Due,
    /// The foreign accounts lose their holds, controls and profiles.
    Stripping(Walk),
    DroppingRows,
    /// The shard's own holds and controls move into the places that have become vacant.
    Packing(Walk),
    GivingBack,
}

/// A way through the accounts that have more than a row, a segment of the table at a time.
pub struct Walk {
    next: Option<AccountHash>,
    listed: Vec<AccountId>,
    takes_own: bool,
}

impl Walk {
    fn new(takes_own: bool) -> Self {
        Self { next: Some(AccountHash(0)), listed: Vec::new(), takes_own }
    }

    /// Shows `visit` a batch of accounts. False if none was left.
    fn step(&mut self, state: &mut State, visit: fn(&mut State, Row)) -> bool {
        if self.listed.is_empty() {
            let Some(hash) = self.next else { return false };
            self.next = state.accounts.list_with_extras(hash, self.takes_own, &mut self.listed);
        }
        let (mut lookups, count) = (Lookups::new(), self.listed.len().min(STEP_ACCOUNTS));
        let batch = self.listed.drain(self.listed.len() - count..);
        lookups.numbers.iter_mut().zip(batch).for_each(|(number, account)| *number = account.0);
        state.accounts.look_up(&mut lookups, count);
        state.accounts.fetch_annexes(&lookups, count, true);
        for index in 0..count {
            visit(state, state.accounts.find(lookups.key(index)).expect("no row goes during a walk"));
        }
        true
    }
}

impl State {
    pub fn can_narrow_to(&self, Scope { buckets, .. }: &Scope) -> bool {
        let own = self.accounts.buckets();
        own.first <= buckets.first && buckets.end <= own.end
    }

    /// Takes on the scope of the entry that begins. This cannot be undone.
    pub fn narrow(&mut self, scope: Scope) {
        assert!(self.can_narrow_to(&scope), "a shard never gains a bucket");
        while !matches!(self.tidying, None | Some(Tidying::Due)) {
            self.tidy();
        }
        self.accounts.narrow(scope.buckets);
        self.profiles.narrow(&scope);
        self.transfers.narrow(scope.buckets);
        self.resolutions
            .narrow(|it| self.accounts.is_own(self.accounts.key(it.account)) || it.is_for_all(self.rules));
        self.scope.set(Some(scope));
        self.tidying = self.accounts.has_foreign_rows().then_some(Tidying::Due);
    }

    /// Takes one short step of tidying, if any is left. No snapshot may be running, and no undo record open.
    pub fn tidy(&mut self) {
        let Some(mut stage) = self.tidying.take() else { return };
        let goes_on = match &mut stage {
            Tidying::Due => false,
            Tidying::Stripping(walk) => self.has_extras() && walk.step(self, Self::strip),
            Tidying::DroppingRows => self.accounts.drop_foreign_segment(),
            Tidying::Packing(walk) => !self.accounts.annexes().is_empty() && walk.step(self, Self::pack),
            Tidying::GivingBack => self.accounts.give_back() || self.profiles.give_back(),
        };
        self.accounts.finish_edit();
        self.tidying = if goes_on { Some(stage) } else { self.begin_stage_after(&stage) };
    }

    fn begin_stage_after(&mut self, stage: &Tidying) -> Option<Tidying> {
        match stage {
            Tidying::Due => {
                self.accounts.cut_at_edges();
                Some(Tidying::Stripping(Walk::new(false)))
            }
            Tidying::Stripping(_) => Some(Tidying::DroppingRows),
            Tidying::DroppingRows => {
                self.accounts.annexes_mut().begin_packing();
                Some(Tidying::Packing(Walk::new(true)))
            }
            Tidying::Packing(_) => {
                self.accounts.annexes_mut().finish_packing();
                Some(Tidying::GivingBack)
            }
            Tidying::GivingBack => None,
        }
    }

    fn has_extras(&self) -> bool {
        !self.accounts.annexes().is_empty() || self.profiles.has_foreign_rows()
    }

    fn strip(&mut self, row: Row) {
        let (account, annexes) = self.accounts.edit(row);
        annexes.drop_annex(account);
        if let Some(place) = account.profile()
            && let Some(moved) = self.profiles.drop_row(place)
        {
            self.accounts.edit(self.row_of_holder(moved)).0.set_profile(place);
        }
    }

    fn pack(&mut self, row: Row) {
        let (account, annexes) = self.accounts.edit(row);
        annexes.pack(account);
    }
}
