//! The one system call that `rustix` does not offer.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Has the kernel start to write the file's changed pages. It waits for none of them, and flushes no cache of the disk.
pub(super) fn start(file: &File) -> io::Result<()> {
    // SAFETY: the call takes no pointer, and the descriptor is open for as long as `file` is borrowed.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
