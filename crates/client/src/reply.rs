//! How a request ended, after all of its attempts.

use types::{Answer, Applied, Class, LinkedCard, NodeId, Outcome, Position, Posting, Statement};

/// The end of one request, in the flat form that a history records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion<T> {
    /// What the caller submitted with the request.
    pub token: T,
    /// A refusal only if none of the attempts can have landed.
    pub outcome: Outcome,
    /// Zero unless it was decided.
    pub position: Position,
    /// The balance just after the request. Zero unless it was decided.
    pub balance: i64,
    /// The answer's payload.
    pub payload: Vec<u8>,
    /// The node whose answer ended the request. `None` if the gateway ended it itself.
    pub node: Option<NodeId>,
}

impl<T> Completion<T> {
    pub(crate) fn new(token: T, answer: Answer<'_>, node: Option<NodeId>) -> Self {
        let Answer { outcome, position, balance, payload } = answer;
        Self { token, outcome, position, balance, payload: payload.to_vec(), node }
    }

    /// The token, and the rest in a form that cannot be misread.
    pub fn into_reply(self) -> (T, Reply) {
        let Self { token, outcome, position, balance, payload, node } = self;
        let reply = match outcome.class() {
            Class::Decided => {
                let node = node.expect("only a node decides");
                Reply::Decided(Decision { outcome, position, balance, payload, node })
            }
            Class::Refused => Reply::Refused(outcome),
            Class::Unknown => Reply::Unknown,
        };
        (token, reply)
    }
}

/// The three ways in which a request can end. Each asks something else of the caller.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "an unknown request has to be retried or reversed"]
pub enum Reply {
    /// The ledger approved or declined it, for good.
    Decided(Decision),
    /// This call had no effect. It says nothing about earlier calls with the same ID.
    Refused(Outcome),
    /// It may have been applied, or may still be. Retry with the same ID, or reverse.
    Unknown,
}

impl Reply {
    /// How it ended, whatever the class.
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Decided(decision) => decision.outcome,
            Self::Refused(outcome) => *outcome,
            Self::Unknown => Outcome::UNKNOWN,
        }
    }

    /// The decision, or else the refusal. A read has no effect, so one without an answer is not in doubt.
    pub fn of_a_read(self) -> Result<Decision, Outcome> {
        match self {
            Self::Decided(decision) => Ok(decision),
            Self::Refused(refusal) => Err(refusal),
            Self::Unknown => Err(Outcome::UNAVAILABLE),
        }
    }
}

/// What the ledger decided. A retry gets the same outcome, position, balance and amount.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// `ok`, or why it was declined.
    pub outcome: Outcome,
    /// Its place in the one total order.
    pub position: Position,
    /// The available balance just after it.
    pub balance: i64,
    /// The profile, if that was read. Otherwise see [`Self::amount`] and [`Self::statement`].
    pub payload: Vec<u8>,
    /// The node that answered.
    pub node: NodeId,
}

impl Decision {
    /// Whether it was carried out, rather than declined.
    pub fn is_ok(&self) -> bool {
        self.outcome == Outcome::OK
    }

    /// How much was approved, held, captured or given back. Every `ok` to a partial approval, to a request about
    /// a hold, or to the reversal of either, says so.
    pub fn amount(&self) -> Option<u64> {
        let alone = self.payload.as_slice().try_into().ok().map(u64::from_le_bytes);
        alone.or(self.posting().map(|posting| posting.amount))
    }

    /// What `post`, `post_part` or `force_hold` did.
    pub fn posting(&self) -> Option<Posting> {
        Posting::decode(&self.payload)
    }

    /// What an event that is `ok` approved and moved.
    pub fn applied(&self) -> Option<Applied> {
        Applied::decode(&self.payload)
    }

    /// What `read_card` found.
    pub fn card(&self) -> Option<LinkedCard> {
        LinkedCard::decode(&self.payload)
    }

    /// What `read_summary` or `read_statement` found.
    pub fn statement(&self) -> Option<Statement> {
        Statement::decode(&self.payload).ok()
    }
}
