//! Everything that a caller can ask for, as a batch spells it.

use serde::{Deserialize, Deserializer};
use types::{AccountId, Annotations, CardId, Instruction, Kind};
use utoipa::ToSchema;

use super::events::{Class, StepName};
use super::input::{self, JsonObject};
use super::reference::Reference;
use super::value::{Account, Amount, Balance, Cap, CurrencyCode, Lifetime, Profile, TimeOfDay};
use super::{Id, Key, Problem};
use crate::order::{HOLD_SECONDS, Order};

const MAX_BATCH: usize = 1_000;

/// One request of a batch. Each kind means what the path with that `operationId` does, and `id` is its key.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[rustfmt::skip]
pub enum Operation {
    Open {
        account: Account,
        id: Key,
        #[serde(default = "zero")]
        balance: Balance,
        #[serde(default = "zero")]
        limit: Balance,
        #[serde(default)]
        profile: Profile,
        currency: Option<CurrencyCode>,
    },
    Authorize {
        account: Account,
        id: Key,
        amount: Amount,
        #[serde(default)]
        partial: bool,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    Credit {
        account: Account,
        id: Key,
        amount: Amount,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    Transfer {
        account: Account,
        id: Key,
        to: Account,
        amount: Amount,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    Reverse { account: Account, id: Id, leaving: Option<Amount> },
    Read { account: Account },
    ListHolds { account: Account },
    Verify {
        account: Account,
        id: Key,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    PlaceHold {
        account: Account,
        id: Key,
        amount: Amount,
        #[serde(default = "a_week")]
        lifetime_seconds: Lifetime,
        #[serde(default)]
        partial: bool,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    ForceHold {
        account: Account,
        id: Key,
        amount: Amount,
        #[serde(default = "a_week")]
        lifetime_seconds: Lifetime,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    IncreaseHold {
        account: Account,
        id: Key,
        hold: Id,
        amount: Amount,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    Capture {
        account: Account,
        id: Key,
        hold: Id,
        amount: Amount,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    Release {
        account: Account,
        id: Key,
        hold: Id,
        amount: Amount,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    ReduceHold { account: Account, id: Key, hold: Id, total: Cap },
    CloseHold { account: Account, id: Key, hold: Id },
    Post {
        account: Account,
        id: Key,
        amount: Amount,
        hold: Option<Id>,
        #[serde(default)]
        keep_hold: bool,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    AuthorizeRefund {
        account: Account,
        id: Key,
        amount: Amount,
        #[serde(default = "a_week")]
        lifetime_seconds: Lifetime,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    PostRefund {
        account: Account,
        id: Key,
        amount: Amount,
        pending: Option<Id>,
        currency: Option<CurrencyCode>,
        #[serde(default)]
        reference: Reference,
    },
    Event {
        account: Account,
        id: Key,
        step: StepName,
        class: Class,
        amount: Balance,
        currency: CurrencyCode,
        #[serde(default = "zero")]
        fee: Balance,
        #[serde(default)]
        refund: bool,
        #[serde(default)]
        partial: bool,
        #[serde(default)]
        keep_hold: bool,
        #[serde(default)]
        digest: String,
        #[serde(default)]
        reference: Reference,
    },
    SetCurrency { account: Account, id: Key, currency: CurrencyCode },
    CloseAccount { account: Account, id: Key },
    Freeze { account: Account, id: Key },
    Unfreeze { account: Account, id: Key },
    SetLimit { account: Account, id: Key, limit: Balance },
    SetPaymentCap {
        account: Account,
        id: Key,
        #[serde(deserialize_with = "Option::deserialize")]
        #[schema(required)]
        cap: Option<Cap>,
    },
    SetDailyCap {
        account: Account,
        id: Key,
        #[serde(deserialize_with = "Option::deserialize")]
        #[schema(required)]
        cap: Option<Cap>,
        #[serde(default = "midnight")]
        day_starts: TimeOfDay,
    },
    ReadProfile { account: Account },
    WriteProfile { account: Account, id: Key, profile: Profile },
}

pub fn zero() -> Balance {
    Balance(0)
}

pub fn a_week() -> Lifetime {
    Lifetime(HOLD_SECONDS)
}

pub fn midnight() -> TimeOfDay {
    TimeOfDay(0)
}

impl Operation {
    fn annotations(&self) -> Annotations<'_> {
        use Operation::*;

        match self {
            Open { currency, .. } => {
                Annotations { currency: currency.map(Into::into), ..Annotations::default() }
            }
            Authorize { currency, reference, .. }
            | Credit { currency, reference, .. }
            | Transfer { currency, reference, .. }
            | Verify { currency, reference, .. }
            | PlaceHold { currency, reference, .. }
            | ForceHold { currency, reference, .. }
            | IncreaseHold { currency, reference, .. }
            | Capture { currency, reference, .. }
            | Release { currency, reference, .. }
            | Post { currency, reference, .. }
            | AuthorizeRefund { currency, reference, .. }
            | PostRefund { currency, reference, .. } => reference.annotations(*currency),
            Event { currency, reference, .. } => reference.annotations(Some(*currency)),
            _ => Annotations::default(),
        }
    }

    #[rustfmt::skip]
    fn without_annotations(&self) -> Order {
        use Instruction as I;
        use Operation::*;

        let plain = |kind, Account(account), Key(id), amount| Order::new(kind, AccountId(account), id, amount);
        let read = |kind, Account(account)| Order::read(kind, AccountId(account));
        let instruct = |Account(account), Key(id), it| Order::instruct(AccountId(account), id, it);
        match *self {
            Open { account, id, balance, limit, ref profile, .. } =>
                Order::open(AccountId(account.0), id.0, balance.0, limit.0, &profile.0),
            Authorize { account, id, amount, partial, .. } =>
                Order::authorize(AccountId(account.0), id.0, amount.0, partial),
            Credit { account, id, amount, .. } => plain(Kind::CREDIT, account, id, amount.0),
            Transfer { account, id, to, amount: Amount(amount), .. } =>
                instruct(account, id, I::Transfer { to: AccountId(to.0), amount }),
            Reverse { account, id, leaving } =>
                Order::reverse(AccountId(account.0), id.0, leaving.map_or(0, |leaving| leaving.0)),
            Read { account } => read(Kind::READ_FULL_SUMMARY, account),
            ListHolds { account } => read(Kind::READ_FULL_STATEMENT, account),
            Verify { account, id, .. } => instruct(account, id, I::Verify),
            PlaceHold { account, id, amount: Amount(amount), lifetime_seconds, partial: up_to, .. } =>
                instruct(account, id, I::PlaceHold { amount, lifetime_millis: lifetime_seconds.0 * 1_000, up_to }),
            ForceHold { account, id, amount: Amount(amount), lifetime_seconds, .. } =>
                instruct(account, id, I::ForceHold { amount, lifetime_millis: lifetime_seconds.0 * 1_000 }),
            IncreaseHold { account, id, hold, amount, .. } => instruct(account, id, I::IncreaseHold(hold.0, amount.0)),
            Capture { account, id, hold, amount, .. } => instruct(account, id, I::Capture(hold.0, amount.0)),
            Release { account, id, hold, amount, .. } => instruct(account, id, I::Release(hold.0, amount.0)),
            ReduceHold { account, id, hold, total } => instruct(account, id, I::ReduceHold(hold.0, total.0)),
            CloseHold { account, id, hold } => instruct(account, id, I::CloseHold(hold.0)),
            Post { account, id, amount: Amount(amount), hold, keep_hold, .. } =>
                instruct(account, id, I::Post { amount, hold: hold.map(|hold| hold.0), is_final: !keep_hold }),
            AuthorizeRefund { account, id, amount: Amount(amount), lifetime_seconds, .. } =>
                instruct(account, id, I::AuthorizeRefund { amount, lifetime_millis: lifetime_seconds.0 * 1_000 }),
            PostRefund { account, id, amount: Amount(amount), pending, .. } =>
                instruct(account, id, I::PostRefund { amount, pending: pending.map(|pending| pending.0) }),
            Event { account, id, step, class, amount, fee, refund, partial, keep_hold, ref digest, .. } => {
                let event = types::Event::new(step.0, class.into(), amount.0).ending_hold_unless(keep_hold);
                let event = types::Event { fee: fee.0, is_refund: refund, up_to: partial, ..event };
                Order::copy_of(event.request_digesting(digest, AccountId(account.0), id.0, &mut Vec::new()))
            }
            SetCurrency { account, id, currency } => instruct(account, id, I::SetCurrency(currency.into())),
            CloseAccount { account, id } => instruct(account, id, I::CloseAccount),
            Freeze { account, id } => instruct(account, id, I::Freeze),
            Unfreeze { account, id } => instruct(account, id, I::Unfreeze),
            SetLimit { account, id, limit } => instruct(account, id, I::SetLimit(limit.0)),
            SetPaymentCap { account, id, cap } => instruct(account, id, I::SetPaymentCap(cap.map(|cap| cap.0))),
            SetDailyCap { account, id, cap, day_starts } =>
                instruct(account, id, I::SetDailyCap { cap: cap.map(|cap| cap.0), day_starts: day_starts.0 }),
            ReadProfile { account } => read(Kind::READ_PROFILE, account),
            WriteProfile { account, id, ref profile } =>
                plain(Kind::WRITE_PROFILE, account, id, 0).carrying(profile.0.clone()),
        }
    }

    /// Its request, made with a card that may be blocked.
    pub(super) fn by_card(&self, card: CardId, is_card_blocked: bool) -> Order {
        let annotations = Annotations { card: Some(card), is_card_blocked, ..self.annotations() };
        self.without_annotations().annotated(&annotations)
    }
}

impl From<Operation> for Order {
    fn from(operation: Operation) -> Self {
        operation.without_annotations().annotated(&operation.annotations())
    }
}

/// Requests that are sent together. They are ordered in any way, and each is decided by itself.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    #[serde(deserialize_with = "bounded")]
    #[schema(max_items = 1000)]
    requests: Vec<Operation>,
}

impl Batch {
    /// Reads the body of a batch call.
    pub fn decode(body: &[u8]) -> Result<Self, Problem> {
        input::decode(body)
    }

    /// Its requests, in the order of their answers.
    pub fn into_orders(self) -> impl Iterator<Item = Order> {
        self.requests.into_iter().map(Order::from)
    }
}

fn bounded<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Operation>, D::Error> {
    let requests = Vec::<JsonObject<Operation>>::deserialize(deserializer)?;
    if requests.len() > MAX_BATCH {
        return Err(serde::de::Error::custom(format!("a batch has at most {MAX_BATCH} requests")));
    }
    Ok(requests.into_iter().map(|request| request.0).collect())
}
