//! Reading a voter's two files, and telling a bad sector from a disk that is away.
//!
//! A voter with a damaged file begins blank. If two did so for a fault that passes, the quorum would be gone for good. So a read error is
//! damage only if it lasts, and the disk gives the other file all the while. After any other the voter exits.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::thread;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use crate::timing::BETWEEN_REREADS;

const READS: usize = 5;

/// A missing file is empty. The page cache is passed over, as it says nothing of the disk.
pub(super) fn read_from_disk(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        file => file?,
    };
    _ = fadvise(&file, 0, None, Advice::DontNeed);
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map(|_| bytes)
}

/// Each file's bytes, or none for one that has a bad sector.
pub(super) fn read_both(
    paths: &[PathBuf; 2],
    mut read: impl FnMut(&Path) -> io::Result<Vec<u8>>,
) -> io::Result<[Option<Vec<u8>>; 2]> {
    let mut failures = [0; 2];
    loop {
        let (bad, error, other) = match [read(&paths[0]), read(&paths[1])] {
            [Ok(first), Ok(second)] => return Ok([Some(first), Some(second)]),
            [Err(error), other] => (0, error, other),
            [other, Err(error)] => (1, error, other),
        };
        let named = io::Error::new(error.kind(), format!("{} cannot be read: {error}", paths[bad].display()));
        let is_alone =
            matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
                && failures[1 - bad] == 0;
        let Some(other) = other.ok().filter(|it| is_alone && !it.is_empty()) else { return Err(named) };
        failures[bad] += 1;
        if failures[bad] == READS {
            tracing::error!("{named}");
            let mut files = [None, None];
            files[1 - bad] = Some(other);
            return Ok(files);
        }
        thread::sleep(BETWEEN_REREADS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which files count as sound, if the first reads of each fail so often with this `error`.
    fn sound(error: Errno, mut failing: [usize; 2]) -> Option<[bool; 2]> {
        let paths = ["0", "1"].map(PathBuf::from);
        let read = |path: &Path| {
            let left = &mut failing[usize::from(path == paths[1])];
            let fails = *left > 0;
            *left = left.saturating_sub(1);
            if fails { Err(error.into()) } else { Ok(vec![1]) }
        };
        read_both(&paths, read).ok().map(|files| files.map(|it| it.is_some()))
    }

    #[test]
    fn a_read_error_is_damage_only_if_it_lasts_while_the_other_file_reads() {
        assert_eq!(sound(Errno::IO, [0, usize::MAX]), Some([true, false]));
        assert_eq!(sound(Errno::IO, [1, 0]), Some([true, true]));
        assert_eq!(sound(Errno::IO, [usize::MAX, 1]), None);
        assert_eq!(sound(Errno::ACCESS, [usize::MAX, 0]), None);
    }
}
