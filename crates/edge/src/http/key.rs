//! Request IDs as text. A UUIDv7 and a ULID both begin with 48 bits of Unix milliseconds, so each is one as it is.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;
use types::RequestId;
use ulid::Ulid;
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{Object, Schema, Type};
use utoipa::{PartialSchema, ToSchema};
use uuid::{Uuid, Variant};

const ADVICE: &str = "a key is a UUIDv7, a ULID or 32 hexadecimal digits, and begins with the present time";

const PATTERN: &str = "^([0-9a-fA-F]{8}-[0-9a-fA-F]{4}-7[0-9a-fA-F]{3}-[89abAB][0-9a-fA-F]{3}-[0-9a-fA-F]{12}\
                       |[0-7][0-9A-HJKMNP-TV-Za-hjkmnp-tv-z]{25}|[0-9a-fA-F]{32})$";

/// An idempotency key. It is shown as a UUIDv7 if it is one, and otherwise as a ULID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Key(pub RequestId);

impl Key {
    pub(super) fn ulid(self) -> Ulid {
        Ulid(self.0.0)
    }

    fn uuid_v7(self) -> Option<Uuid> {
        Some(Uuid::from_u128(self.0.0))
            .filter(|uuid| uuid.get_version_num() == 7 && uuid.get_variant() == Variant::RFC4122)
    }
}

impl FromStr for Key {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let hexadecimal = || Uuid::try_parse(text).ok().map(|uuid| Self(RequestId(uuid.as_u128())));
        let key = match text.len() {
            // Its 26 characters have space for 130 bits, and the library would drop the first two.
            ulid::ULID_LEN if text < "8" => Ulid::from_string(text).ok().map(|ulid| Self(RequestId(ulid.0))),
            uuid::fmt::Simple::LENGTH => hexadecimal(),
            uuid::fmt::Hyphenated::LENGTH => hexadecimal().filter(|key| key.uuid_v7().is_some()),
            _ => None,
        };
        key.ok_or(ADVICE)
    }
}

impl TryFrom<String> for Key {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.uuid_v7() {
            Some(uuid) => uuid.fmt(f),
            None => self.ulid().fmt(f),
        }
    }
}

impl PartialSchema for Key {
    fn schema() -> RefOr<Schema> {
        let description = "A UUIDv7, a ULID or 32 hexadecimal digits. Its first 48 bits are the Unix \
                           millisecond at which it was made.";
        Object::builder()
            .schema_type(Type::String)
            .pattern(Some(PATTERN))
            .description(Some(description))
            .into()
    }
}

impl ToSchema for Key {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_gives_the_same_id() {
        let id = RequestId(0x017f22e2_79b0_7cc3_98c4_dc0c0c07398f);
        assert_eq!(id.millis(), 1_645_557_742_000);
        for text in [
            "017F22E2-79B0-7CC3-98C4-DC0C0C07398F",
            "017f22e279b07cc398c4dc0c0c07398f",
            "01FWHE4YDGFK1SHH6W1G60EECF",
            "01fwhe4ydgfk1shh6w1g60eecf",
        ] {
            assert_eq!(text.parse(), Ok(Key(id)), "{text}");
        }
    }

    #[test]
    fn a_key_with_no_time_or_too_many_bits_is_refused() {
        for text in ["017f22e2-79b0-4cc3-98c4-dc0c0c07398f", "81FWHE4YDGFK1SHH6W1G60EECF", "order-17", ""] {
            assert_eq!(text.parse::<Key>(), Err(ADVICE), "{text}");
        }
    }
}
