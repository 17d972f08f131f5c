//! What a payment may say about itself, for the feed and the archive.

use serde::{Deserialize, Deserializer};
use types::Annotations;
use utoipa::ToSchema;

use super::input::JsonObject;
use super::value::{Category, CurrencyCode};

/// Describes a payment. It changes no decision, and a retry need not repeat it.
#[derive(Debug, Default, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Reference {
    /// The number by which the acquirer names the purchase.
    #[serde(default)]
    #[schema(max_length = 12, pattern = "^[ -~]*$")]
    retrieval_number: String,
    /// The merchant's ID.
    #[serde(default)]
    #[schema(max_length = 15, pattern = "^[ -~]*$")]
    merchant: String,
    /// The merchant's name as the cardholder should see it, in any script. What goes beyond 120 bytes is cut off, and a broken character becomes U+FFFD.
    merchant_name: Option<String>,
    category: Option<Category>,
}

impl Reference {
    /// Those of a request that has this reference, and an amount in `currency`.
    pub fn annotations(&self, currency: Option<CurrencyCode>) -> Annotations<'_> {
        Annotations {
            currency: currency.map(Into::into),
            retrieval_number: &self.retrieval_number,
            merchant: &self.merchant,
            merchant_name: self.merchant_name.as_deref().unwrap_or_default(),
            category: self.category.map(|category| category.0),
            ..Annotations::default()
        }
    }
}

/// Has the derived way of reading a reference, which checks neither its shape nor its texts.
#[derive(Deserialize)]
#[serde(transparent)]
struct Unchecked(#[serde(deserialize_with = "Reference::deserialize")] Reference);

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let JsonObject(Unchecked(mut reference)) = JsonObject::deserialize(deserializer)?;
        reference.merchant_name = reference.merchant_name.as_deref().map(Annotations::fitted_name);
        if reference.annotations(None).is_valid() {
            return Ok(reference);
        }
        Err(serde::de::Error::custom(client::REFERENCE_RULE))
    }
}

#[cfg(test)]
mod tests {
    use super::super::input::decode;
    use super::super::operation::Batch;
    use super::*;

    #[test]
    fn a_broken_character_in_a_name_refuses_neither_its_payment_nor_a_batch() {
        let names: [(&[u8], &str); 6] = [
            (br#""Cafe \ud83d""#, "Cafe \u{fffd}"),
            (br#""\ude00\ud83d\ud83d\ude00""#, "\u{fffd}\u{fffd}\u{1f600}"),
            (br#""\\ud83d \ud83d\"""#, "\\ud83d \u{fffd}\""),
            (b"\"Caf\xc3\"", "Caf\u{fffd}"),
            (br#""Caf\u00e9""#, "Caf\u{e9}"),
            (b"null", ""),
        ];
        for (written, name) in names {
            let reference = [br#"{"merchant_name": "#, written, b"}"].concat();
            let read = decode::<Reference>(&reference).expect(name);
            assert_eq!(read.annotations(None).merchant_name, name);
            let head = br#"{"requests": [{"kind": "authorize", "account": "1", "amount": 1,
                "id": "01a2e47f3c5b7c1e9f0a6b1d2c3e4f50", "reference": "#;
            assert!(Batch::decode(&[&head[..], &reference, b"}]}"].concat()).is_ok(), "{name}");
        }
        assert!(decode::<Reference>(br#"{"merchant": "\ud83d"}"#).is_err());
    }
}
