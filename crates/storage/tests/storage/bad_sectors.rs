//! Starting from a log with a sector that cannot be read.

use std::sync::{Arc, Mutex};

use rustix::io::Errno;
use storage::{Job, Recovery, StoreError};
use types::Point;

use crate::rig::{LOG_BYTES, PAGE, Rig, intact, open, recovery};
use crate::troubled::{Trouble, Troubled};

/// Each takes one page.
const BATCHES: usize = 3;

/// Returns the end of the log too.
fn start_with_bad_sector(page: usize, errno: Errno) -> (Point, Result<Recovery, StoreError>) {
    let (disk, mut rig) = Rig::new();
    (0..BATCHES).for_each(|_| drop(rig.write(1)));
    let (end, offset) = (rig.state.log.end(), (page * PAGE) as u64);
    drop(rig);
    let trouble =
        Trouble { errno: errno.raw_os_error(), unreadable: offset..offset + 512, ..Trouble::of("log") };
    let store = open(Troubled(disk, Arc::new(Mutex::new(trouble))), LOG_BYTES).unwrap();
    (end, store.run(Job::Recover).map(recovery))
}

#[test]
fn a_bad_sector_beyond_the_end_of_the_log_costs_nothing() {
    for page in BATCHES + 1..LOG_BYTES as usize / PAGE {
        let (end, found) = start_with_bad_sector(page, Errno::IO);
        assert_eq!(intact(found.unwrap()).log.end(), end, "page {page}");
    }
}

#[test]
fn a_bad_sector_that_may_hide_a_batch_is_damage_by_whichever_number_it_is_reported() {
    for errno in [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::REMOTEIO] {
        for page in 0..=BATCHES {
            let found = start_with_bad_sector(page, errno).1;
            assert!(matches!(found, Ok(Recovery::Damaged { .. })), "{errno} in page {page}");
        }
    }
}

#[test]
fn what_the_process_lacks_is_no_damage() {
    for errno in [Errno::ACCESS, Errno::MFILE, Errno::NOMEM] {
        assert!(matches!(start_with_bad_sector(0, errno).1, Err(StoreError::Io { .. })), "{errno}");
    }
}

#[test]
fn a_mount_that_has_lost_its_server_or_its_key_is_no_damage() {
    for errno in [Errno::HOSTDOWN, Errno::CONNABORTED, Errno::NETUNREACH, Errno::SHUTDOWN, Errno::KEYEXPIRED]
    {
        assert!(matches!(start_with_bad_sector(0, errno).1, Err(StoreError::Io { .. })), "{errno}");
    }
}
