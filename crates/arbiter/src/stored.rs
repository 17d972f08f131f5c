//! The configuration as either backend keeps it: one line with a checksum of the rest, and then JSON that a person can
//! read.

use serde::{Deserialize, Serialize};
use types::{Configuration, Digest};

pub(crate) const FORMAT: u32 = 9;

#[derive(Serialize, Deserialize)]
struct Contents<R> {
    format: u32,
    #[serde(rename = "record")]
    configuration: R,
}

/// Why stored bytes give no configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unreadable {
    Damaged,
    /// They are intact, and were written by another release.
    OtherFormat(u32),
}

fn checksum_line(json: &str) -> String {
    format!("clockwork record, xxh3 {}", Digest::default().then(json.as_bytes()))
}

pub(crate) fn encode(configuration: &Configuration) -> String {
    let json = serde_json::to_string_pretty(&Contents { format: FORMAT, configuration });
    let json = json.expect("a configuration can be written as JSON") + "\n";
    format!("{}\n{json}", checksum_line(&json))
}

pub(crate) fn decode(bytes: &[u8]) -> Result<Configuration, Unreadable> {
    let Contents { format, configuration } = intact_contents(bytes).ok_or(Unreadable::Damaged)?;
    serde_json::from_value(configuration)
        .ok()
        .filter(|_| format == FORMAT)
        .ok_or(Unreadable::OtherFormat(format))
}

fn intact_contents(bytes: &[u8]) -> Option<Contents<serde_json::Value>> {
    let (first_line, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    (first_line == checksum_line(json)).then(|| serde_json::from_str(json).ok())?
}

#[cfg(test)]
mod tests {
    use types::{ClusterId, Settings};

    use super::*;

    #[test]
    fn no_flipped_bit_and_no_truncation_goes_unseen() {
        let intact = encode(&Configuration::genesis(
            ClusterId(u64::MAX),
            types::ShardId(0),
            Settings::default(),
            types::HashKey::new([1; 16]),
        ))
        .into_bytes();
        assert!(decode(&intact).is_ok());
        for bit in 0..intact.len() * 8 {
            let mut flipped = intact.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&flipped), Err(Unreadable::Damaged));
            assert_eq!(decode(&intact[..bit / 8]), Err(Unreadable::Damaged));
        }
    }

    #[test]
    fn a_later_format_is_not_mistaken_for_damage() {
        let json = r#"{"format": 99, "record": []}"#;
        let text = format!("{}\n{json}", checksum_line(json));
        assert_eq!(decode(text.as_bytes()), Err(Unreadable::OtherFormat(99)));
    }
}
