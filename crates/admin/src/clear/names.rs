//! The name under which a file was first cleared, so that a refusal can say which file came before.

use super::marker::{Marker, Markers};

/// A marker has eight bytes of the name. What is beyond so many is dropped.
const MOST_MARKERS: usize = 8;

/// Notes the `name` of the file that this value stands for, unless it has one.
pub fn claim(file: u64, name: &str, ledger: &mut impl Markers) -> anyhow::Result<()> {
    let mut bytes = name.as_bytes().to_vec();
    // It ends with a zero, since a run under a longer name may add to it.
    bytes.resize((name.len() + 1).next_multiple_of(8), 0);
    let words = bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    ledger.claim_all(&markers(file).into_iter().zip(words).collect::<Vec<_>>()).map(drop)
}

/// What to call it in a message. Earlier versions noted no names.
pub fn describe(file: u64, ledger: &mut impl Markers) -> anyhow::Result<String> {
    let words = ledger.read_all(&markers(file))?.into_iter().map_while(|marked| Some(marked?.value));
    let bytes: Vec<_> = words.flat_map(u64::to_le_bytes).take_while(|&byte| byte != 0).collect();
    let name = String::from_utf8_lossy(&bytes).replace(char::is_control, "?");
    Ok(if name.is_empty() { "another file".into() } else { format!("`{name}`") })
}

fn markers(file: u64) -> [Marker; MOST_MARKERS] {
    std::array::from_fn(|index| Marker::of_part_of_name(file, index))
}
