//! The naive model's reversals. It keeps every one that was decided under an ID, and reads them all again when asked.

use types::{Kind, Outcome};

use crate::naive_account::{Decided, NaiveAccount};
use crate::support::{Ask, Reply};

/// All that was decided under one account and ID.
#[derive(Default)]
pub struct Record {
    pub original: Option<(Ask, Reply)>,
    /// In full or in part.
    pub reversals: Vec<(Ask, Reply)>,
}

impl Record {
    pub fn approved(&self) -> Option<u64> {
        let (ask, reply) = self.original.as_ref()?;
        (reply.outcome == Outcome::OK).then(|| reply.amount().unwrap_or(ask.amount))
    }

    /// Whether a reversal that came first has it declined.
    pub fn stops(&self, ask: &Ask) -> bool {
        self.reversals.iter().any(|(it, _)| it.kind == Kind::REVERSE)
            && matches!(ask.kind.0, 1 | 5..=9 | 40..=43)
    }

    /// What the reversals, and `one_more`, leave of a debit. A partial one counts although it found no payment or no account.
    pub fn left_of(&self, amount: u64, one_more: Option<&Ask>) -> u64 {
        let counts = |(ask, reply): &&(Ask, Reply)| {
            reply.outcome == Outcome::OK
                || (ask.kind == Kind::REVERSE_PART
                    && matches!(reply.outcome, Outcome::NOTHING_TO_REVERSE | Outcome::UNKNOWN_ACCOUNT))
        };
        let left_by = |reversal: &Ask| if reversal.kind == Kind::REVERSE { 0 } else { reversal.amount };
        self.reversals
            .iter()
            .filter(counts)
            .map(|(ask, _)| ask)
            .chain(one_more)
            .map(left_by)
            .fold(amount, u64::min)
    }

    /// Applies what was waiting for a request that has just been approved, and returns what its answer is to name.
    pub fn settle(&self, account: &mut NaiveAccount, ask: &Ask, named: Option<u64>) -> Decided {
        if !matches!(ask.kind.0, 1 | 5 | 9 | 40 | 41) {
            return Ok(named);
        }
        let approved = named.unwrap_or(ask.amount);
        let left = self.left_of(approved, None);
        account.refund(ask.id, ask.request().hold(), approved - left)?;
        Ok(if ask.kind == Kind::AUTHORIZE_UP_TO { Some(left) } else { named })
    }
}
