//! The numbers and bytes that a caller can send, each with a schema that admits exactly what is accepted.
//!
//! JavaScript rounds integers beyond 2^53. So answers give 64-bit values as strings, and a caller may use a JSON
//! number only where it cannot have been rounded.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use types::{Currency, Request, SECONDS_IN_A_DAY};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{Object, ObjectBuilder, OneOf, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

const LARGEST_EXACT: i128 = (1 << 53) - 1;
pub(super) const FRACTION: &str = "it must be a whole number; money is in minor units, such as 450 for 4.50";
const NOT_PLAIN: &str = "it must be a whole number, with no point, space, plus sign or leading zero";

macro_rules! integers {
    ($(#[doc = $doc:literal] $name:ident($type:ty) = $least:expr, $most:expr;)*) => {$(
        #[doc = $doc]
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub struct $name(pub $type);

        impl $name {
            pub const BOUNDS: Bounds = Bounds($least as i128..=$most as i128);
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_any(Self::BOUNDS).map(|value| Self(value as $type))
            }
        }

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                Self::BOUNDS.schema($doc.trim())
            }
        }

        impl ToSchema for $name {}
    )*};
}

integers! {
    /// An account's number.
    Account(u64) = 0, u64::MAX;
    /// Minor units, at least 1.
    Amount(u64) = 1, i64::MAX;
    /// Minor units, which may be negative.
    Balance(i64) = i64::MIN, i64::MAX;
    /// Minor units, at least 0.
    Cap(u64) = 0, i64::MAX;
    /// A card's number. It is never stored, logged or returned.
    CardNumber(u64) = 0, u64::MAX;
    /// A currency's number in ISO 4217, such as 978 for the euro.
    CurrencyCode(u16) = 1, 999;
    /// A merchant category code.
    Category(u16) = 0, 9_999;
    /// Seconds, up to 49 days.
    Lifetime(u32) = 1, 49 * SECONDS_IN_A_DAY;
    /// Seconds after midnight UTC.
    TimeOfDay(u32) = 0, SECONDS_IN_A_DAY - 1;
}

impl FromStr for Account {
    type Err = de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(de::value::StrDeserializer::new(text))
    }
}

impl From<CurrencyCode> for Currency {
    fn from(code: CurrencyCode) -> Self {
        Self::new(code.0).expect("both have the same bounds")
    }
}

/// The integers that a field takes. The least is at most 1.
pub struct Bounds(pub RangeInclusive<i128>);

impl Bounds {
    /// The schema of those integers as strings.
    pub fn text_schema(&self) -> ObjectBuilder {
        Object::builder().schema_type(Type::String).pattern(Some(format!("^{}$", self.pattern())))
    }

    /// A regular expression for them.
    pub fn pattern(&self) -> String {
        let (least, most) = (*self.0.start(), *self.0.end());
        let zero = if least <= 0 { "0|" } else { "" };
        let negative = if least < 0 { format!("|-({})", counting_pattern(-least)) } else { String::new() };
        format!("({zero}{}{negative})", counting_pattern(most))
    }

    fn schema(&self, description: &str) -> RefOr<Schema> {
        let (least, most) = self.exact().into_inner();
        let number = Object::builder()
            .schema_type(Type::Integer)
            .minimum(Some(least as i64))
            .maximum(Some(most as i64));
        OneOf::builder().item(self.text_schema()).item(number).description(Some(description)).into()
    }

    fn exact(&self) -> RangeInclusive<i128> {
        (*self.0.start()).max(-LARGEST_EXACT)..=(*self.0.end()).min(LARGEST_EXACT)
    }

    /// No error quotes the value, which may be a card's number, because callers log their errors.
    fn take<E: de::Error>(&self, value: i128) -> Result<i128, E> {
        match value {
            _ if value < *self.0.start() => Err(E::custom(format!("it must be at least {}", self.0.start()))),
            _ if value > *self.0.end() => Err(E::custom(format!("it must be at most {}", self.0.end()))),
            _ => Ok(value),
        }
    }

    fn take_number<E: de::Error>(self, value: i128) -> Result<i128, E> {
        if self.exact().contains(&self.take(value)?) {
            return Ok(value);
        }
        Err(E::custom("a JSON number of 2^53 or more may have been rounded; send it as a string"))
    }
}

