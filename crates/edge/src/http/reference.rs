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
    /// The merchant's name as the cardholder should see it, in any script. What goes beyond 120 bytes is cut off.
    #[serde(default)]
    merchant_name: String,
    category: Option<Category>,
}

impl Reference {
    /// Those of a request that has this reference, and an amount in `currency`.
    pub fn annotations(&self, currency: Option<CurrencyCode>) -> Annotations<'_> {
        Annotations {
            currency: currency.map(Into::into),
            retrieval_number: &self.retrieval_number,
            merchant: &self.merchant,
            merchant_name: &self.merchant_name,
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
        reference.merchant_name = Annotations::fitted_name(&reference.merchant_name);
        if reference.annotations(None).is_valid() {
            return Ok(reference);
        }
        Err(serde::de::Error::custom(client::REFERENCE_RULE))
    }
}
