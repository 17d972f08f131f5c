//! The requests for partial approvals, holds and an issuer's controls, and how each lies in a [`Request`].

use crate::{AccountId, Kind, Request, RequestId};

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
    /// Gives back all that is left of the hold.
    CloseHold(RequestId),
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
        Some(match (kind, payload) {
            (Kind::AUTHORIZE_UP_TO, []) => Self::AuthorizeUpTo(money?),
            (Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO, _) => Self::PlaceHold {
                amount: money?,
                lifetime_millis: number.filter(|&millis| millis > 0)?,
                up_to: kind == Kind::PLACE_HOLD_UP_TO,
            },
            (Kind::INCREASE_HOLD, _) => Self::IncreaseHold(hold?, money?),
            (Kind::CAPTURE, _) => Self::Capture(hold?, money?),
            (Kind::RELEASE, _) => Self::Release(hold?, money?),
            (Kind::CLOSE_HOLD, _) if amount == 0 => Self::CloseHold(hold?),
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
}
