//! What `status` says of the continuous backup, whose follower tells a few processes how far it has got.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use server::Restorable;
use types::{Slot, UnixTime};

use super::Overview;
use crate::output::date;

const BEHIND_AFTER: Duration = Duration::from_secs(30);
const GAP_IS_NEWS_FOR: Duration = Duration::from_secs(3_600);

impl Overview<'_> {
    fn backup(&self) -> Option<Restorable> {
        let reports = self.nodes.iter().chain(&self.spares).filter_map(|(_, found)| found.as_ref().ok());
        reports.filter_map(|report| report.backup).max_by_key(|it| it.slot)
    }

    fn restorable(&self) -> Option<Restorable> {
        self.backup().filter(|it| it.slot > Slot(0))
    }

    /// A line under the heading, if there is a continuous backup.
    pub(super) fn line_on_backup(&self) -> String {
        let line = |it: Restorable| {
            format!("\nThe backup can be restored up to slot {}, at {}", it.slot, date(it.time))
        };
        self.restorable().map(line).unwrap_or_default()
    }

    pub(super) fn backup_to_json(&self) -> Value {
        json!(self.restorable().map(|it| {
            json!({ "slot": it.slot, "time_millis": it.time.millis(), "last_gap_millis": it.last_gap.map(UnixTime::millis) })
        }))
    }

    pub(super) fn notes_on_backup(&self) -> Vec<String> {
        let Some(Restorable { slot, time, last_gap }) = self.backup() else { return Vec::new() };
        if slot == Slot(0) {
            return vec![
                "the continuous backup cannot be restored until its follower has copied every shard".into(),
            ];
        }
        let now = UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default();
        let behind = (now - time > BEHIND_AFTER).then(|| {
            let lag = (now - time).as_secs();
            format!(
                "the backup is {lag} s behind; see that `clockwork backup --follow` runs, and read its log"
            )
        });
        let gap = last_gap.filter(|&it| now - it < GAP_IS_NEWS_FOR);
        behind
            .into_iter()
            .chain(gap.map(|it| format!("the backup has a gap, which ended or was found at {}", date(it))))
            .collect()
    }
}
