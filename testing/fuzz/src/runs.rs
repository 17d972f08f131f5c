//! A Parquet file of the archive and a file of its index, as somebody who can write there might forge it.

use std::fs;
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use archive::{Archive, Change, FeedPosition, Limits, Place, Progress, Query, Writer};
use tempfile::TempDir;
use types::{
    AccountId, Annotations, ClusterId, Currency, EncodedAnnotations, Kind, Outcome, RequestId, Slot, UnixTime,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::START;
use crate::edit::{Edit, edited};

/// As in `archive/src/table/checksums.rs`.
const BLOCK_BYTES: usize = 16 << 10;
const CHANGES: u64 = 40;

/// Edits to the pages with their index, and to the footer. Any that changes a length moves all that follows it.
#[derive(Arbitrary, Debug)]
pub struct Forgery {
    body: Vec<Edit>,
    footer: Vec<Edit>,
    rows: Vec<Edit>,
}

/// An archive with one run.
struct Honest {
    /// The name of its last commit, and that.
    manifest: (String, Vec<u8>),
    name: String,
    body: Vec<u8>,
    footer: Vec<u8>,
    /// The name of its index file, that file's first key, and the rows of its first block.
    index: (String, [u8; 8], Vec<u8>),
}

static HONEST: LazyLock<Honest> = LazyLock::new(|| {
    let (folder, place) = new_place();
    let writer = Writer::open(place.clone(), ClusterId(1), Limits::default()).expect("it is empty");
    let changes: Vec<_> = (1..=CHANGES).map(change).collect();
    writer
        .append(changes, Progress { slot: Slot(CHANGES), time: START })
        .and_then(|()| writer.close())
        .expect("the disk takes it");
    let name = place.list("changes").expect("it has that folder").remove(0);
    let commit = place.list("_commits").expect("it has that folder").pop().expect("it has a commit");
    let [manifest, file] = [&commit, &name].map(|it| fs::read(folder.path().join(it)).expect("it is there"));
    let number = |at: usize| u32::from_le_bytes(*file[at..].first_chunk().expect("it is whole")) as usize;
    let index = first_block(&place);
    let ending = file.len() - 8;
    let footer = ending - number(ending);
    Honest {
        manifest: (commit, manifest),
        name,
        index,
        body: file[..number(footer - 16)].into(),
        footer: file[footer..ending].into(),
    }
});

pub fn read(Forgery { body, footer, rows }: Forgery) {
    let (folder, place) = new_place();
    let run = folder.path().join(&HONEST.name);
    fs::create_dir_all(run.parent().expect("it is in the folder"))
        .and_then(|()| fs::write(run, sealed(&edited(&HONEST.body, &body), &edited(&HONEST.footer, &footer))))
        .expect("the disk takes it");
    place.write(&HONEST.manifest.0, &HONEST.manifest.1.clone().into()).expect("the disk takes it");
    let (name, key, block) = &HONEST.index;
    place.write(name, &sealed_index(name, *key, &edited(block, &rows)).into()).expect("the disk takes it");
    let (archive, Change { account, id, .. }, mut count) = (Archive::at(place), change(CHANGES / 2), 0);
    _ = archive.history(account, id);
    let is_found = archive.history(change(1).account, change(1).id).is_ok();
    assert!(is_found || !rows.is_empty(), "the index's checksums are put right");
    _ = archive.transactions(account, &Query::new(None, None, None, Some(2)).expect("that limit is allowed"));
    let mut take = |change: &Change| count += u64::from(change.annotations().merchant.len() < 256);
    _ = archive.read(|view| view.for_each_change(UnixTime(0)..UnixTime(u64::MAX), &mut take));
    assert!(count == CHANGES || !body.is_empty() || !footer.is_empty(), "the checksums are put right");
}

fn new_place() -> (TempDir, Place) {
    let folder = TempDir::new().expect("there is a temporary folder");
    let place = Place::at(&folder.path().to_string_lossy()).expect("it is a folder");
    (folder, place)
}

/// As in `archive/src/index/file.rs`.
fn first_block(place: &Place) -> (String, [u8; 8], Vec<u8>) {
    let name = place.list("_lookup").expect("it has that folder").remove(0);
    let file = place.read(&name).ok().flatten().expect("it is there");
    let number = |at: usize| u32::from_le_bytes(*file[at..].first_chunk().expect("it is whole")) as usize;
    let directory = file.len() - 13 - 12 * number(file.len() - 13);
    let key = *file[directory..].first_chunk().expect("it is whole");
    (name, key, file[..number(directory + 8) - 8].into())
}

fn sealed_index(name: &str, key: [u8; 8], rows: &[u8]) -> Vec<u8> {
    let sum = |bytes: &[u8]| xxh3_64_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes();
    let tail = [&key[..], &(rows.len() as u32 + 8).to_le_bytes(), &1u32.to_le_bytes(), &[1]].concat();
    [rows, &sum(rows), &tail, &sum(&tail)].concat()
}

fn sealed(body: &[u8], footer: &[u8]) -> Vec<u8> {
    let footer = [footer, &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat();
    let sums = body.chunks(BLOCK_BYTES).map(xxh3_64);
    let list: Vec<u8> = sums.chain([body.len() as u64]).flat_map(u64::to_le_bytes).collect();
    [body, &list, &xxh3_64_with_seed(&footer, xxh3_64(&list)).to_le_bytes(), &footer].concat()
}

/// Every column has values, and those that may have nulls have some.
fn change(number: u64) -> Change {
    let (id, is_plain) = (RequestId::new(START.millis(), number.into()), number.is_multiple_of(3));
    let annotations = Annotations {
        currency: Currency::new(978),
        category: Some(number as u16),
        retrieval_number: "700512000017",
        merchant: "CAFE ON THE WAY",
        author: "edge-1",
        on_behalf_of: "back-office",
        is_repeat: number.is_multiple_of(2),
        ..Annotations::default()
    };
    Change {
        position: FeedPosition::start_of(Slot(number)),
        time: START,
        wall: START,
        account: AccountId(number / 4),
        id,
        kind: if is_plain { Kind::AUTHORIZE } else { Kind::POST },
        outcome: Outcome::OK,
        amount: 1 << number,
        available_change: -1 << number,
        posted_change: -1,
        arrears_change: 0,
        balance: i64::MAX >> number,
        hold: (!is_plain).then_some(id),
        terms: number % 3,
        cap_day: number % 2,
        detail: None,
        annotations: if is_plain {
            EncodedAnnotations::default()
        } else {
            EncodedAnnotations::new(&annotations)
        },
    }
}
