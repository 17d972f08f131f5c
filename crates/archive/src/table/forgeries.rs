//! Whoever can write an archive can give any bytes the right checksums.

use std::panic::catch_unwind;

use client::feed::Change;
use types::{AccountId, Kind, Outcome, RequestId};

use super::checksums::{self, Checksums, Opened};
use super::{columns, decode, encode};

/// A sound run without its checksums.
fn plain_run() -> Vec<u8> {
    let change = |number: u64| Change {
        account: AccountId(number / 4),
        id: RequestId(number.into()),
        kind: Kind::AUTHORIZE,
        outcome: Outcome::OK,
        ..columns::blank()
    };
    let file = encode(&(0..40).map(change).collect::<Vec<_>>());
    let Ok(Opened::Sound(checksums, footer)) = Checksums::open(&file) else { panic!("it is not sound") };
    [checksums.body_of(&file).unwrap(), footer].concat()
}

/// In a release a panic ends the process. See `journal/bugs/forged-run-ends-its-reader.md`.
#[test]
#[should_panic = "reading it panics"]
fn a_forged_page_is_an_error() {
    let plain = plain_run();
    // These have the first column's page.
    for (at, byte) in (0..64).flat_map(|at| [(at, 0), (at, 0x7f)]) {
        let mut forged = plain.clone();
        forged[at] = byte;
        let read = catch_unwind(|| _ = decode("forged", checksums::insert(forged)));
        assert!(read.is_ok(), "with {byte} at {at}, reading it panics");
    }
}
