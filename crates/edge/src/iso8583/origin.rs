//! The ID that the previous release gave a message, by which old clearing rows name their holds.

use time::{Date, Month, UtcDateTime};
use types::{RequestId, UnixTime};
use xxhash_rust::xxh3::xxh3_128;

/// The ID of the 0100 or 0200 that had these fields 7, 11, 32 and 41, within half a year of `now`.
pub fn message_id(
    message_type: u16,
    sent_at: u64,
    trace: u64,
    acquirer: u64,
    terminal: &[u8],
    now: UnixTime,
) -> Option<RequestId> {
    let name =
        [format!("{message_type:04}{trace:06}{acquirer:011}").as_bytes(), terminal.trim_ascii()].concat();
    Some(RequestId::new(nearest_millis(sent_at, now)?, xxh3_128(&name)))
}

/// The Unix millisecond, nearest to `now`, that reads `MMDDhhmmss`.
fn nearest_millis(stamp: u64, now: UnixTime) -> Option<u64> {
    let [month, day, hour, minute, second] =
        [8, 6, 4, 2, 0].map(|place| (stamp / 10_u64.pow(place) % 100) as u8);
    let in_year = |year| {
        let date = Date::from_calendar_date(year, Month::try_from(month).ok()?, day).ok()?;
        u64::try_from(date.with_hms(hour, minute, second).ok()?.as_utc().unix_timestamp() * 1_000).ok()
    };
    let year = UtcDateTime::from_unix_timestamp_nanos(now.0.into()).ok()?.year();
    (year - 1..=year + 1).filter_map(in_year).min_by_key(|millis| millis.abs_diff(now.millis()))
}
