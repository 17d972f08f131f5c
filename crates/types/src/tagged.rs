//! The encoding of messages and files that two releases must both read.
//!
//! It is CBOR in which every field has its name, so a reader skips the fields that it does not know. That puts three duties on
//! a type that is written this way:
//!
//! - A field that is added later has `#[serde(default)]`, and a field's name never gets another meaning.
//! - A reader fails on a variant that it does not know. So a new one is written only when the version in use has it.
//! - The type is the message's or the file's own, so that a change elsewhere does not change the format.
//!
//! Requests, frames and log entries are on the hot path, and have encodings of their own.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Malformed;

/// No format nests deeper, and the limit keeps forged bytes from exhausting the stack.
const MOST_DEPTH: usize = 32;

/// The bytes of `value`. Equal values of one type give equal bytes.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// The same, after what `out` has already.
pub fn append<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    ciborium::into_writer(value, out).expect("a value can always be written to memory");
}

/// The value that `bytes` hold, with nothing after it.
pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Malformed> {
    let value = ciborium::de::from_reader_with_recursion_limit(&mut bytes, MOST_DEPTH)
        .map_err(|_| Malformed("its fields cannot be read"))?;
    if bytes.is_empty() { Ok(value) } else { Err(Malformed("it goes on after its last field")) }
}

/// For `#[serde(default, deserialize_with)]` on a field that is only shown to people. A value that this release cannot read,
/// such as a new variant, becomes the default.
pub fn or_default<'de, D: Deserializer<'de>, T: DeserializeOwned + Default>(from: D) -> Result<T, D::Error> {
    Ok(ciborium::Value::deserialize(from)?.deserialized().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Older {
        id: u128,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newer {
        #[serde(default)]
        added: Vec<(u8, String)>,
        id: u128,
    }

    #[test]
    fn each_of_two_releases_reads_what_the_other_wrote() {
        let newer = Newer { added: vec![(1, "one".into())], id: u128::MAX };
        assert_eq!(decode(&encode(&newer)), Ok(Older { id: u128::MAX }));
        assert_eq!(decode(&encode(&Older { id: 7 })), Ok(Newer { added: Vec::new(), id: 7 }));
    }

    #[test]
    fn a_variant_of_a_later_release_spoils_only_its_own_field() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Shown {
            #[serde(default, deserialize_with = "or_default")]
            loss: Option<crate::Loss>,
        }
        let read = |variant| decode(&encode(&std::collections::BTreeMap::from([("loss", variant)])));
        assert_eq!(read("Risked"), Ok(Shown { loss: Some(crate::Loss::Risked) }));
        assert_eq!(read("OfTheNextRelease"), Ok(Shown { loss: None }));
    }

    #[test]
    fn bytes_that_end_early_or_late_or_nest_without_end_are_refused() {
        let bytes = encode(&Older { id: 7 });
        assert!(decode::<Older>(&bytes[..bytes.len() - 1]).is_err());
        assert!(decode::<Older>(&[&bytes[..], &[0]].concat()).is_err());
        const LIST_OF_ONE: u8 = 0x81;
        assert!(decode::<serde::de::IgnoredAny>(&[LIST_OF_ONE; 100_000]).is_err());
    }
}
