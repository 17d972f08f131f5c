//! Every value of each byte that a later release might give a meaning.

use types::{AccountId, Event, EventClass, Exception, Kind, Late, Outcome, Request, RequestId, Step};

const EUROS: [u8; 3] = [1, 0xd2, 0x03];

/// Each has a kind, an amount and a payload.
pub fn sweeps() -> Vec<(u8, u64, Vec<u8>)> {
    let mut all = Vec::new();
    let payment =
        Request { kind: Kind::AUTHORIZE, id: RequestId(1), account: AccountId(1), amount: 5, payload: &[] };
    let late = Vec::from(Late::default().wrap(payment, &mut Vec::new()).payload);
    for byte in 0..=u8::MAX {
        let (mut exception, advice) = (Vec::new(), Event::new(Step::P01, EventClass::Advice, 5));
        Exception::new(advice, Outcome(byte)).encode(&mut exception);
        all.push((57, 0, exception.clone()));
        all.push((57, 0, [&exception[..9], &[byte], &[0; 16], &[21], &[0; 17]].concat()));
        let wrapping =
            [&EUROS[..3 * usize::from(byte >> 6 & 1)], &late[..late.len() * usize::from(byte >> 7)]].concat();
        for (amount, length) in [(0, 0), (5, 0), (5, 4), (0, 8), (5, 8), (0, 16), (5, 16)] {
            all.push((byte, amount, [&wrapping[..], &vec![1; length]].concat()));
        }
        for (step, flags) in [(byte, 1), (byte, 3), (1, byte), (100, byte), (101, byte)] {
            all.push((56 + 64, 5, [&EUROS[..], &[step, flags], &[0; 16]].concat()));
        }
        all.push((56 + 64, 5, [&EUROS[..], &[100, 3], &vec![0; usize::from(byte % 64)]].concat()));
        all.push((58, 0, [&[0; 8][..], &[byte], &[0; 17]].concat()));
        all.push((1 + 128, 5, [&late[..8], &[byte], &late[9..]].concat()));
        let fields = 2 * (byte & 3).count_ones() + (byte & 0x3c).count_ones();
        all.push((1 + 64, 5, [&[byte][..], &[0xd2, 0x03, 0, 0, 0, 0, 0, 0][..fields as usize]].concat()));
    }
    for bits in 0..64 {
        for rest in [&[][..], &[0], &[1, b'x'], &[7; 16]] {
            all.push((1 + 64, 5, [&[1, 0xd2, 0x03 | bits << 2][..], rest].concat()));
        }
    }
    all
}

/// Whether release 0.3 may take it under the first rules, although 0.2 does not.
pub fn divides_releases(request: &Request) -> bool {
    let has_empty_name = matches!(request.payload, &[present, _, high, ..] if present & 1 == 1 && high & 0x40 != 0)
        && request.kind.0 & Kind::ANNOTATED != 0;
    let reason = request.unwrapped().and_then(|it| Exception::parse(&it.request)).map(|it| it.reason.0);
    has_empty_name || reason == Some(71)
}
