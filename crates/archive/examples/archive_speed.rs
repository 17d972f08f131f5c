//! Writes an archive of made-up purchases, a second at a time, and times lookups in it.
//!
//!     cargo run --release --example archive_speed -- FOLDER RECORDS [LATE_PERCENT [RECORDS_PER_S]]
//!
//! The rate is in ledger time, 1,000,000 unless given, and only decides how the files are cut. Every change is an event with a reference. The late
//! ones, half unless given, are the rows of purchases from anywhere earlier in the archive. If FOLDER has an archive, it only times the lookups.
//! With `ROWS=N` in the environment it prints a clearing file instead, for so many of the purchases that have had no row. The archive is cluster 1's.

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use clockwork_archive::{Archive, Change, Limits, Place, Progress, Query, Writer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, fadvise};
use types::feed::Detail;
use types::{
    AccountId, Annotations, ClusterId, Currency, EncodedAnnotations, Event, EventClass, Kind, Outcome,
    Position, ReplicaId, RequestId, ShardId, Slot, Step, UnixTime,
};

const ACCOUNTS: u64 = 80_000_000;
const FIRST_SLOT: u64 = 1_799_000_000_000;
const LOOKUPS: usize = 2_000;
const BATCH_KEYS: usize = 16_384;
const BATCHES: usize = 60;

/// How many changes a slot has, and how many of those are not late.
#[derive(Clone, Copy)]
struct Shape {
    slots: u64,
    in_slot: u64,
    timely: u64,
}

fn main() {
    let words: Vec<String> = env::args().collect();
    let number = |index: usize| words.get(index).map(|word| word.parse::<u64>().expect("a number"));
    let in_slot = number(4).unwrap_or(1_000_000) / 1_000;
    let timely = in_slot * (100 - number(3).unwrap_or(50)) / 100;
    let shape = Shape { slots: number(2).expect("RECORDS") / in_slot, in_slot, timely };
    let place = Place::at(&words[1]).unwrap();
    if place.is_empty().unwrap() {
        write(&place, shape);
    }
    if let Ok(rows) = env::var("ROWS") {
        return print_rows(&place, shape, rows.parse().expect("a number"));
    }
    println!("{} sequences of late changes", Archive::at(place.clone()).status().unwrap().late_runs);
    time_single(&place, shape);
    time_searches(&place, shape);
    time_batches(&place, shape);
}

/// The account and ID of the purchase with this `index` in a slot.
fn purchase(slot: u64, index: u64) -> (AccountId, RequestId) {
    let mut random = SmallRng::seed_from_u64(slot << 20 | index);
    let millis = FIRST_SLOT + slot - random.random_range(0..10);
    (AccountId(random.random_range(1..ACCOUNTS)), RequestId::new(millis, random.random()))
}

fn any_purchase(slots: u64, shape: Shape, random: &mut impl Rng) -> (AccountId, RequestId) {
    purchase(random.random_range(0..slots), random.random_range(0..shape.timely))
}

fn changes(slot: u64, shape: Shape) -> impl Iterator<Item = Change> {
    let mut random = SmallRng::seed_from_u64(slot);
    (0..shape.in_slot).map(move |index| {
        let is_row = index >= shape.timely;
        let (account, id) =
            if is_row { any_purchase(slot + 1, shape, &mut random) } else { purchase(slot, index) };
        let (amount, merchant) = (random.random_range(100..20_000), random.random_range(0..1_000_000));
        let (step, class) =
            if is_row { (Step::P01, EventClass::Row) } else { (Step::A01, EventClass::Request) };
        let event = Event { digest: random.random(), ..Event::new(step, class, amount) };
        let shard = ShardId((index * 8 / shape.in_slot) as u16);
        Change {
            position: Position::new(Slot(FIRST_SLOT + slot), shard, ReplicaId(0), index as u32).into(),
            time: UnixTime((FIRST_SLOT + slot) * 1_000_000),
            wall: UnixTime((FIRST_SLOT + slot) * 1_000_000),
            account,
            id,
            kind: Kind::EVENT,
            outcome: Outcome::OK,
            amount,
            available_change: if is_row { 0 } else { -amount },
            posted_change: if is_row { -amount } else { 0 },
            balance: random.random_range(0..1_000_000),
            arrears_change: 0,
            terms: 0,
            cap_day: 0,
            hold: None,
            detail: Some(Box::new(Detail::Event { event, approved: 0, former_digest: 0, counted: 0 })),
            annotations: EncodedAnnotations::new(&Annotations {
                currency: Currency::new(978),
                category: Some(5_000 + (merchant % 300) as u16),
                merchant: &format!("{merchant:015}"),
                ..Annotations::default()
            }),
        }
    })
}

