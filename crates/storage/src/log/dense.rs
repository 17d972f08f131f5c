//! An entry's body as the log stores it, which for payments is half as long.
//!
//! A disk that keeps up for seconds may not for minutes, so every byte of the log counts. Of a payment's 35,
//! only the ten random ones of its ID cannot be told in fewer. The dense form is a run of pieces. Each begins
//! with a header, whose top two bits say what follows:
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

use bytes::Bytes;
use types::packed::{pack, unpack};
use types::{AccountId, Entry, Kind, Malformed, Reader, Request, RequestId, Requests};

const SAME_TIME: u8 = 0;
const NEAR_TIME: u8 = 1;
const ANY_TIME: u8 = 2;
const VERBATIM: u8 = 3;
const FORM_SHIFT: u32 = 6;
const UNIQUE_BYTES: usize = 10;
const MILLIS_BYTES: usize = 6;
/// The longest piece that stands for a command.
const MOST_COMMAND_BYTES: usize = 2 + MILLIS_BYTES + UNIQUE_BYTES + 2 * 8;
const VERBATIM_HEADER_BYTES: usize = 5;

/// What the last command without a payload had.
#[derive(Clone, Copy, Default)]
struct Last {
    kind: u8,
    millis: u64,
}

impl Last {
    /// Writes the pieces for the `commands` up to the first that has a payload, if they fit. Returns how many bytes it has taken,
    /// and how many written.
    #[inline(never)]
    fn put_run(&mut self, commands: &[u8], out: &mut [u8]) -> Option<(usize, usize)> {
        let (mut last, mut taken, mut written) = (*self, 0, 0);
        for head in commands.as_chunks::<{ Request::HEAD_BYTES }>().0 {
            let Ok(request) = Request::decode(&mut Reader::new(head)) else { break };
            written += last.put(request, out[written..].first_chunk_mut()?);
            taken += head.len();
        }
        *self = last;
        Some((taken, written))
    }

    /// Writes the command's piece at the start of `out`, and returns its length. No branch depends on a width, or on whether
    /// the millisecond is the same, as neither can be predicted.
    #[inline(always)]
    fn put(&mut self, request: Request<'_>, out: &mut [u8; MOST_COMMAND_BYTES]) -> usize {
        let Request { kind, id, account, amount, .. } = request;
        let step = i8::try_from(id.millis().wrapping_sub(self.millis).cast_signed());
        let (form, at) = match step {
            Ok(step) if kind.0 == self.kind => {
                out[1] = step.cast_unsigned();
                (if step == 0 { SAME_TIME } else { NEAR_TIME }, 1 + usize::from(step != 0))
            }
            _ => {
                out[1..][..MILLIS_BYTES].copy_from_slice(&id.millis().to_le_bytes()[..MILLIS_BYTES]);
                out[1 + MILLIS_BYTES] = kind.0;
                (ANY_TIME, 2 + MILLIS_BYTES)
            }
        };
        out[at..][..UNIQUE_BYTES].copy_from_slice(&id.0.to_le_bytes()[..UNIQUE_BYTES]);
        let (widths, length) = pack([account.0, amount], &mut out[at + UNIQUE_BYTES..][..2 * 8]);
        out[0] = form << FORM_SHIFT | widths as u8;
        *self = Self { kind: kind.0, millis: id.millis() };
        at + UNIQUE_BYTES + length
    }

    #[inline]
    fn take(&mut self, head: u8, reader: &mut Reader) -> Result<Request<'static>, Malformed> {
        if head >> FORM_SHIFT == ANY_TIME {
            let [millis] = unpack(MILLIS_BYTES as u32 - 1, reader)?;
            *self = Self { millis, kind: reader.u8()? };
        } else {
            let is_near = head >> FORM_SHIFT == NEAR_TIME;
            let step = i64::from(reader.clone().u8()?.cast_signed()) * i64::from(is_near);
            reader.bytes(is_near.into())?;
            self.millis = self.millis.wrapping_add_signed(step);
        }
        let unique = u128::from(reader.u64()?) | u128::from(reader.u16()?) << 64;
        let [account, amount] = unpack(head.into(), reader)?;
        let (kind, id) = (Kind(self.kind), RequestId::new(self.millis, unique));
        Ok(Request { kind, id, account: AccountId(account), amount, payload: &[] })
    }
}

