//! The dense form in which the log stores an entry's body. It is a run of pieces.
//!
//! Each begins with a header, whose top two bits say what follows:
//!
//! | Form | Then | Stands for |
//! | --- | --- | --- |
//! | 0 | fields | A command of the same kind and millisecond as the last |
//! | 1 | `step i8`, fields | One of the same kind, and so many milliseconds later |
//! | 2 | `millis u48`, `kind u8`, fields | Any command without a payload |
//! | 3 | `length u32`, bytes | Those bytes: a frame's header, or whatever else |
//!
//! The fields are the ID's low 80 bits, the account and the amount. The last two go without their leading zero
//! bytes, and the header's low six bits say how many are left.

use crate::types::{AccountId, Kind, Malformed, Reader, Request, RequestId};

const SAME_TIME: u8 = 0;
const NEAR_TIME: u8 = 1;
const VERBATIM: u8 = 3;
const FORM_SHIFT: u32 = 6;
const MILLIS_BYTES: usize = 6;

/// What the last command without a payload had.
#[derive(Default)]
struct Last {
    kind: u8,
    millis: u64,
}

impl Last {
    fn take(&mut self, head: u8, reader: &mut Reader) -> Result<Request<'static>, Malformed> {
        match head >> FORM_SHIFT {
            SAME_TIME => {}
            NEAR_TIME => self.millis = self.millis.wrapping_add_signed((reader.u8()? as i8).into()),
            _ => *self = Self { millis: take_low(reader, MILLIS_BYTES)?, kind: reader.u8()? },
        }
        let unique = u128::from(reader.u64()?) | u128::from(reader.u16()?) << 64;
        Ok(Request {
            kind: Kind(self.kind),
            id: RequestId::new(self.millis, unique),
            account: AccountId(take_low(reader, usize::from(head & 7) + 1)?),
            amount: take_low(reader, usize::from(head >> 3 & 7) + 1)?,
            payload: &[],
        })
    }
}

fn take_low(reader: &mut Reader, width: usize) -> Result<u64, Malformed> {
    Ok(reader.bytes(width)?.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)))
}

/// The body that has this dense form.
pub(super) fn decode(dense: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (mut reader, mut last) = (Reader::new(dense), Last::default());
    let mut body = Vec::with_capacity(dense.len() / 2 * 5);
    while let Ok(head) = reader.u8() {
        match head >> FORM_SHIFT {
            VERBATIM => body.extend_from_slice(reader.sized()?),
            _ => last.take(head, &mut reader)?.encode(&mut body),
        }
    }
    Ok(body)
}