/// The upkeep runs beside the writing, as in an archiver.
fn write(place: &Place, shape: Shape) {
    let (writer, began) =
        (Writer::open(place.clone(), ClusterId(1), Limits::default()).unwrap(), Instant::now());
    thread::scope(|scope| {
        let (send, seconds) = std::sync::mpsc::sync_channel(1);
        scope.spawn(move || {
            for first in (0..shape.slots).step_by(1_000) {
                let slots = first..shape.slots.min(first + 1_000);
                send.send(Vec::from_iter(slots.flat_map(|slot| changes(slot, shape)))).unwrap();
            }
        });
        let adding = scope.spawn(|| {
            for second in seconds {
                let last: &Change = second.last().unwrap();
                let progress = Progress { slot: last.position.slot, time: last.time };
                writer.append(second, progress).unwrap();
            }
        });
        while !adding.is_finished() {
            writer.tidy().unwrap();
            thread::sleep(Duration::from_millis(100));
        }
    });
    writer.tidy().and_then(|()| writer.close()).unwrap();
    let records = (shape.slots * shape.in_slot) as f64;
    let [published, private] = ["changes", "_lookup"].map(|folder| {
        let names = place.list(folder).unwrap();
        let bytes: u64 =
            names.iter().map(|name| fs::metadata(format!("{place}/{name}")).unwrap().len()).sum();
        format!("{} files of {:.1} bytes a record", names.len(), bytes as f64 / records)
    });
    let rate = records / cpu_time().as_secs_f64();
    println!(
        "written in {:.0?}, {rate:.0} for a second of CPU with their making; published {published}, private {private}",
        began.elapsed()
    );
}

fn print_rows(place: &Place, shape: Shape, rows: usize) {
    let (archive, mut seen) = (Archive::at(place.clone()), std::collections::HashSet::new());
    println!("account,amount,currency,life_cycle,step,reference");
    while seen.len() < rows {
        let keys =
            Vec::from_iter((0..BATCH_KEYS).map(|_| any_purchase(shape.slots, shape, &mut rand::rng())));
        for (&(account, id), record) in keys.iter().zip(archive.read(|view| view.records(&keys)).unwrap()) {
            if record.len() == 1 && seen.len() < rows && seen.insert(id) {
                println!("{},{},978,{:032x},P01,74{:021}", account.0, record[0].amount, id.0, seen.len());
            }
        }
    }
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}

/// As an edge does it; as the command line does, which has nothing in its memory; and with no file in the page cache either, if that can be.
fn time_single(place: &Place, shape: Shape) {
    let kept = Archive::at(place.clone());
    for (state, count) in [("kept open", LOOKUPS), ("fresh", LOOKUPS / 10), ("cold", LOOKUPS / 10)] {
        let one = |_| {
            for name in place.list("_lookup").unwrap().iter().filter(|_| state == "cold") {
                fadvise(fs::File::open(format!("{place}/{name}")).unwrap(), 0, None, Advice::DontNeed)
                    .unwrap();
            }
            let fresh = (state != "kept open").then(|| Archive::at(place.clone()));
            let ((account, id), began) = (any_purchase(shape.slots, shape, &mut rand::rng()), Instant::now());
            assert!(!fresh.as_ref().unwrap_or(&kept).history(account, id).unwrap().changes.is_empty());
            began.elapsed()
        };
        report(&format!("one lookup, {state}"), (0..count).map(one).collect());
    }
}

/// What an edge does for an ID alone, and for a cardholder's first page. An account has few changes, so that page reads as many runs as any.
fn time_searches(place: &Place, shape: Shape) {
    let (archive, query) = (Archive::at(place.clone()), Query::new(None, None, None, None).unwrap());
    let time = |search: &dyn Fn(AccountId, RequestId) -> bool| {
        let ((account, id), began) = (any_purchase(shape.slots, shape, &mut rand::rng()), Instant::now());
        assert!(search(account, id));
        began.elapsed()
    };
    let by_id = |account, id| archive.read(|view| view.accounts_with(id)).unwrap() == [account];
    report("an ID alone", (0..LOOKUPS).map(|_| time(&by_id)).collect());
    let page = |account, id| {
        let page = archive.transactions(account, &query).unwrap();
        page.next.is_some() || page.changes.iter().any(|change| change.id == id)
    };
    report("a page", (0..LOOKUPS).map(|_| time(&page)).collect());
}

fn report(what: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let count = waits.len();
    let [median, p99, most] = [count / 2, count * 99 / 100 - 1, count - 1].map(|rank| waits[rank]);
    println!("{what}: median {median:.1?}, p99 {p99:.1?}, most {most:.1?}");
}

/// As `clear` does it, with keys from all over the archive, and with nothing in its memory at first.
fn time_batches(place: &Place, shape: Shape) {
    let keys =
        Vec::from_iter((0..BATCHES * BATCH_KEYS).map(|_| any_purchase(shape.slots, shape, &mut rand::rng())));
    let (archive, began, busy) = (Archive::at(place.clone()), Instant::now(), cpu_time());
    for batch in keys.chunks(BATCH_KEYS) {
        assert!(archive.read(|view| view.records(batch)).unwrap().iter().all(|record| !record.is_empty()));
    }
    let (rate, cost) =
        (keys.len() as f64 / began.elapsed().as_secs_f64(), (cpu_time() - busy) / keys.len() as u32);
    println!("batches of {BATCH_KEYS}: {rate:.0} keys a second, and {cost:.1?} of CPU for each");
}
