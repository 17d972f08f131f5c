//! What a message costs the cardholder, in the cardholder's currency.
//!
//! As the standard defines them, fields 4 and 6 do not include the fees in fields 8 and 28.

use types::Currency;

use super::field::Field;
use super::meaning::Objection;
use super::message::{Flaw, Message, number};

/// An amount that is not zero, with its conversion and its fees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Price {
    /// In the merchant's currency.
    amount: u64,
    /// The same in the cardholder's.
    billed: u64,
    /// In the cardholder's currency. They are negative if they are in the cardholder's favour.
    fees: i128,
}

impl Price {
    pub(super) fn of(message: &Message) -> Result<Self, Objection> {
        let positive =
            |field| Some(message.number(field)?).filter(|&it| it > 0).ok_or(Objection::Amount(field));
        let amount = positive(Field::AMOUNT)?;
        let billed =
            message.get(Field::BILLING_AMOUNT).map_or(Ok(amount), |_| positive(Field::BILLING_AMOUNT))?;
        let is_foreign =
            message.get(Field::BILLING_CURRENCY).is_some_and(|it| Some(it) != message.get(Field::CURRENCY));
        // Either of these would have an amount taken for one in another currency.
        if is_foreign && message.get(Field::BILLING_AMOUNT).is_none() {
            return Err(Flaw::Missing(Field::BILLING_AMOUNT).into());
        }
        if billed != amount && message.get(Field::BILLING_CURRENCY).is_none() {
            return Err(Flaw::Missing(Field::BILLING_CURRENCY).into());
        }
        let without_fees = Self { amount, billed, fees: 0 };
        let billing_fee =
            message.get(Field::BILLING_FEE).map_or(Ok(0), |_| message.number(Field::BILLING_FEE))?;
        let fees = i128::from(billing_fee) + without_fees.convert(transaction_fee(message)?);
        Ok(Self { fees, ..without_fees })
    }

    /// What a purchase takes from the account or a refund gives to it, and the part of that which is fees.
    pub(super) fn with_fees(self, is_refund: bool) -> Result<(i64, i64), Objection> {
        let fees = if is_refund { -self.fees } else { self.fees };
        let total = within_range(i128::from(self.billed) + fees, Field::TRANSACTION_FEE)?;
        Ok((total, total - self.billed.cast_signed()))
    }

    /// The billing amount before and after a partial reversal has replaced it, without the fees.
    pub(super) fn replaced_by(self, replacement: Replacement) -> Result<(i64, i64), Objection> {
        if replacement.amount >= self.amount || replacement.billed.is_some_and(|billed| billed > self.billed)
        {
            return Err(Objection::Amount(Field::REPLACEMENT));
        }
        let billed = replacement.billed.map_or_else(|| self.convert(replacement.amount.into()), i128::from);
        Ok((self.billed.cast_signed(), within_range(billed, Field::REPLACEMENT)?))
    }

    /// The amount and the billing amount to report if only `approved` was taken. Rounding never favours the merchant.
    pub(super) fn approved_part(self, approved: u64) -> Option<(u64, u64)> {
        let amount = u128::from(approved) * u128::from(self.amount) / u128::from(self.billed);
        (approved < self.billed).then_some((amount as u64, approved))
    }

    /// What the merchant's minor unit costs the cardholder, or 0 if that is no more than one of the cardholder's.
    pub(super) fn least_part(self) -> u64 {
        if self.billed > self.amount { self.billed.div_ceil(self.amount) } else { 0 }
    }

    pub(super) fn amount(self) -> u64 {
        self.amount
    }

    /// From the merchant's currency to the cardholder's at the message's own rate, to the nearest minor unit.
    fn convert(self, value: i128) -> i128 {
        let (amount, billed) = (i128::from(self.amount), i128::from(self.billed));
        value.signum() * ((value.abs() * billed + amount / 2) / amount)
    }
}

fn within_range(value: i128, culprit: Field) -> Result<i64, Objection> {
    i64::try_from(value).ok().filter(|&it| it > 0).ok_or(Objection::Amount(culprit))
}

fn transaction_fee(message: &Message) -> Result<i128, Flaw> {
    let fee = message.get(Field::TRANSACTION_FEE).filter(|fee| !is_zero(fee));
    match fee.map(|fee| (fee[0], number(&fee[1..]))) {
        None => Ok(0),
        Some((b'D', Some(fee))) => Ok(fee.into()),
        Some((b'C', Some(fee))) => Ok(-i128::from(fee)),
        Some(_) => Err(Flaw::NotDigits(Field::TRANSACTION_FEE)),
    }
}

/// For a message that moves no money, and so could not take its fee.
pub(super) fn refuse_fees(message: &Message) -> Result<(), Objection> {
    let is_charged = |field: &Field| message.get(*field).is_some_and(|fee| !is_zero(fee));
    let charged = [Field::BILLING_FEE, Field::TRANSACTION_FEE].into_iter().find(is_charged);
    charged.map_or(Ok(()), |field| Err(Objection::Field(field, "needs an amount")))
}

/// Fees have a sign, `C` or `D`, and unused amounts are often left blank.
fn is_zero(amounts: &[u8]) -> bool {
    amounts.iter().all(|byte| b"0CD ".contains(byte))
}

/// The currency in which the cardholder is billed, if the message names one.
pub(super) fn billing_currency(message: &Message) -> Result<Option<Currency>, Objection> {
    let named = [Field::BILLING_CURRENCY, Field::CURRENCY].into_iter().find(|&it| message.get(it).is_some());
    let currency =
        |field| Currency::new(message.number(field)? as u16).ok_or(Objection::Field(field, "no currency"));
    named.map(currency).transpose()
}

/// An amount of a message that has no [`Price`], with the currency that it is in. The cardholder's comes first.
pub(super) fn any_amount(message: &Message) -> (u64, Option<Currency>) {
    let currency = |field| Currency::new(message.number(field).ok()? as u16);
    match (message.number(Field::BILLING_AMOUNT), currency(Field::BILLING_CURRENCY)) {
        (Ok(billed @ 1..), named @ Some(_)) => (billed, named),
        _ => (message.number(Field::AMOUNT).unwrap_or(0), currency(Field::CURRENCY)),
    }
}

/// Field 95: what a partial reversal leaves standing.
#[derive(Clone, Copy, Debug)]
pub(super) struct Replacement {
    amount: u64,
    billed: Option<u64>,
}

impl Replacement {
    /// There is none in a full reversal.
    ///
    /// The field begins with the amount and the settlement amount. The standard has two fees after those, and some card
    /// networks have the billing amount and six zeros instead. A fee begins with its sign, which tells the two apart.
    pub(super) fn of(message: &Message) -> Result<Option<Self>, Objection> {
        let Some(value) = message.get(Field::REPLACEMENT) else { return Ok(None) };
        let amount = number(&value[..12]).ok_or(Flaw::NotDigits(Field::REPLACEMENT))?;
        let billed =
            number(&value[24..36]).filter(|&billed| billed > 0 && amount > 0 && is_zero(&value[36..]));
        if billed.is_none() && !is_zero(&value[24..]) {
            return Err(Objection::Field(Field::REPLACEMENT, "fee is not 0"));
        }
        Ok((amount > 0).then_some(Self { amount, billed }))
    }
}
