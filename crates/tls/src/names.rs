//! Whether two encoded names are those of one authority.
//!
//! A tool that writes a revocation list may encode its issuer's name anew: as a PrintableString where the certificates have a
//! UTF8String, or with its parts in another order. RFC 5280, 7.1, disregards the string type, the letter case and spare spaces. We
//! disregard the order too, since a match can only shut somebody out.

use x509_parser::asn1_rs::{Any, FromDer, Tag};
use x509_parser::x509::X509Name;

pub(crate) fn is_same_name(one: &[u8], other: &[u8]) -> bool {
    one == other || attributes(one).is_some_and(|it| Some(it) == attributes(other))
}

/// The type and the folded text of each, sorted.
fn attributes(encoded: &[u8]) -> Option<Vec<(Vec<u8>, String)>> {
    let (_, name) = X509Name::from_der(encoded).ok()?;
    let each = name.iter_attributes().map(|it| {
        let words = text(it.attr_value())?.to_lowercase();
        Some((it.attr_type().as_bytes().into(), Vec::from_iter(words.split_whitespace()).join(" ")))
    });
    let mut attributes: Vec<_> = each.collect::<Option<_>>()?;
    attributes.sort();
    Some(attributes)
}

fn text(value: &Any) -> Option<String> {
    let width = match value.tag() {
        Tag::Utf8String => return String::from_utf8(value.data.into()).ok(),
        Tag::BmpString => 2,
        Tag::UniversalString => 4,
        // The others are ASCII, or in practice Latin-1.
        _ => 1,
    };
    let codes =
        value.data.chunks(width).map(|it| it.iter().fold(0, |code, &byte| code << 8 | u32::from(byte)));
    codes.map(char::from_u32).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMMON_NAME: u8 = 3;
    const ORGANIZATION: u8 = 10;

    fn name(attributes: &[(u8, Tag, &[u8])]) -> Vec<u8> {
        let wrap = |tag, content: &[u8]| [&[tag, content.len() as u8], content].concat();
        let sets = attributes.iter().flat_map(|&(kind, tag, text)| {
            wrap(0x31, &wrap(0x30, &[wrap(6, &[0x55, 4, kind]), wrap(tag.0 as u8, text)].concat()))
        });
        wrap(0x30, &Vec::from_iter(sets))
    }

    #[test]
    fn a_name_is_the_same_in_any_string_type_case_spacing_or_order() {
        let bank = (ORGANIZATION, Tag::PrintableString, &b"Bank"[..]);
        let own = name(&[bank, (COMMON_NAME, Tag::Utf8String, "Clé A".as_bytes())]);
        let is_own = |kind, tag, text: &[u8]| is_same_name(&own, &name(&[(kind, tag, text), bank]));
        assert!(is_own(COMMON_NAME, Tag::TeletexString, b" CL\xc9  a"));
        assert!(is_own(COMMON_NAME, Tag::BmpString, b"\0C\0l\0\xe9\0 \0A"));
        assert!(is_own(COMMON_NAME, Tag::UniversalString, b"\0\0\0C\0\0\0l\0\0\0\xe9\0\0\0 \0\0\0A"));
        assert!(!is_own(COMMON_NAME, Tag::Utf8String, "Clé B".as_bytes()));
        assert!(!is_own(ORGANIZATION, Tag::Utf8String, "Clé A".as_bytes()));
        assert!(!is_same_name(&own, &name(&[bank])) && !is_same_name(b"one", b"other"));
    }
}
