//! How far the continuous backup has got, as its follower tells this process.
//!
//! Nothing is decided by it. It is kept here so that `status`, the status page and the metrics need no access to the backup's place, and go on
//! showing its age after the follower has died.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use net::metrics::Exposition;
use serde::{Deserialize, Serialize};
use types::{Slot, UnixTime};

/// A follower calls four times a second. What it has not repeated for this long gives way to any other word.
const STANDS_FOR: Duration = Duration::from_secs(2);

/// With when it was told.
static LATEST: Mutex<Option<(Restorable, Instant)>> = Mutex::new(None);

/// The latest moment that a continuous backup can restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restorable {
    /// Its slot, or 0 until the first bases have been copied.
    pub slot: Slot,
    /// What the wall clocks said then.
    pub time: UnixTime,
    /// When the latest gap between the kept moments ended, or damage that costs some of them was found.
    pub last_gap: Option<UnixTime>,
}

impl Restorable {
    /// Adds its metrics to a page.
    pub fn render(&self, page: &mut Exposition) {
        let seconds = |time: UnixTime| time.millis() as f64 / 1e3;
        let help = "What the clocks said at the latest moment that the continuous backup can restore, or 0 if it has none";
        page.gauge("backup_restorable_timestamp_seconds", help, seconds(self.time));
        let help = "When the latest gap between the kept moments ended or was found, or 0 if there is none";
        page.gauge("backup_gap_timestamp_seconds", help, self.last_gap.map_or(0.0, seconds));
    }
}

/// Of several followers, the one that has got furthest counts. A follower that finds damage takes its word back.
pub(crate) fn note(told: Restorable) {
    let mut latest = LATEST.lock().expect("nothing panics while it has this lock");
    if latest.is_none_or(|(known, since)| known.slot <= told.slot || since.elapsed() > STANDS_FOR) {
        *latest = Some((told, Instant::now()));
    }
}

/// `None` if no follower has called since this process started.
pub(crate) fn latest() -> Option<Restorable> {
    LATEST.lock().expect("nothing panics while it has this lock").map(|(it, _)| it)
}
