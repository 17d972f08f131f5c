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

use types::{AccountId, Entry, Kind, Malformed, Reader, Request, RequestId, Requests};

const SAME_TIME: u8 = 0;
const NEAR_TIME: u8 = 1;
const ANY_TIME: u8 = 2;
const VERBATIM: u8 = 3;
const FORM_SHIFT: u32 = 6;
const UNIQUE_BYTES: usize = 10;
const MILLIS_BYTES: usize = 6;

/// Takes the dense form, or only its length.
trait Sink {
    fn put(&mut self, bytes: &[u8]);

    /// Takes the low `width` bytes.
    fn put_low(&mut self, value: u64, width: usize);

    fn put_verbatim(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.put(&[VERBATIM << FORM_SHIFT]);
            self.put(&(bytes.len() as u32).to_le_bytes());
            self.put(bytes);
        }
    }
}

impl Sink for Vec<u8> {
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    /// A copy of a fixed length has no branch that depends on the value.
    fn put_low(&mut self, value: u64, width: usize) {
        let end = self.len() + width;
        self.extend_from_slice(&value.to_le_bytes());
        self.truncate(end);
    }
}

impl Sink for usize {
    fn put(&mut self, bytes: &[u8]) {
        *self += bytes.len();
    }

    fn put_low(&mut self, _: u64, width: usize) {
        *self += width;
    }
}

/// What the last command without a payload had.
#[derive(Default)]
struct Last {
    kind: u8,
    millis: u64,
}

impl Last {
    #[inline]
    fn put(&mut self, Request { kind, id, account, amount, .. }: Request<'_>, sink: &mut impl Sink) {
        let step = i8::try_from(id.millis() as i64 - self.millis as i64).ok().filter(|_| kind.0 == self.kind);
        let form = step.map_or(ANY_TIME, |step| if step == 0 { SAME_TIME } else { NEAR_TIME });
        let [account_more, amount_more] = [account.0, amount].map(|value| (value | 1).ilog2() as u8 / 8);
        sink.put(&[form << FORM_SHIFT | amount_more << 3 | account_more]);
        match step {
            Some(step) => sink.put_low(step as u64, usize::from(step != 0)),
            None => {
                sink.put_low(id.millis(), MILLIS_BYTES);
                sink.put(&[kind.0]);
            }
        }
        sink.put(&id.0.to_le_bytes()[..UNIQUE_BYTES]);
        sink.put_low(account.0, usize::from(account_more) + 1);
        sink.put_low(amount, usize::from(amount_more) + 1);
        *self = Self { kind: kind.0, millis: id.millis() };
    }

    #[inline]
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

#[inline]
fn take_low(reader: &mut Reader, width: usize) -> Result<u64, Malformed> {
    Ok(reader.bytes(width)?.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)))
}

/// Any bytes can be put, as whatever is not a command without a payload goes verbatim.
fn put_body(entry: &Entry, sink: &mut impl Sink) {
    let (mut last, mut put_until, mut frame_end) = (Last::default(), 0, 0);
    for (_, commands) in entry.frames() {
        let mut at = frame_end + Entry::FRAME_OVERHEAD;
        frame_end = at + commands.len();
        for request in Requests::new(commands) {
            if request.payload.is_empty() {
                sink.put_verbatim(&entry.body[put_until..at]);
                last.put(request, sink);
                put_until = at + Request::HEAD_BYTES;
            }
            at += request.encoded_len();
        }
    }
    sink.put_verbatim(&entry.body[put_until..]);
}

/// How long the dense form of the entry's body is. It may be longer than the body.
pub(super) fn length(entry: &Entry) -> usize {
    let mut length = 0;
    put_body(entry, &mut length);
    length
}

/// Makes `dense` the dense form of the entry's body.
pub(super) fn encode(entry: &Entry, dense: &mut Vec<u8>) {
    dense.clear();
    dense.reserve(entry.body.len());
    put_body(entry, dense);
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
            let mut dense = Vec::new();
            encode(&entry, &mut dense);
            prop_assert_eq!(dense.len(), length(&entry));
            prop_assert_eq!(decode(&dense).unwrap(), entry.body);
        }
    }
}
