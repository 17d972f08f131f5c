//! Integers without their leading zero bytes.
//!
//! The widths go in a word of their own, three bits each, so that neither writing nor reading has a branch
//! that depends on the value, as a varint has.

use crate::types::{Malformed, Reader};

/// Writes `values` at the start of `out`, which must have eight bytes for each. Returns their widths, the
/// first in the lowest bits, and how many bytes they took.
pub fn pack<const N: usize>(values: [u64; N], out: &mut [u8]) -> (u32, usize) {
    let (mut widths, mut length) = (0, 0);
    for (field, value) in values.into_iter().enumerate() {
        let further_bytes = (value | 1).ilog2() / 8;
        out[length..length + 8].copy_from_slice(&value.to_le_bytes());
        widths |= further_bytes << (3 * field);
        length += further_bytes as usize + 1;
    }
    (widths, length)
}

/// Takes what [`pack`] wrote.
pub fn unpack<const N: usize>(widths: u32, reader: &mut Reader) -> Result<[u64; N], Malformed> {
    let mut values = [0; N];
    for (field, value) in values.iter_mut().enumerate() {
        let width = (widths >> (3 * field) & 7) as usize + 1;
        let whole_word = reader.rest().first_chunk();
        let bytes = reader.bytes(width)?;
        *value = match whole_word {
            Some(word) => u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * width),
            None => bytes.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)),
        };
    }
    Ok(values)
}

/// Makes small negative numbers small.
pub fn zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

/// Undoes [`zigzag`].
pub fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}
