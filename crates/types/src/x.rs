#![allow(missing_docs, clippy::all)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub static T: [AtomicU64; 32] = [const { AtomicU64::new(0) }; 32];
pub fn add(i: usize, v: u64) { T[i].fetch_add(v, Relaxed); }
static S: [AtomicU64; 12] = [const { AtomicU64::new(0) }; 12];
const NAMES: [&str; 9] = ["run", "again", "streams", "pace", "copy", "parts", "behind", "a", "b"];
/// A switch from the file, or its default.
pub fn sw(name: &str, default: u64) -> u64 {
    let v = S[NAMES.iter().position(|it| *it == name).unwrap()].load(Relaxed);
    if v == 0 { default } else { v }
}
pub fn watch() {
    std::thread::spawn(|| loop {
        let text = std::fs::read_to_string("/dev/shm/x-rejoin/sw").unwrap_or_default();
        for (i, name) in NAMES.iter().enumerate() {
            S[i].store(text.split([',', '\n']).find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(0), Relaxed);
        }
        std::thread::sleep(std::time::Duration::from_millis(200));
    });
}
