//! Times the idempotency table alone. Copy it to crates/ledger/src/idempotency/speed.rs, add `#[cfg(test)] mod speed;` to mod.rs, and run
//! `RATE=4000 SKEW=20 WINDOW=120000 cargo test --release -p clockwork-ledger --lib speed -- --nocapture`.
use super::*;
use rand::{Rng, SeedableRng};
use types::*;

#[test]
fn speed() {
    let var = |name, default| std::env::var(name).map_or(default, |it: String| it.parse::<u64>().unwrap());
    let (rate, skew, window) = (var("RATE", 4_000), var("SKEW", 20), var("WINDOW", 10_000));
    let (memory, warmer) = Memory::warmed();
    std::thread::spawn(|| warmer.run());
    let id_memory = rate * window * var("BYTES", 33);
    let settings = Settings { id_memory, retry_window_millis: window, ..Settings::default() };
    let mut table = IdempotencyTable::new(&settings, &memory).unwrap();
    table.set_budget(id_memory);
    let time = |clock| std::time::Duration::try_from(rustix::time::clock_gettime(clock)).unwrap();
    let (thread, process) = (rustix::time::ClockId::ThreadCPUTime, rustix::time::ClockId::ProcessCPUTime);
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(var("SEED", 1));
    table.undo_step(UndoStep::Begin);
    for (lap, name) in ["filling", "full"].into_iter().enumerate() {
        let (mut spent, mut count, others) = (std::time::Duration::ZERO, 0, time(process).saturating_sub(time(thread)));
        for slot in lap as u64 * window..(lap as u64 + 1) * window {
            let now = 1_800_000_000_000 + slot;
            let in_slot = rate * if slot % 500 < 40 { 180 } else { 90 } / 100 * random.random_range(50..150) / 100;
            let keys = Vec::from_iter((0..in_slot).map(|_| {
                let id = RequestId::new(now - random.random_range(0..skew), random.random());
                RequestKey::hashed(AccountId(random.random_range(0..80_000_000)), id, random.random())
            }));
            let start = time(thread);
            table.undo_step(UndoStep::Begin);
            let mut framed = Framed { slot: Slot(slot), ..Framed::default() };
            for batch in keys.chunks(BATCH) {
                crate::region::fetch_batch(batch, |key| table.address_of(key));
                for key in batch {
                    let (kind, noise) = (Kind::AUTHORIZE, key.id.0 as u64);
                    let reservation = table.claim(key, kind, now).unwrap_or_else(|| table.reserve(key, kind, now).unwrap());
                    let (account, id, terms, balance) = (key.account, key.id, noise & 0x3fff, (noise >> 44) as i64);
                    let outcome = Outcome::OK;
                    table.remember(reservation, key, &StoredResponse { account, id, kind, terms, outcome, balance, framed, detail: None });
                    framed.index += 1;
                }
            }
            table.undo_step(UndoStep::Keep);
            (spent, count) = (spent + (time(thread) - start), count + in_slot);
        }
        let warming = time(process).saturating_sub(time(thread) + others);
        let [spent, warming] = [spent, warming].map(|it| it.as_nanos() as f64 / count as f64);
        let resident: f64 = std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap();
        let ids = table.count() as f64;
        println!("{name}: {spent:.1} ns, and {warming:.1} for faults on another thread; {:.1} bytes charged, {:.1} resident, {ids} IDs",
            table.used_bytes() as f64 / ids, resident * 4096.0 / ids);
    }
}
