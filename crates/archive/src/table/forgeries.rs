//! Whoever can write an archive can give any bytes the right checksums. In a release a panic would end the reader's process.

use std::fs;

use bytes::Bytes;
use client::feed::{Change, FeedPosition};
use place::Place;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use types::{AccountId, Annotations, Currency, EncodedAnnotations, Kind, Outcome, RequestId, Slot, UnixTime};

use super::checksums::{self, Checksums, Opened};
use super::{Filter, GROUP_ROWS, MOST_NAMESAKES, Table, columns, encode};
use crate::deadline::Deadline;
use crate::{ArchiveError, Result};

/// They are sorted by account, and their values have every width, and gaps of every length.
fn changes(count: u64) -> Vec<Change> {
    let mut random = StdRng::seed_from_u64(count);
    let change = |row: u64| {
        let has = |column: u64, draw: u64| (row / 700 + column).is_multiple_of(3) || draw % 4 < row / 300 % 4;
        let mut number = || random.random::<u64>().checked_shr((row / 64 % 65) as u32).unwrap_or(0);
        let text = format!("{:x}", number());
        let annotations = Annotations {
            currency: Currency::new(number() as u16 % 1_000),
            category: has(0, number()).then_some(number() as u16),
            author: if has(1, number()) { &text } else { "" },
            ..Annotations::default()
        };
        Change {
            account: AccountId(row / 4),
            id: RequestId(u128::from(number()) << 64 | u128::from(row)),
            kind: [Kind::AUTHORIZE, Kind::POST][usize::from(has(2, number()))],
            outcome: Outcome::OK,
            amount: number().cast_signed(),
            balance: [i64::MIN, i64::MAX, 0][number() as usize % 3],
            hold: has(3, number()).then_some(RequestId(row.into())),
            terms: if has(4, number()) { number() } else { 0 },
            annotations: EncodedAnnotations::new(&annotations),
            ..columns::blank()
        }
    };
    (0..count).map(change).collect()
}

/// A sound run without its checksums.
fn plain_run(changes: &[Change]) -> Vec<u8> {
    let file = encode(changes, true);
    let Ok(Opened::Sound(checksums, footer)) = Checksums::open(&file) else { panic!("it is not sound") };
    [&file[..checksums.body_bytes()], &footer].concat()
}

fn open(folder: &TempDir, file: &Bytes) -> Result<Table> {
    fs::write(folder.path().join("run"), file).unwrap();
    Table::open(&Place::at(folder.path().to_str().unwrap()).unwrap(), "run").map(Option::unwrap)
}

fn latest(count: usize) -> Filter {
    let (before, times) = (FeedPosition::start_of(Slot::NEVER), UnixTime(0)..UnixTime(u64::MAX));
    Filter::Latest { before, times, count, sieve: Default::default() }
}

#[test]
fn what_the_library_writes_is_read_back() {
    let folder = TempDir::new().unwrap();
    for count in [0, 1, 2, 9, 33, 257, 258, 1_024, 1_025, GROUP_ROWS as u64 + 5_000] {
        let changes = changes(count);
        let table = open(&folder, &encode(&changes, true)).unwrap();
        assert!(table.read_all(usize::MAX).unwrap() == changes, "{count}");
        for rows in changes.chunks(4).step_by(61) {
            assert!(
                table.find(rows[0].account, &latest(4), Deadline::NEVER).unwrap().iter().rev().eq(rows),
                "{count}"
            );
        }
    }
}

#[test]
fn a_run_with_any_byte_forged_is_read_or_refused() {
    let (folder, plain) = (TempDir::new().unwrap(), plain_run(&changes(40)));
    let largest_number = [0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    // The last eight bytes are the footer's length, without which there is no place for the checksums.
    for at in 0..plain.len() - 8 {
        for bytes in [&[0][..], &[0x7f], &[plain[at] ^ 1], &[0xfe, 0xff, 0xff, 0xff, 7], &largest_number] {
            let mut forged = plain.clone();
            forged[at..plain.len() - 8].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
            if let Ok(table) = open(&folder, &checksums::insert(forged)) {
                _ = table.find(AccountId(5), &latest(2), Deadline::NEVER);
                _ = table.for_each(drop);
            }
        }
    }
}

#[test]
fn a_small_file_with_very_many_changes_is_not_taken_into_memory() {
    let (folder, change) = (TempDir::new().unwrap(), &changes(1)[0]);
    let table = open(&folder, &encode(std::iter::repeat_n(change, MOST_NAMESAKES + 1), true)).unwrap();
    assert!(matches!(
        table.find(change.account, &Filter::Id(change.id), Deadline::NEVER),
        Err(ArchiveError::TooMany)
    ));
    assert!(matches!(table.read_all(MOST_NAMESAKES), Err(ArchiveError::TooLong(_))));
}

/// A hole in a file takes no disk.
#[test]
fn a_footer_that_claims_gigabytes_is_not_read() {
    use std::os::unix::fs::FileExt;
    let folder = TempDir::new().unwrap();
    let file = fs::File::create(folder.path().join("run")).unwrap();
    file.write_all_at(b"\xff\xff\xff\xffPAR1", 5 << 30).unwrap();
    let opened = Table::open(&Place::at(folder.path().to_str().unwrap()).unwrap(), "run");
    assert!(opened.unwrap_err().to_string().contains("larger than any writer"));
}
