//! Switches of a trial, which a watcher changes while the cluster runs.
#![allow(missing_docs, clippy::all, clippy::disallowed_methods)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub const NAMES: [&str; 14] = ["steps", "burst", "lazy", "futex", "window", "loan", "full", "stretch", "x", "fetch", "batch", "apply", "fast", "spin"];
static KNOBS: [AtomicU64; 14] = [const { AtomicU64::new(0) }; 14];
pub static PHASE: AtomicU64 = AtomicU64::new(0);

#[inline]
pub fn get(knob: usize, default: u64) -> u64 {
    match KNOBS[knob].load(Relaxed) {
        0 => default,
        it => it,
    }
}

pub fn set(knob: usize, value: u64) {
    KNOBS[knob].store(value, Relaxed);
}

pub fn phase(bit: u64) {
    PHASE.fetch_or(bit, Relaxed);
}

pub fn start() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        std::thread::Builder::new().name("trial".into()).spawn(|| loop {
            let text = std::fs::read_to_string("/dev/shm/trial/knobs").unwrap_or_default();
            for (name, knob) in NAMES.iter().zip(&KNOBS) {
                let value = text.split([',', '\n']).find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
                knob.store(value.unwrap_or(0), Relaxed);
            }
            _ = std::fs::write(format!("/dev/shm/trial/phase{}", std::process::id()), PHASE.swap(0, Relaxed).to_string());
            std::thread::sleep(std::time::Duration::from_millis(50));
        }).unwrap();
    });
}
