//! How a row names a purchase from before there were life-cycle IDs: by fields 7, 11, 32 and 41 of its message.

use std::fmt;

use time::{Date, Month, UtcDateTime};
use types::{RequestId, UnixTime};
use xxhash_rust::xxh3::xxh3_128;

/// Field 7 has no year, and may be this far ahead of the clock.
const MOST_MILLIS_AHEAD: u64 = 2 * 86_400_000;

/// Those fields. Its text is the note of the row's exception.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quote {
    pub sent_at: u64,
    pub trace: u64,
    pub acquirer: u64,
    pub terminal: String,
}

impl Quote {
    /// The ID that the last release gave an 0100 with these fields, in the year before `now`.
    pub fn id(&self, now: UnixTime) -> Option<RequestId> {
        let [month, day, hour, minute, second] =
            [8, 6, 4, 2, 0].map(|place| (self.sent_at / 10_u64.pow(place) % 100) as u8);
        let in_year = |year| {
            let date = Date::from_calendar_date(year, Month::try_from(month).ok()?, day).ok()?;
            u64::try_from(date.with_hms(hour, minute, second).ok()?.as_utc().unix_timestamp() * 1_000).ok()
        };
        let year = UtcDateTime::from_unix_timestamp_nanos(now.0.into()).ok()?.year();
        let mut times = [year + 1, year, year - 1].into_iter().filter_map(in_year);
        Some(self.id_as(100, times.find(|&millis| millis <= now.millis() + MOST_MILLIS_AHEAD)?))
    }

    /// The IDs of the other messages that may have had the fields of the 0100 with this `id`.
    pub fn other_ids(&self, id: RequestId) -> [RequestId; 2] {
        [200, 220].map(|message_type| self.id_as(message_type, id.millis()))
    }

    fn id_as(&self, message_type: u16, millis: u64) -> RequestId {
        let Self { trace, acquirer, terminal, .. } = self;
        RequestId::new(
            millis,
            xxh3_128(format!("{message_type:04}{trace:06}{acquirer:011}{terminal}").as_bytes()),
        )
    }

    pub fn in_note(note: &str) -> Option<Self> {
        let (sent_at, rest) = note.strip_prefix("sent_at ")?.split_once(", trace ")?;
        let (trace, rest) = rest.split_once(", acquirer ")?;
        let (acquirer, terminal) = rest.split_once(", terminal ")?;
        let [sent_at, trace, acquirer] = [sent_at, trace, acquirer].map(|number| number.parse().ok());
        Some(Self { sent_at: sent_at?, trace: trace?, acquirer: acquirer?, terminal: terminal.into() })
    }
}

impl fmt::Display for Quote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sent_at, trace, acquirer, terminal } = self;
        write!(f, "sent_at {sent_at:010}, trace {trace:06}, acquirer {acquirer}, terminal {terminal}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quote_gives_the_ids_that_the_last_release_gave_its_messages() {
        let quote = Quote { sent_at: 108_130_959, trace: 1, acquirer: 4711, terminal: "TILL 1".into() };
        let hold = quote.id(UnixTime(1_800_000_000_000_000_000)).unwrap();
        assert_eq!(hold, RequestId(0x01a2f56b9858e4a6480c3f7f445f3f78));
        assert_eq!(quote.other_ids(hold)[0], RequestId(0x01a2f56b985885aab7ea5955fe821da9));
    }

    #[test]
    fn a_quote_is_of_the_last_year_and_survives_its_note() {
        const NEW_YEAR_2028: UnixTime = UnixTime(1_830_297_600_000_000_000);
        for (sent_at, days) in [(601_000_000, -214), (110_000_000, -356), (102_000_000, 1)] {
            let quote = Quote { sent_at, trace: 1, acquirer: 4711, terminal: "TILL, 1".into() };
            let expected = NEW_YEAR_2028.millis().strict_add_signed(days * 86_400_000);
            assert_eq!(quote.id(NEW_YEAR_2028).unwrap().millis(), expected);
            assert_eq!(Quote::in_note(&quote.to_string()), Some(quote));
        }
    }
}
