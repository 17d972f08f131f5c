//! The archive's part in the late advice of a hold that an advice with another name has placed.
//!
//! If that one was an increment's, its reversal has ended the hold too soon, and the hold's own advice must place it again. The
//! reversal is not under the hold's ID, so it is looked for among the account's changes.

use std::time::Instant;

use client::Decision;
use client::feed::Change;
use types::{Alias, Approval, FollowUp, Kind, Late, Outcome, Request, RequestId, UnixTime};

use crate::long_search::{MOST_CHANGES, Sought};
use crate::manifest::Manifest;
use crate::purchase::HOLD_MILLIS;
use crate::{Archive, Result};

/// The change with which an advice has placed a hold.
#[derive(Clone, Copy, Debug)]
pub struct Placement<'a>(&'a Change);

impl<'a> Placement<'a> {
    /// The one among the `changes` under the ID of `request`, if that asks to place its hold again.
    pub fn repeated_by(request: &Request, changes: &'a [Change]) -> Option<Self> {
        let request = request.unwrapped()?.request;
        let quotes_itself = request.kind == Kind::OVERRULE_HOLD && request.hold() == Some(request.id);
        let placed = changes.iter().find(|it| (it.kind, it.outcome) == (Kind::FORCE_HOLD, Outcome::OK));
        placed.filter(|_| quotes_itself).map(Self)
    }

    /// Adds to the archive's word what the account's `changes` say of the advice that has made it.
    #[must_use]
    pub fn complete(self, late: Late, changes: &[Change]) -> Late {
        let Some(advice) = changes.iter().map(|it| it.id).find(|&id| self.was_made_by(id)) else {
            return late;
        };
        let own = |kind| changes.iter().filter(move |it| (it.id, it.kind) == (advice, kind));
        let matched = own(Kind::OVERRULE_HOLD).find(|it| it.outcome == Outcome::OK);
        let Some((matched, reversal)) = matched.zip(own(Kind::REVERSE).next()) else {
            return Late { approval: late.approval.map(|it| Approval { hold: advice, ..it }), ..late };
        };
        let has_ended_it = reversal.position < matched.position || reversal.outcome == Outcome::OK;
        // The reversal of an advice that is known to be an increment's leaves what others have added.
        let may_have_stayed = own(Kind::INCREASE_HOLD).next().is_some()
            && changes.iter().any(|it| self.is_changed_by(it) && it.id != advice);
        let is_completed = changes.iter().any(|it| self.is_completed_by(it));
        Late { is_vacated: has_ended_it && !may_have_stayed && !is_completed, ..late }
    }

    /// The feed has the advice's name only within the terms.
    fn was_made_by(self, advice: RequestId) -> bool {
        let &Change { account, id, amount, terms, .. } = self.0;
        let (amount, lifetime_millis) = (amount.cast_unsigned(), HOLD_MILLIS as u32);
        let stand_in = FollowUp::StandIn { amount, lifetime_millis, alias: Alias::of(advice) };
        advice.has_whole_second() && stand_in.request(account, id, &mut Vec::new()).terms() == terms
    }

    fn is_completed_by(self, change: &Change) -> bool {
        change.kind == Kind::POST && self.is_changed_by(change)
    }

    fn is_changed_by(self, change: &Change) -> bool {
        change.outcome == Outcome::OK
            && change.id != self.0.id
            && change.hold.is_some_and(|name| name == self.0.id || self.was_made_by(name))
    }
}

impl Archive {
    /// [Completes](Placement::complete) the word for `request`, with nothing that its branch does not vouch for.
    pub(crate) fn add_placement(
        &self,
        manifest: &Manifest,
        lineage: &Decision,
        request: &Request,
        placement: Placement,
        late: Late,
    ) -> Result<Late> {
        let Placement(placed) = placement;
        // The advice's reversal may have overtaken it, but not the time in the hold's ID.
        let from_millis = placed.id.millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD);
        let range = (request.account, UnixTime(from_millis.saturating_mul(1_000_000)));
        let (sought, bounds) =
            (Sought::Placement(request.account, placed.id), (MOST_CHANGES, Instant::now()));
        let is_wanted = |it: &Change| placement.was_made_by(it.id) || placement.is_changed_by(it);
        let (mut changes, _) = self.wanted_transactions(&sought, lineage, range, bounds, is_wanted)?;
        changes.retain(|it| it.position.slot <= manifest.complete_slot);
        Ok(placement.complete(late, &changes))
    }
}
