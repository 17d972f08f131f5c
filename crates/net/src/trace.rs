//! Counters for each millisecond, in a file that outlives a kill. `add_trace.py` puts it into a copy of the tree.
#![allow(unsafe_code, missing_docs)]

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const MILLIS: usize = 1 << 18;
const COLUMNS: usize = 32;

static CELLS: LazyLock<Option<&'static [AtomicU32]>> = LazyLock::new(|| {
    let name = std::env::args().skip_while(|it| it != "--name").nth(1).map(|it| if it.as_bytes()[1].is_ascii_digit() { it[..2].to_owned() } else { it });
    let path = format!("{}/{}", std::env::var("CLOCKWORK_TRACE").ok()?, name.unwrap_or("load".into()));
    let file = std::fs::File::options().read(true).write(true).create(true).open(path).ok()?;
    file.set_len((MILLIS * COLUMNS * 4) as u64).ok()?;
    let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_POPULATE);
    // SAFETY: the mapping has this length, is never unmapped, and is used only through atomics.
    Some(unsafe {
        let start = libc::mmap(std::ptr::null_mut(), MILLIS * COLUMNS * 4, access, flags, file.as_raw_fd(), 0);
        std::slice::from_raw_parts(start.cast(), MILLIS * COLUMNS)
    })
});

fn cell(column: usize) -> Option<&'static AtomicU32> {
    let millis = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as usize;
    Some(&(*CELLS)?[millis % MILLIS * COLUMNS + column])
}

pub fn add(column: usize, value: u64) {
    cell(column).map(|it| it.fetch_add(value as u32, Relaxed));
}

pub fn max(column: usize, value: u64) {
    cell(column).map(|it| it.fetch_max(value as u32, Relaxed));
}
