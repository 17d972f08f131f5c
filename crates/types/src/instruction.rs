//! The requests for partial approvals, holds, clearing, transfers and an issuer's controls, and how each lies in a [`Request`].

use crate::{AccountId, Currency, Kind, Request, RequestId};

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
    /// Moves money to another account of the same currency, on any shard.
    Transfer {
        /// The payee.
        to: AccountId,
        /// How much.
        amount: u64,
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
    /// The request that carries it, whose payload is kept in `buffer`.
    pub fn request(self, account: AccountId, id: RequestId, buffer: &mut [u8; 16]) -> Request<'_> {
        // A payload is an integer, and how many of its bytes are sent.
        let nothing = (0, 0);
        let number = |it: u32| (it.into(), size_of::<u32>());
        let name = |hold: RequestId| (hold.0, size_of::<u128>());
        let (kind, amount, (payload, length)) = match self {
            Self::AuthorizeUpTo(amount) => (Kind::AUTHORIZE_UP_TO, amount, nothing),
            Self::PlaceHold { amount, lifetime_millis, up_to } => (
                if up_to { Kind::PLACE_HOLD_UP_TO } else { Kind::PLACE_HOLD },
                amount,
                number(lifetime_millis),
            ),
            Self::IncreaseHold(hold, amount) => (Kind::INCREASE_HOLD, amount, name(hold)),
            Self::Capture(hold, amount) => (Kind::CAPTURE, amount, name(hold)),
            Self::Release(hold, amount) => (Kind::RELEASE, amount, name(hold)),
            Self::CloseHold(hold) => (Kind::CLOSE_HOLD, 0, name(hold)),
            Self::ReduceHold(hold, total) => (Kind::REDUCE_HOLD, total, name(hold)),
            Self::ReversePart(leaving) => (Kind::REVERSE_PART, leaving, nothing),
            Self::Verify => (Kind::VERIFY, 0, nothing),
            Self::Post { amount, hold, is_final } => {
                (if is_final { Kind::POST } else { Kind::POST_PART }, amount, hold.map_or(nothing, name))
            }
            Self::ForceHold { amount, lifetime_millis } => {
                (Kind::FORCE_HOLD, amount, number(lifetime_millis))
            }
            Self::AuthorizeRefund { amount, lifetime_millis } => {
                (Kind::AUTHORIZE_REFUND, amount, number(lifetime_millis))
            }
            Self::PostRefund { amount, pending } => {
                (Kind::POST_REFUND, amount, pending.map_or(nothing, name))
            }
            Self::SetCurrency(currency) => (Kind::SET_CURRENCY, currency.code().into(), nothing),
            Self::Transfer { to, amount } => (Kind::TRANSFER, amount, (to.0.into(), size_of::<u64>())),
            Self::CloseAccount => (Kind::CLOSE_ACCOUNT, 0, nothing),
            Self::Freeze => (Kind::FREEZE, 0, nothing),
            Self::Unfreeze => (Kind::UNFREEZE, 0, nothing),
            Self::SetPaymentCap(cap) => (Kind::SET_PAYMENT_CAP, cap.unwrap_or(NO_CAP), nothing),
            Self::SetDailyCap { cap, day_starts } => {
                (Kind::SET_DAILY_CAP, cap.unwrap_or(NO_CAP), number(day_starts))
            }
            Self::SetLimit(limit) => (Kind::SET_LIMIT, limit.cast_unsigned(), nothing),
        };
        *buffer = payload.to_le_bytes();
        Request { kind, id, account, amount, payload: &buffer[..length] }
    }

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
            (Kind::TRANSFER, _) => {
                let to = AccountId(u64::from_le_bytes(payload.try_into().ok()?));
                (to != request.account).then_some(Self::Transfer { to, amount: money? })?
            }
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
    pub fn hold(self) -> Option<RequestId> {
        match self {
            Self::IncreaseHold(hold, _)
            | Self::Capture(hold, _)
            | Self::Release(hold, _)
            | Self::ReduceHold(hold, _)
            | Self::CloseHold(hold) => Some(hold),
            Self::Post { hold, .. } | Self::PostRefund { pending: hold, .. } => hold,
            _ => None,
        }
    }
}
