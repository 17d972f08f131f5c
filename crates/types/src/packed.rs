//! Integers without their leading zero bytes.
//!
//! The widths go in a word of their own, three bits each, so that neither writing nor reading has a branch
//! that depends on the value, as a varint has.

use crate::{Malformed, Reader};

/// Writes `values` at the start of `out`, which must have eight bytes for each. Returns their widths, the
/// first in the lowest bits, and how many bytes they took.
#[inline]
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
#[inline]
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

/// How many bytes [`unpack`] would take.
#[inline]
pub fn length<const N: usize>(widths: u32) -> usize {
    (0..N).map(|field| (widths >> (3 * field) & 7) as usize + 1).sum()
}

/// Appends `widths u16 | values`, for up to five, which leaves the top bit of the widths for `flag`.
pub fn append<const N: usize>(values: [u64; N], flag: u16, out: &mut Vec<u8>) {
    let mut packed = [[0; 8]; N];
    let (widths, length) = pack(values, packed.as_flattened_mut());
    out.extend((widths as u16 | flag).to_le_bytes());
    out.extend(&packed.as_flattened()[..length]);
}

/// Takes what [`append`] wrote, but for the flag.
pub fn take<const N: usize>(reader: &mut Reader) -> Result<[u64; N], Malformed> {
    unpack(reader.u16()?.into(), reader)
}

/// Makes small negative numbers small.
#[inline]
pub fn zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

/// Undoes [`zigzag`].
#[inline]
pub fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}
