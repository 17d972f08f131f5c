//! What one message is to do on an account.

use types::{AccountId, Advice, Instruction, Kind, RequestId};

use crate::order::Order;

/// What to do on an account. An `id` is the message's own, unless it is a reversal's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's documentation names its fields")]
pub enum Action {
    /// Reads the balances.
    Inquiry,
    /// Debits `amount`, or `up_to` that.
    Debit { id: RequestId, amount: u64, up_to: bool },
    /// Credits `amount`.
    Credit { id: RequestId, amount: u64 },
    /// Sends an instruction with this ID.
    Instruct(RequestId, Instruction),
    /// An 0220: makes `amount` what the purchase costs, whatever became of the 0200 with the same `id`.
    Post { id: RequestId, amount: u64, hold: Option<RequestId>, is_final: bool },
    /// Credits `amount`, and ends the `pending` refund.
    PostRefund { id: RequestId, amount: u64, pending: RequestId },
    /// An 0120 that approves `amount`: for the request with its `id`, for the `quoted` one, or as an increment of that.
    StandIn { id: RequestId, amount: u64, quoted: Option<RequestId>, advice: Advice },
    /// An 0120 that declines one of those three.
    DeclineHold { id: RequestId, amount: u64, quoted: RequestId },
    /// An 0120 for a refund, whose `quoted` request is that refund's or else the purchase's.
    AdviseRefund { id: RequestId, amount: u64, quoted: RequestId, is_declined: bool },
    /// Gives back the request with this `id`, or a `part` of it.
    Reverse { id: RequestId, part: Option<Part> },
    /// Takes back the credit with this `id`, and ends the `pending` refund as that would have.
    ReverseRefund { id: RequestId, pending: Option<RequestId> },
    /// Brings a `hold` down to a `total`.
    ReduceHold { id: RequestId, hold: RequestId, total: u64 },
    /// Gives back all that is left of a `hold` whose ID the ledger may have forgotten.
    CloseHold { id: RequestId, hold: RequestId },
}

/// What a partial reversal says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// What is to stand.
    pub leaving: u64,
    /// What stood before, as far as the reversal knows.
    pub replaced: u64,
}

impl Action {
    /// Whether its currency matters.
    pub(super) fn names_an_amount(self) -> bool {
        !matches!(
            self,
            Self::Reverse { part: None, .. }
                | Self::ReverseRefund { .. }
                | Self::CloseHold { .. }
                | Self::DeclineHold { .. }
                | Self::AdviseRefund { is_declined: true, .. }
        )
    }

    /// Whether less than was asked for may be approved.
    pub(super) fn may_approve_less(self) -> bool {
        matches!(
            self,
            Self::Debit { up_to: true, .. } | Self::Instruct(_, Instruction::PlaceHold { up_to: true, .. })
        )
    }

    /// Whether a blocked card has it declined.
    pub(super) fn is_new_payment(self) -> bool {
        matches!(
            self,
            Self::Debit { .. }
                | Self::Instruct(
                    _,
                    Instruction::PlaceHold { .. } | Instruction::IncreaseHold(..) | Instruction::Verify
                )
        )
    }

    /// Whether a clearing row may have moved its money, and may know it by its own name.
    pub(super) fn is_posting(self) -> bool {
        matches!(self, Self::Debit { .. } | Self::Credit { .. } | Self::Post { .. })
    }

    /// The same, or a capture or a refund that quotes an 0100.
    pub(super) fn may_have_a_row(self) -> bool {
        self.is_posting()
            || matches!(self, Self::PostRefund { .. } | Self::Instruct(_, Instruction::Capture(..)))
    }

    /// Whether a repeat may be carried out although its original may have been.
    pub(super) fn is_harmless_twice(self) -> bool {
        matches!(self, Self::CloseHold { .. } | Self::Instruct(_, Instruction::Verify))
    }

    /// The ID that a repeat with a new time would change.
    pub(super) fn id_mut(&mut self) -> Option<&mut RequestId> {
        match self {
            Self::Inquiry => None,
            Self::Debit { id, .. }
            | Self::Credit { id, .. }
            | Self::Instruct(id, _)
            | Self::Post { id, .. }
            | Self::PostRefund { id, .. }
            | Self::StandIn { id, .. }
            | Self::DeclineHold { id, .. }
            | Self::AdviseRefund { id, .. }
            | Self::Reverse { id, .. }
            | Self::ReverseRefund { id, .. }
            | Self::ReduceHold { id, .. }
            | Self::CloseHold { id, .. } => Some(id),
        }
    }

    /// The request that it makes first, if that has its ID and tells it from another payment.
    pub(super) fn own_order(self, account: AccountId) -> Option<Order> {
        let (id, instruction) = match self {
            Self::Post { id, amount, hold, is_final } => (id, Instruction::Post { amount, hold, is_final }),
            Self::PostRefund { id, amount, pending } => {
                (id, Instruction::PostRefund { amount, pending: Some(pending) })
            }
            Self::ReduceHold { id, hold, total } => (id, Instruction::ReduceHold(hold, total)),
            Self::CloseHold { id, hold } => (id, Instruction::CloseHold(hold)),
            _ => return self.only_order(account),
        };
        Some(Order::instruct(account, id, instruction))
    }

    /// Its request, if it never has more than one.
    pub(super) fn only_order(self, account: AccountId) -> Option<Order> {
        match self {
            Self::Inquiry => Some(Order::read(Kind::READ_FULL_SUMMARY, account)),
            Self::Debit { id, amount, up_to } => Some(Order::authorize(account, id, amount, up_to)),
            Self::Credit { id, amount } => Some(Order::new(Kind::CREDIT, account, id, amount)),
            Self::Instruct(id, instruction) => Some(Order::instruct(account, id, instruction)),
            _ => None,
        }
    }
}
