//! Writes an archive of made-up payments, one file at a time, and times lookups in it.
//!
//!     cargo run --release --example archive_speed -- FOLDER RECORDS RECORDS_PER_S [FILE_RECORDS]
//!
//! The rate is in ledger time, and only decides how the files are cut. One payment in a hundred is for account 0, and the
//! rest are spread over 80 million. One change in a thousand is a reversal that comes a day late, and with `REFERENCES=1` in the
//! environment every payment has a reference. With 0 records it only times the lookups, in an archive that it wrote before.

use std::time::{Duration, Instant};
use std::{env, fs};

use clockwork_archive::{Archive, Change, Limits, Place, Progress, Query, Writer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, fadvise};
use types::{
    AccountId, Annotations, ClusterId, Currency, EncodedAnnotations, Kind, Outcome, Position, ReplicaId,
    RequestId, ShardId, Slot, UnixTime,
};

const ACCOUNTS: u64 = 80_000_000;
const FIRST_SLOT: u64 = 1_800_000_000_000;
const LOOKUPS: usize = 100;

fn main() {
    let words: Vec<String> = env::args().collect();
    let number = |index: usize| words.get(index).map(|word| word.parse::<u64>().expect("a number"));
    let (records, rate) = (number(2).expect("RECORDS"), number(3).expect("RECORDS_PER_S"));
    let limits = Limits {
        records: number(4).map_or(Limits::default().records, |it| it as usize),
        ..Limits::default()
    };
    let place = Place::at(&words[1]).unwrap();
    if records > 0 {
        write(&place, limits, records, rate);
    }
    let complete = Archive::at(place.clone()).progress().unwrap().slot.0;
    let any =
        || payments(rand::random_range(FIRST_SLOT..complete) / step(rate) * step(rate), rate).swap_remove(0);
    let page = Query::new(None, None, None, None).unwrap();
    time(&place, "by ID", any, |archive, it| {
        assert!(!archive.history(it.account, it.id).unwrap().changes.is_empty())
    });
    time(&place, "by ID, absent, busiest account", any, |archive, it| {
        drop(archive.history(AccountId(0), RequestId(it.id.0 ^ 1)).unwrap())
    });
    time(&place, "100 transactions", any, |archive, it| {
        drop(archive.transactions(it.account, &page).unwrap())
    });
    time(&place, "100 transactions, busiest account", any, |archive, _| {
        drop(archive.transactions(AccountId(0), &page).unwrap())
    });
}

/// The slots from one batch of payments to the next.
fn step(rate: u64) -> u64 {
    if rate >= 100_000 { 1 } else { 1_000 }
}

/// The same for a slot every time.
fn payments(slot: u64, rate: u64) -> Vec<Change> {
    let (mut random, time) = (SmallRng::seed_from_u64(slot), UnixTime(slot * 1_000_000));
    let has_references = env::var_os("REFERENCES").is_some();
    let count = (rate * step(rate) / 1_000) as u32;
    let payment = |index: u32| {
        let (amount, is_late) = (random.random_range(100..20_000), index % 1_000 == 999);
        let age_millis = if is_late { 86_400_000 } else { random.random_range(0..10) };
        Change {
            position: Position::new(Slot(slot), ShardId((index * 8 / count) as u16), ReplicaId(0), index)
                .into(),
            time,
            account: AccountId(if random.random_ratio(1, 100) {
                0
            } else {
                random.random_range(1..ACCOUNTS)
            }),
            id: RequestId::new(slot - age_millis, random.random()),
            kind: if is_late { Kind::REVERSE } else { Kind::AUTHORIZE },
            outcome: Outcome::OK,
            amount,
            available_change: -amount,
            posted_change: -amount,
            balance: random.random_range(0..1_000_000),
            arrears_change: 0,
            terms: 0,
            cap_day: 0,
            detail: None,
            hold: None,
            annotations: if has_references { reference(&mut random) } else { EncodedAnnotations::default() },
        }
    };
    (0..count).map(payment).collect()
}

fn reference(random: &mut SmallRng) -> EncodedAnnotations {
    let merchant = random.random_range(0..1_000_000);
    EncodedAnnotations::new(&Annotations {
        currency: Currency::new(978),
        category: Some(5_000 + (merchant % 300) as u16),
        retrieval_number: &format!("7005{:08}", random.random_range(0..100_000_000)),
        merchant: &format!("{merchant:015}"),
        ..Annotations::default()
    })
}

fn write(place: &Place, limits: Limits, records: u64, rate: u64) {
    let mut writer = Writer::open(place.clone(), ClusterId(1), limits).unwrap();
    let (mut batcher, mut flushed, mut busy) = (writer.batcher().unwrap(), FIRST_SLOT, Duration::ZERO);
    let mut slowest = Duration::ZERO;
    for slot in (FIRST_SLOT..FIRST_SLOT + records * 1_000 / rate).step_by(step(rate) as usize) {
        let (changes, began) = (payments(slot, rate), cpu_time());
        let mut batches = batcher.add(&changes, Progress { slot: Slot(slot), time: changes[0].time });
        if batches.is_empty() && slot >= flushed + 1_000 {
            batches.push(batcher.flush());
        }
        flushed = if batches.is_empty() { flushed } else { slot };
        for batch in batches {
            let began = Instant::now();
            writer.write(batch).unwrap();
            slowest = slowest.max(began.elapsed());
        }
        busy += cpu_time() - began;
    }
    let began = cpu_time();
    writer.write(batcher.publish()).unwrap();
    writer.close().unwrap();
    busy += cpu_time() - began;
    let files = ["changes", "_lookup"].map(|folder| place.list(folder).unwrap());
    let bytes = |names: &[String]| {
        names.iter().map(|name| fs::metadata(format!("{place}/{name}")).unwrap().len()).sum::<u64>()
    };
    let [published, private] = files.map(|names| {
        format!("{} files of {:.1} bytes a record", names.len(), bytes(&names) as f64 / records as f64)
    });
    println!(
        "{:.0} records for a second of CPU, and the slowest file took {slowest:.2?}; published {published}, private {private}",
        records as f64 / busy.as_secs_f64()
    );
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}

/// Times `lookup` as an edge does it; as the command line does, which has no footers cached; and with no file in the page cache either.
fn time(place: &Place, name: &str, any: impl Fn() -> Change, lookup: impl Fn(&Archive, &Change)) {
    let kept = Archive::at(place.clone());
    for state in ["kept open", "fresh", "cold"] {
        let one = |_| {
            if state == "cold" {
                evict(place);
            }
            let (change, began) = (any(), Instant::now());
            if state == "kept open" {
                lookup(&kept, &change)
            } else {
                lookup(&Archive::at(place.clone()), &change)
            }
            began.elapsed()
        };
        let mut waits: Vec<_> = (0..LOOKUPS).map(one).collect();
        waits.sort();
        let [median, p99, most] = [LOOKUPS / 2, LOOKUPS * 99 / 100 - 1, LOOKUPS - 1].map(|rank| waits[rank]);
        println!("{name}, {state}: median {median:.1?}, p99 {p99:.1?}, most {most:.1?}");
    }
}

fn evict(place: &Place) {
    for name in ["changes", "_lookup"].iter().flat_map(|folder| place.list(folder).unwrap()) {
        fadvise(fs::File::open(format!("{place}/{name}")).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
}
