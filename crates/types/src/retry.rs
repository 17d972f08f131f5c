//! Whether a request is the same as an earlier one under its account and ID.
//!
//! The ledger asks this of what it remembers, and the sender of a [late](crate::Late) request of what an archive has. A caller must
//! not be able to tell which of the two has answered, so both go by this file.

use crate::{Currency, Event, Kind, Outcome};

/// How many partial reversals one ID may have. They share its place in a hash table.
const MOST_PARTIAL_REVERSALS: usize = 4;

/// What both the ledger and an archive know of a request that was decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FirstAttempt {
    /// Its [base](Kind::base) kind.
    pub kind: Kind,
    /// How it was decided.
    pub outcome: Outcome,
    /// Its event, if it is one.
    pub event: Option<Event>,
    /// The currency that it named, if it named one and that was kept.
    pub currency: Option<Currency>,
}

impl FirstAttempt {
    /// Which of the decisions under an ID a plain request of this `kind` repeats, if any. The error says that the ID is taken.
    ///
    /// Each decision comes with whether it had the request's amount and payload. None is an event's.
    pub fn find(kind: Kind, decisions: &[(Self, bool)]) -> Result<Option<usize>, Outcome> {
        let repeated = decisions.iter().position(|&(it, has_same_terms)| it.kind == kind && has_same_terms);
        let mut others = decisions.iter().map(|(it, _)| it);
        let is_taken = match kind {
            Kind::REVERSE => false,
            Kind::REVERSE_PART => others.filter(|it| it.kind == kind).count() >= MOST_PARTIAL_REVERSALS,
            _ => others.any(|it| !it.kind.is_reversal() && !kind.overrules(it.kind, it.outcome)),
        };
        if repeated.is_none() && is_taken { Err(Outcome::ID_CONFLICT) } else { Ok(repeated) }
    }

    /// Whether a retry may have `named` this currency. A request that names none is in that of the account, which never changes.
    pub fn allows_currency(&self, named: Option<Currency>, of_account: Option<Currency>) -> bool {
        match self.currency {
            _ if named.is_none() || !self.heeds_currency() => true,
            Some(_) => named == self.currency,
            None if self.is_in_accounts_currency() => named == of_account,
            None if self.outcome == Outcome::WRONG_CURRENCY && self.names_money() => named != of_account,
            None => true,
        }
    }

    /// Its currency, unless [`Self::allows_currency`] comes to the same without that.
    pub fn currency_to_keep(&self) -> Option<Currency> {
        self.currency.filter(|_| self.heeds_currency() && !self.is_in_accounts_currency())
    }

    fn heeds_currency(&self) -> bool {
        self.names_money() || self.outcome == Outcome::WRONG_CURRENCY
    }

    fn names_money(&self) -> bool {
        self.event
            .map_or(self.kind.moves_money() || self.kind == Kind::OPEN, |event| !event.is_full_reversal())
    }

    /// Whether its outcome shows that.
    fn is_in_accounts_currency(&self) -> bool {
        self.names_money()
            && match self.outcome {
                outcome if self.kind == Kind::OPEN => outcome == Outcome::OK,
                Outcome::WRONG_CURRENCY | Outcome::UNKNOWN_ACCOUNT => false,
                Outcome::ALREADY_REVERSED => self.event.is_some(),
                _ => true,
            }
    }
}
