//! What goes wrong with the place. A call's fate follows from the seed, the turn and its file's name, so the order of threads does not count.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Mutex;

use bytes::Bytes;
use place::{Faults, TooLong};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Debug, Default)]
pub struct Weather(pub Mutex<State>);

#[derive(Debug, Default)]
pub struct State {
    pub turn: u64,
    pub is_rough: bool,
    pub is_full: bool,
    /// The follower has been killed, so no call has an effect.
    pub is_dead: bool,
    /// The writes and removals that have failed, and may yet take effect.
    pub late: Vec<(String, Option<Bytes>)>,
    /// The files that have been misread in this turn.
    pub misread: BTreeSet<String>,
}

impl State {
    /// One of a thousand. The last is no fault.
    fn fate(&self, kind: u64, name: &str) -> u64 {
        if self.is_rough { xxh3_64_with_seed(name.as_bytes(), self.turn ^ kind << 62) % 1_000 } else { 999 }
    }
}

impl Faults for Weather {
    fn fails(&self) -> bool {
        self.0.lock().unwrap().is_dead
    }

    fn omit(&self, _: &mut Vec<String>) {}

    fn intercept(&self, name: &str, bytes: Option<&Bytes>) -> Option<io::Result<()>> {
        let mut state = self.0.lock().unwrap();
        let fate = state.fate(0, name);
        if state.is_dead || state.is_full && bytes.is_some() {
            return Some(Err(ErrorKind::StorageFull.into()));
        }
        match fate {
            0..30 => {
                state.is_dead = fate < 4;
                state.late.push((name.into(), bytes.cloned()));
                Some(Err(ErrorKind::TimedOut.into()))
            }
            30..50 => Some(Ok(())),
            _ => None,
        }
    }

    fn misread(&self, name: &str, found: &mut Option<Result<Bytes, TooLong>>) {
        let mut state = self.0.lock().unwrap();
        let fate = state.fate(1, name);
        // Some files are wrong in every reply of a turn, and others only in the first.
        if fate < 15 || fate < 100 && state.misread.insert(name.into()) {
            *found = fate.is_multiple_of(2).then(|| Ok("<Error/>".into()));
        }
    }
}
