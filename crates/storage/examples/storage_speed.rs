//! What the log and the feed cost a replica for each authorization, apart from the disk itself.
//!
//!     cargo run --release -p clockwork-storage --example storage_speed -- /dev/shm

#![expect(clippy::disallowed_types, reason = "it measures real time")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledger::Memory;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use storage::{Checkpoint, Done, FileDisk, Identity, Job, Recovery, Store};
use types::feed::Block;
use types::{
    AccountId, ClusterId, Configuration, Entry, Epoch, HashKey, Kind, Point, ReplicaId, Request, RequestId,
    Settings, ShardId, Tuning, UnixTime,
};

const COMMANDS: u64 = 1_500;
const OPENING_ENTRIES: u64 = 200;
const ENTRIES: u64 = 2_000;
/// The accounts' numbers are spread as those of 80 million are.
const SPACING: u64 = 80_000_000 / (OPENING_ENTRIES * COMMANDS);

fn entry_after(last: Point, random: &mut impl Rng) -> Entry {
    let (slot, mut frame, mut body) = (last.slot.next(), Vec::new(), Vec::new());
    let millis = 1_800_000_000_000 + slot.0;
    for index in 0..COMMANDS {
        let id = RequestId::new(millis - random.random_range(0..5), random.random());
        let (kind, account, amount, payload) = if slot.0 <= OPENING_ENTRIES {
            (Kind::OPEN, last.slot.0 * COMMANDS + index, 1_000_000, &[0; 8][..])
        } else {
            let account = random.random_range(0..OPENING_ENTRIES * COMMANDS);
            (Kind::AUTHORIZE, account, random.random_range(1..10_000), &[][..])
        };
        Request { kind, id, account: AccountId(1 + account * SPACING), amount, payload }.encode(&mut frame);
    }
    Entry::push_frame(&mut body, ReplicaId(0), &frame);
    Entry::new(last.digest, Epoch(1), slot, UnixTime(millis * 1_000_000), body.into())
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    *total += began.elapsed();
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = tempfile::tempdir_in(std::env::args().nth(1).ok_or("name a folder")?)?;
    let identity = Identity { cluster: ClusterId(1), shard: ShardId(0), replica: ReplicaId(0) };
    let settings = Settings { id_memory: 512 << 20, account_memory: 128 << 20, ..Settings::default() };
    let tuning = Tuning { log_bytes: 2 << 20, ..Tuning::default() };
    let store = Store::open(FileDisk::open(&folder)?, identity, settings, tuning, Memory::default())?;
    let configuration =
        Configuration::genesis(identity.cluster, identity.shard, settings, HashKey::new([1; 16]));
    let installed = store.run(Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration })?;
    let Done::Recovered(Recovery::Intact(state)) = installed else { unreachable!("the folder is new") };
    let (mut log, mut ledger) = (state.log, state.ledger);
    ledger.leave_trails();
    let mut random = Xoshiro256PlusPlus::seed_from_u64(std::process::id().into());
    let (mut block, mut changes) = (Vec::new(), Vec::new());
    for (name, entries) in [("open", OPENING_ENTRIES), ("authorize", ENTRIES)] {
        let (mut times, mut bytes) = ([Duration::ZERO; 5], [0; 2]);
        for _ in 0..entries {
            let (after, entry) = (log.end().slot, entry_after(log.end(), &mut random));
            log.keep_from(log.head());
            timed(&mut times[0], || log.append_entry(&entry));
            let batch = log.poll_batch().expect("the ring is empty");
            bytes[0] += batch.bytes();
            let done = timed(&mut times[1], || store.run(Job::Append(batch)))?;
            let Done::Synced(synced) = done else { unreachable!("it was a batch") };
            log.handle_synced(synced);
            let read = log.plan_read(after, usize::MAX).expect("it was just written");
            timed(&mut times[2], || store.run(Job::ReadLog { reader: 0, read }))?;

            ledger.apply(&entry, |_, _| {});
            let trails = ledger.take_trails(usize::MAX);
            block.clear();
            timed(&mut times[3], || trails[0].encode(&mut block));
            bytes[1] += block.len() as u64;
            changes.clear();
            timed(&mut times[4], || Block::take(&mut block.clone().into())?.decode(&mut changes))?;
        }
        let count = (entries * COMMANDS) as f64;
        let [append, write, read, encode, decode] = times.map(|time| time.as_nanos() as f64 / count);
        let [logged, fed] = bytes.map(|bytes| bytes as f64 / count);
        print!("{name}: log {logged:.1} B, append {append:.1} ns, write {write:.1} ns, read {read:.1} ns; ");
        println!("feed {fed:.1} B, encode {encode:.1} ns, decode {decode:.1} ns");
    }
    Ok(())
}
