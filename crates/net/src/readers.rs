//! Which streams of backups and of the feed's readers get a line in the log.
//!
//! Each does, unless its holder keeps opening them from one host, as an archiver does every second to see whom it reaches.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// A reader that has opened no stream for this long is taken for a new one.
const QUIET: Duration = Duration::from_secs(3);
/// One that is never quiet gets so many lines in each `PERIOD`.
const MOST_LINES: u32 = 8;
const PERIOD: Duration = Duration::from_secs(3_600);

#[derive(Default)]
pub(crate) struct Readers(BTreeMap<(String, IpAddr), Streams>);

struct Streams {
    first: Instant,
    last: Instant,
    count: u32,
}

impl Readers {
    /// Notes a new stream of the holder of this `name`.
    pub(crate) fn is_worth_a_line(&mut self, name: &str, host: IpAddr, now: Instant) -> bool {
        self.0.retain(|_, it| now - it.last < QUIET && now - it.first < PERIOD);
        let streams =
            self.0.entry((name.into(), host)).or_insert(Streams { first: now, last: now, count: 0 });
        (streams.last, streams.count) = (now, streams.count.saturating_add(1));
        streams.count <= MOST_LINES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_keeps_calling_does_not_flood_the_log_or_hide_another() {
        let (mut readers, began, host) = (Readers::default(), Instant::now(), IpAddr::from([192, 0, 2, 1]));
        let mut lines = [0, 0];
        for second in 0..3_600 {
            let now = began + Duration::from_secs(second);
            lines[0] += u32::from(readers.is_worth_a_line("archiver", host, now));
            lines[1] += u32::from(second % 10 == 0 && readers.is_worth_a_line("settlement", host, now));
        }
        assert_eq!(lines, [MOST_LINES, 360]);
    }
}