/// Writes the piece for `bytes` at the start of `out`, if it fits, and returns its length.
fn put_verbatim(bytes: &[u8], out: &mut [u8]) -> Option<usize> {
    let (header, rest) = out.split_first_chunk_mut::<VERBATIM_HEADER_BYTES>()?;
    header[0] = VERBATIM << FORM_SHIFT;
    header[1..].copy_from_slice(&(bytes.len() as u32).to_le_bytes());
    rest.get_mut(..bytes.len())?.copy_from_slice(bytes);
    Some(VERBATIM_HEADER_BYTES + bytes.len())
}

/// The dense form of the entry's body, if that is shorter. The body may be any bytes, as whatever is not a command without a
/// payload goes verbatim. `scratch` is only kept to be used again.
pub(super) fn encode(entry: &Entry, scratch: &mut Vec<u8>) -> Option<Bytes> {
    scratch.resize(scratch.len().max(entry.body.len() + MOST_COMMAND_BYTES), 0);
    let (body, out) = (&entry.body[..], &mut scratch[..]);
    let (mut last, mut length, mut put_until, mut frame_end) = (Last::default(), 0, 0, 0);
    for (_, commands) in entry.frames() {
        let mut at = frame_end + Entry::FRAME_OVERHEAD;
        frame_end = at + commands.len();
        while let Some(request) = Requests::new(&body[at..frame_end]).next() {
            if !request.payload.is_empty() {
                at += request.encoded_len();
                continue;
            }
            length += put_verbatim(&body[put_until..at], &mut out[length..])?;
            let (taken, written) = last.put_run(&body[at..frame_end], &mut out[length..])?;
            (at, length) = (at + taken, length + written);
            put_until = at;
        }
    }
    if put_until < body.len() {
        length += put_verbatim(&body[put_until..], &mut out[length..])?;
    }
    (length < body.len()).then(|| Bytes::copy_from_slice(&out[..length]))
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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use types::{Digest, Epoch, ReplicaId, Slot, UnixTime};

    use super::*;

    fn command() -> impl Strategy<Value = Vec<u8>> {
        let number = || (any::<u64>(), 0..64).prop_map(|(value, shift)| value >> shift);
        let millis = prop_oneof![0..3u64, 0..300u64, any::<u64>()];
        let payload = prop_oneof![4 => Just(Vec::new()), 1 => vec(any::<u8>(), 0..9)];
        let fields = (0..2u8, millis, any::<u128>(), number(), number(), payload);
        fields.prop_map(|(kind, millis, unique, account, amount, payload)| {
            let (id, account, mut bytes) = (RequestId::new(millis, unique), AccountId(account), Vec::new());
            Request { kind: Kind(kind), id, account, amount, payload: &payload }.encode(&mut bytes);
            bytes
        })
    }

    fn garbage() -> impl Strategy<Value = Vec<u8>> {
        prop_oneof![Just(Vec::new()), vec(any::<u8>(), 0..80)]
    }

    proptest! {
        #[test]
        fn any_body_comes_back_as_it_was(
            frames in vec((vec(command(), 0..20), garbage()), 0..4),
            tail in garbage(),
        ) {
            let mut body = Vec::new();
            for (commands, rest) in frames {
                Entry::push_frame(&mut body, ReplicaId(1), &[commands.concat(), rest].concat());
            }
            body.extend(tail);
            let entry = Entry::new(Digest(0), Epoch(1), Slot(1), UnixTime(0), body.into());
            if let Some(dense) = encode(&entry, &mut vec![0xa5; 100]) {
                prop_assert!(dense.len() < entry.body.len());
                prop_assert_eq!(decode(&dense).unwrap(), entry.body);
            }
        }
    }
}