impl Visitor<'_> for Bounds {
    type Value = i128;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an integer from {} to {}, as a string or a number", self.0.start(), self.0.end())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<i128, E> {
        let value = text.parse().ok().filter(|value: &i128| value.to_string() == text);
        self.take(value.ok_or_else(|| E::custom(NOT_PLAIN))?)
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<i128, E> {
        self.take_number(value.into())
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<i128, E> {
        self.take_number(value.into())
    }

    /// To JSON and its schemas, `12.0` is an integer. [`has_fraction`] finds what a double has lost.
    fn visit_f64<E: de::Error>(self, value: f64) -> Result<i128, E> {
        if value.fract() == 0.0 { self.take_number(value as i128) } else { Err(E::custom(FRACTION)) }
    }
}

/// Whether any number in this valid JSON is not whole, as it is written. No field takes one, and the parser shows only the nearest
/// double, which for 449.99999999999999999 is 450.
pub(super) fn has_fraction(mut json: &[u8]) -> bool {
    let mut is_in_string = false;
    while let Some(&byte) = json.first() {
        let mut length = 1;
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => length = 2,
            b'0'..=b'9' if !is_in_string => {
                length = json.iter().take_while(|it| it.is_ascii_digit() || b".eE+-".contains(it)).count();
                if !is_whole(&String::from_utf8_lossy(&json[..length])) {
                    return true;
                }
            }
            _ => {}
        }
        json = json.get(length..).unwrap_or_default();
    }
    false
}

fn is_whole(number: &str) -> bool {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let point = exponent.parse().map_or(0, |exponent| whole.len().saturating_add_signed(exponent));
    whole.bytes().chain(fraction.bytes()).skip(point).all(|digit| digit == b'0')
}

/// Matches the numbers from 1 to `most`, which has several digits: the shorter ones, those that first differ from
/// it by a smaller digit, and itself.
fn counting_pattern(most: i128) -> String {
    let digits = most.to_string();
    let mut choices = vec![format!("[1-9][0-9]{{0,{}}}", digits.len() - 2)];
    for (index, digit) in digits.bytes().map(|digit| digit - b'0').enumerate() {
        let least = u8::from(index == 0);
        if digit > least {
            let rest = digits.len() - index - 1;
            choices.push(format!("{}[{least}-{}][0-9]{{{rest}}}", &digits[..index], digit - 1));
        }
    }
    choices.push(digits);
    choices.join("|")
}

/// An issuer's bytes. The default, none, is for an account that is opened without them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Profile(pub Vec<u8>);

impl TryFrom<String> for Profile {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let most = Request::MAX_PROFILE_BYTES;
        let bytes = hex::decode(text).ok().filter(|bytes| (1..=most).contains(&bytes.len()));
        bytes.map(Self).ok_or_else(|| format!("a profile is 1 to {most} bytes in hexadecimal"))
    }
}

impl PartialSchema for Profile {
    fn schema() -> RefOr<Schema> {
        Object::builder()
            .schema_type(Type::String)
            .pattern(Some("^([0-9a-fA-F]{2})+$"))
            .max_length(Some(2 * Request::MAX_PROFILE_BYTES))
            .description(Some("The issuer's own bytes, in hexadecimal. All have the size of the first."))
            .into()
    }
}

impl ToSchema for Profile {}

#[cfg(test)]
mod tests {
    use serde_json::from_str;

    use super::*;

    #[test]
    fn a_number_is_taken_only_if_javascript_cannot_have_rounded_it() {
        assert_eq!(from_str::<Amount>("9007199254740991").unwrap(), Amount((1 << 53) - 1));
        assert_eq!(from_str::<Amount>("9007199254740991.0").unwrap(), Amount((1 << 53) - 1));
        assert_eq!(from_str::<Balance>(r#""-9223372036854775808""#).unwrap(), Balance(i64::MIN));
        for text in ["9007199254740992", "0", "12.5", r#""9223372036854775808""#, r#""+1""#, r#""01""#] {
            assert!(from_str::<Amount>(text).is_err(), "{text}");
        }
    }

    #[test]
    fn an_error_names_what_is_wrong_with_the_value_and_not_its_type() {
        for (text, reason) in [
            (r#""0""#, "at least 1"),
            ("0", "at least 1"),
            (r#""9223372036854775808""#, "at most 9223372036854775807"),
            ("9007199254740992", "as a string"),
            (r#""4.50""#, "no point"),
        ] {
            let error = from_str::<Amount>(text).unwrap_err().to_string();
            assert!(error.contains(reason) && !error.contains("invalid"), "{text}: {error}");
        }
    }

    #[test]
    fn the_pattern_ends_at_the_bound() {
        assert_eq!(counting_pattern(305), "[1-9][0-9]{0,1}|[1-2][0-9]{2}|30[0-4][0-9]{0}|305");
    }
}
