//! What this process knows of versions: the one that its cluster uses, and those that its callers speak.
//!
//! A process belongs to one cluster, and every one of its streams must go by the same version, so this is kept once for all.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use types::{Version, Versions, WrongRelease};

/// A reader or an edge that runs calls at least twice in this time.
pub const CALLER_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// One is enough to hold up an upgrade, and the others only help to find them all.
const MOST_CALLERS: usize = 32;

static IN_USE: AtomicU16 = AtomicU16::new(0);
static OLDER_READERS: Mutex<BTreeMap<OlderReader, Instant>> = Mutex::new(BTreeMap::new());

/// An archiver, a backup, an edge or a reader of the feed that runs an older release than this process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OlderReader {
    /// The name in its certificate.
    pub name: String,
    /// Where it calls from.
    pub host: String,
    /// What it speaks.
    pub speaks: Versions,
}

/// The version in use, if this process has learned it.
pub fn in_use() -> Option<Version> {
    Some(Version(IN_USE.load(Ordering::SeqCst))).filter(|it| it.0 != 0)
}

/// From now on this process talks only with programs that speak `version`, and tells the others why not. It fails if this
/// program is not among them.
pub fn take_up(version: Version) -> Result<(), WrongRelease> {
    Versions::CURRENT.expect(version).map(|()| _ = IN_USE.fetch_max(version.0, Ordering::SeqCst))
}

/// Those that have called lately.
pub fn older_readers() -> Vec<OlderReader> {
    recent().keys().cloned().collect()
}

pub(crate) fn note_reader(name: &str, host: IpAddr, speaks: Versions) {
    if speaks.newest < Versions::CURRENT.newest {
        let (mut readers, reader) =
            (recent(), OlderReader { name: name.into(), host: host.to_string(), speaks });
        if readers.len() < MOST_CALLERS || readers.contains_key(&reader) {
            readers.insert(reader, Instant::now());
        }
    }
}

fn recent() -> MutexGuard<'static, BTreeMap<OlderReader, Instant>> {
    let mut readers = OLDER_READERS.lock().expect("nothing panics while it has this lock");
    readers.retain(|_, called_at| called_at.elapsed() < CALLER_REMEMBERED_FOR);
    readers
}
