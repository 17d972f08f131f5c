//! How a member of the cluster's own etcd starts when its folder may be old.
//!
//! etcd's leader remembers how much each member has confirmed, and a member that turns out to have less ends at once. So does one
//! whose ID has been removed since. Nothing in the folder shows either, and a process that has become etcd can do nothing about it.
//! So while the others may have a leader, etcd first runs on trial, as a child, until it has caught up or has said that it cannot.
//!
//! A member that cannot has itself [added anew](super::empty_folder::rejoin). Only a majority of the others can grant that, so its
//! folder is then not the only good one. It is kept all the same.

use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use config::EtcdMember;
use net::TimedStream;

use super::member::Member;
use crate::CALL_TIMEOUT;

/// What etcd logs when the leader knows of more than its log has, and when its ID is no longer a member's.
const SIGNS_OF_AGE: [&str; 2] =
    ["Was the raft log corrupted, truncated, or lost?", "has been permanently removed"];
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);

/// Whether the `others` may have a leader without this member. One that is elected later has no memory of it.
pub fn may_have_leader(others: &[&EtcdMember]) -> bool {
    let may_run = |member: &EtcdMember| {
        let address = member.url.address().resolve();
        let socket = address.and_then(|it| TimedStream::connect(it, Instant::now() + CALL_TIMEOUT));
        !socket.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    };
    2 * others.iter().filter(|member| may_run(member)).count() > others.len() + 1
}

/// Runs `etcd`, which `member` reaches, until it has caught up or has ended. Returns whether it has found its folder too old.
///
/// A sign counts only if etcd ends by itself, since its log also quotes what any stranger says at its ports.
pub fn is_too_old(etcd: &mut Command, member: &Member, mut meanwhile: impl FnMut()) -> io::Result<bool> {
    let mut trial = etcd.stderr(Stdio::piped()).spawn()?;
    let log = watch_log(&mut trial);
    while !log.is_finished() && !has_caught_up(member) {
        meanwhile();
        thread::sleep(BETWEEN_LOOKS);
    }
    let has_ended = log.is_finished();
    trial.kill()?;
    trial.wait()?;
    Ok(log.join().expect("reading a log does not panic") && has_ended)
}

/// Passes the log on until it ends. Returns whether it had a sign of age.
fn watch_log(trial: &mut Child) -> thread::JoinHandle<bool> {
    let log = BufReader::new(trial.stderr.take().expect("it is piped"));
    thread::spawn(move || {
        log.split(b'\n').map_while(Result::ok).fold(false, |had_sign, line| {
            let line = String::from_utf8_lossy(&line);
            _ = writeln!(io::stderr(), "{line}");
            had_sign || SIGNS_OF_AGE.iter().any(|sign| line.contains(sign))
        })
    })
}

/// A member answers a read of any key only once it has all that the leader has committed.
fn has_caught_up(member: &Member) -> bool {
    member.post("/v3/kv/range", r#"{"key": "AA=="}"#, Instant::now() + CALL_TIMEOUT).is_ok()
}

/// Leaves `folder` empty as etcd sees it. The folder itself stays, as it may be a mount point.
pub fn set_aside(folder: &Path) -> io::Result<()> {
    let since = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let aside = folder.join(format!("member.old-{}", since.as_millis()));
    fs::rename(folder.join("member"), &aside)?;
    tracing::warn!("this member rejoins etcd as a new one; what it had is in {}", aside.display());
    Ok(())
}
