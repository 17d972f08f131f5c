//! Named points at which a test can hold a thread of a real process, or fail its call.
//!
//! The variable `CLOCKWORK_POINTS` names a folder. A test arms a point by listening there on a Unix socket with the point's name. A thread
//! that gets to the point connects, sends a line of details, and waits until the test hangs up. If the test has sent a byte, the call
//! fails with that `errno`. So the test knows which of its faults have fired, and a test that dies holds nobody.
//! `testing/launcher/points.py` is its end, and lists the points.
//!
//! Without the feature `points`, [`at`] does nothing, and none of this is compiled.

use std::fmt::Display;
use std::io;

/// Waits here for as long as a test says. Where no call can fail, ignore the result.
#[inline]
pub fn at(point: impl Display, details: impl Display) -> io::Result<()> {
    #[cfg(feature = "points")]
    if let Some(folder) = &*asking::FOLDER {
        return asking::ask(folder, &point, &details);
    }
    _ = (point, details);
    Ok(())
}

#[cfg(feature = "points")]
mod asking {
    use std::fmt::Display;
    use std::io::{self, Read, Write};
    use std::os::unix::net::UnixStream;
    use std::path::{Path, PathBuf};
    use std::sync::LazyLock;

    pub static FOLDER: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("CLOCKWORK_POINTS").map(PathBuf::from));

    #[cold]
    pub fn ask(folder: &Path, point: &dyn Display, details: &dyn Display) -> io::Result<()> {
        let mut errno = [0];
        let reply = UnixStream::connect(folder.join(point.to_string())).and_then(|mut test| {
            test.write_all(format!("{details}\n").as_bytes())?;
            test.read_exact(&mut errno)
        });
        reply.map_or(Ok(()), |()| Err(io::Error::from_raw_os_error(errno[0].into())))
    }

    #[cfg(test)]
    mod tests {
        use std::io::{BufRead, BufReader};
        use std::os::unix::net::UnixListener;
        use std::thread;

        use super::*;

        #[test]
        fn a_thread_passes_other_points_and_waits_at_an_armed_one_for_its_outcome() {
            let folder = tempfile::tempdir().unwrap();
            let armed = UnixListener::bind(folder.path().join("armed")).unwrap();
            ask(folder.path(), &"other", &"").unwrap();
            for errno in [None, Some(5)] {
                thread::scope(|scope| {
                    let asking = scope.spawn(|| ask(folder.path(), &"armed", &"details"));
                    let (mut stream, mut line) = (armed.accept().unwrap().0, String::new());
                    BufReader::new(&stream).read_line(&mut line).unwrap();
                    assert_eq!((&*line, asking.is_finished()), ("details\n", false));
                    stream.write_all(errno.as_slice()).unwrap();
                    drop(stream);
                    let outcome = asking.join().unwrap().err().and_then(|it| it.raw_os_error());
                    assert_eq!(outcome, errno.map(i32::from));
                });
            }
        }
    }
}
