//! The requests for partial approvals, holds, clearing and an issuer's controls, and how each lies in a [`Request`].

use crate::types::{Currency, Kind, Request, RequestId};

/// How a cap that is not set is written.
pub const NO_CAP: u64 = u64::MAX;
/// A day of ledger time. There are no leap seconds in it.
pub const SECONDS_IN_A_DAY: u32 = 86_400;

/// A change to an account, beyond a plain payment. A hold is named by the ID of the request that placed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Instruction {
    /// Debits as much of this amount as the funds and the caps allow.
    AuthorizeUpTo(u64),
    /// Sets money aside.
    PlaceHold {
        /// How much.
        amount: u64,
        /// It expires this long after the time in its ID.
        lifetime_millis: u32,
        /// Whether less than `amount` will do.
        up_to: bool,
    },
    /// Sets this much more aside. The hold expires when it would have.
    IncreaseHold(RequestId, u64),
    /// Turns this much of the hold into a debit.
    Capture(RequestId, u64),
    /// Gives this much of the hold back.
    Release(RequestId, u64),
    /// Gives back all that is left of the hold, or cancels the pending refund.
    CloseHold(RequestId),
    /// Gives back as much as brings the hold, with its captures, down to this total.
    ReduceHold(RequestId, u64),
    /// Gives back all but this much of the debit that has the request's own ID.
    ReversePart(u64),
    /// Tells whether a payment would be declined whatever its amount.
    Verify,
    /// Debits money that has already moved. What the hold and the funds do not cover becomes arrears.
    Post {
        /// How much.
        amount: u64,
        /// The hold that was placed for it. It need not be open any more.
        hold: Option<RequestId>,
        /// Whether the rest of the hold is given back.
        is_final: bool,
    },
    /// Sets money aside for a payment that somebody else has approved. What the funds do not cover becomes arrears.
    ForceHold {
        /// How much.
        amount: u64,
        /// It expires this long after the time in its ID.
        lifetime_millis: u32,
    },
    /// Notes a refund that cannot be spent until it is posted.
    AuthorizeRefund {
        /// How much.
        amount: u64,
        /// It expires this long after the time in its ID.
        lifetime_millis: u32,
    },
    /// Credits a refund that has cleared.
    PostRefund {
        /// How much.
        amount: u64,
        /// The pending refund that this ends. It need not be there any more.
        pending: Option<RequestId>,
    },
    /// Has authorizations, holds and increases declined.
    Freeze,
    /// Ends that.
    Unfreeze,
    /// Sets the most that one authorization or hold may come to, or removes it.
    SetPaymentCap(Option<u64>),
    /// Sets the most that may be approved in a day, or removes it.
    SetDailyCap {
        /// How much.
        cap: Option<u64>,
        /// The account's day starts this many seconds after midnight UTC.
        day_starts: u32,
    },
    /// Changes the limit, unless the available balance is below the new one.
    SetLimit(i64),
    /// Gives the account a currency, unless it has another.
    SetCurrency(Currency),
    /// Has authorizations, holds, increases and pending refunds declined for good.
    CloseAccount,
}

impl Instruction {
    /// The instruction that `request` carries. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<Self> {
        let &Request { kind, amount, payload, .. } = request;
        let money = (amount.cast_signed() > 0).then_some(amount);
        let cap = (amount != NO_CAP).then_some(amount);
        let number = payload.try_into().ok().map(u32::from_le_bytes);
        let hold = payload.try_into().ok().map(u128::from_le_bytes).map(RequestId);
        let hold_if_any = if payload.is_empty() { Some(None) } else { hold.map(Some) };
        let lifetime_millis = number.filter(|&millis| millis > 0);
        Some(match (kind, payload) {
            (Kind::AUTHORIZE_UP_TO, []) => Self::AuthorizeUpTo(money?),
            (Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO, _) => Self::PlaceHold {
                amount: money?,
                lifetime_millis: lifetime_millis?,
                up_to: kind == Kind::PLACE_HOLD_UP_TO,
            },
            (Kind::INCREASE_HOLD, _) => Self::IncreaseHold(hold?, money?),
            (Kind::CAPTURE, _) => Self::Capture(hold?, money?),
            (Kind::RELEASE, _) => Self::Release(hold?, money?),
            (Kind::CLOSE_HOLD, _) if amount == 0 => Self::CloseHold(hold?),
            (Kind::REDUCE_HOLD, _) if amount.cast_signed() >= 0 => Self::ReduceHold(hold?, amount),
            (Kind::REVERSE_PART, []) => Self::ReversePart(money?),
            (Kind::VERIFY, []) if amount == 0 => Self::Verify,
            (Kind::POST | Kind::POST_PART, _) => {
                Self::Post { amount: money?, hold: hold_if_any?, is_final: kind == Kind::POST }
            }
            (Kind::FORCE_HOLD, _) => Self::ForceHold { amount: money?, lifetime_millis: lifetime_millis? },
            (Kind::AUTHORIZE_REFUND, _) => {
                Self::AuthorizeRefund { amount: money?, lifetime_millis: lifetime_millis? }
            }
            (Kind::POST_REFUND, _) => Self::PostRefund { amount: money?, pending: hold_if_any? },
            (Kind::SET_CURRENCY, []) => Self::SetCurrency(Currency::new(amount.try_into().ok()?)?),
            (Kind::CLOSE_ACCOUNT, []) if amount == 0 => Self::CloseAccount,
            (Kind::FREEZE, []) if amount == 0 => Self::Freeze,
            (Kind::UNFREEZE, []) if amount == 0 => Self::Unfreeze,
            (Kind::SET_PAYMENT_CAP, []) => Self::SetPaymentCap(cap),
            (Kind::SET_DAILY_CAP, _) => {
                Self::SetDailyCap { cap, day_starts: number.filter(|&seconds| seconds < SECONDS_IN_A_DAY)? }
            }
            (Kind::SET_LIMIT, []) => Self::SetLimit(amount.cast_signed()),
            _ => return None,
        })
    }

    /// The hold or pending refund that it names.
    pub fn hold(mut self) -> Option<RequestId> {
        self.hold_mut().copied()
    }

    /// The same, to be changed.
    pub fn hold_mut(&mut self) -> Option<&mut RequestId> {
        match self {
            Self::IncreaseHold(hold, _)
            | Self::Capture(hold, _)
            | Self::Release(hold, _)
            | Self::ReduceHold(hold, _)
            | Self::CloseHold(hold) => Some(hold),
            Self::Post { hold, .. } | Self::PostRefund { pending: hold, .. } => hold.as_mut(),
            _ => None,
        }
    }
}
