//! Which rules a ledger decides by.

use types::FollowUp;

/// A log leads to the answers that were given, and to the state that was saved, only by the rules of its own time.
/// A running cluster follows the latest. The earlier ones are kept for the logs in backups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of release 0.1, and of backups up to format 3.
    First,
    /// Those of backups of format 4. They added postings, refunds, cards and late requests.
    Second,
    /// Those of backups of format 5. They added follow-ups and cleared holds.
    Third,
    /// Those of backups of format 6. They matched repeats up to a day apart, and completions by their retrieval numbers.
    Fourth,
    /// Those of backups of format 7. They matched repeats up to half a year apart.
    Fifth,
    /// Those of backups from format 8 on.
    Sixth,
}

impl Rules {
    /// Those of a running cluster.
    pub const LATEST: Self = Self::Sixth;

    /// Earlier ones refuse it as invalid.
    pub(crate) fn first_with(follow_up: FollowUp) -> Self {
        match follow_up {
            FollowUp::EndPurchase { paid: Some(_), .. } => Self::Fifth,
            FollowUp::NameIncrease(_) | FollowUp::FindCompletion | FollowUp::EndPurchase { .. } => {
                Self::Fourth
            }
            _ => Self::Third,
        }
    }
}
