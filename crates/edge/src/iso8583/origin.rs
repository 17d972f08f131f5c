//! The request ID that a message's own fields give.
//!
//! Two messages must come to the same ID exactly when one repeats the other, at whichever edge they arrive, and
//! a reversal must come to its original's. So the ID is made only of what a reversal quotes in field 90, and
//! the terminal, because terminals under one acquirer often count their trace numbers each for itself.
//!
//! An ID begins with a time, and field 7 has no year. It gets the year that puts it nearest to now. The ledger
//! takes only IDs within minutes of now, so edges agree on that year even when their clocks are months apart.

use time::{Date, Month, UtcDateTime};
use types::{RequestId, UnixTime};
use xxhash_rust::xxh3::xxh3_128;

use super::field::Field;
use super::message::{Flaw, Message, MessageType, number};

/// What names a message.
#[derive(Debug)]
pub(super) struct Origin<'a> {
    message_type: MessageType,
    trace: u64,
    sent_millis: u64,
    acquirer: u64,
    terminal: &'a [u8],
}

impl<'a> Origin<'a> {
    /// That of `message` itself.
    pub(super) fn own(message: &'a Message, now: UnixTime) -> Result<Self, Flaw> {
        let sent_at = message.number(Field::SENT_AT)?;
        Ok(Self {
            message_type: message.message_type,
            trace: message.number(Field::TRACE)?,
            sent_millis: nearest_millis(sent_at, now).ok_or(Flaw::NoSuchTime(Field::SENT_AT))?,
            acquirer: message.get(Field::ACQUIRER).map_or(Ok(0), |_| message.number(Field::ACQUIRER))?,
            terminal: terminal(message),
        })
    }

    /// That of the earlier message which field 90 quotes.
    pub(super) fn quoted(message: &'a Message, now: UnixTime) -> Result<Self, Flaw> {
        let quote = message.get(Field::ORIGINAL).ok_or(Flaw::Missing(Field::ORIGINAL))?;
        let part = |from: usize, to: usize| number(&quote[from..to]).ok_or(Flaw::NotDigits(Field::ORIGINAL));
        Ok(Self {
            message_type: MessageType(part(0, 4)? as u16),
            trace: part(4, 10)?,
            sent_millis: nearest_millis(part(10, 20)?, now).ok_or(Flaw::NoSuchTime(Field::ORIGINAL))?,
            acquirer: part(20, 31)?,
            terminal: terminal(message),
        })
    }

    /// Whether it is an 0100 or an 0120, the messages that place a hold.
    pub(super) fn is_authorization(&self) -> bool {
        naming_type(self.message_type) == MessageType(100)
    }

    pub(super) fn is_repeat(&self) -> bool {
        self.message_type != self.message_type.without_repeat()
    }

    pub(super) fn id(&self) -> RequestId {
        self.id_as(naming_type(self.message_type))
    }

    /// The ID under which earlier releases posted the 0220 of a 0200 that they had declined.
    pub(super) fn former_id(&self) -> Option<RequestId> {
        (naming_type(self.message_type) == MessageType(200)).then(|| self.id_as(MessageType(220)))
    }

    /// The ID of the 0100 that has its fields, which is how a clearing row names any message.
    pub(super) fn id_in_rows(&self) -> RequestId {
        self.id_as(MessageType(100))
    }

    /// Edges of different versions must agree on this, so it can never change.
    fn id_as(&self, message_type: MessageType) -> RequestId {
        let Self { trace, sent_millis, acquirer, terminal, .. } = self;
        let mut name = format!("{:04}{trace:06}{acquirer:011}", message_type.0).into_bytes();
        name.extend_from_slice(terminal);
        RequestId::new(*sent_millis, xxh3_128(&name))
    }
}

/// The ID of the 0100 or 0200 that had these fields 7, 11, 32 and 41, within half a year of `now`. For an 0220 it is the one
/// that earlier releases used if they had declined its 0200.
pub fn message_id(
    message_type: u16,
    sent_at: u64,
    trace: u64,
    acquirer: u64,
    terminal: &[u8],
    now: UnixTime,
) -> Option<RequestId> {
    let (message_type, sent_millis) = (MessageType(message_type), nearest_millis(sent_at, now)?);
    Some(
        Origin { message_type, trace, sent_millis, acquirer, terminal: terminal.trim_ascii() }
            .id_as(message_type),
    )
}

/// The ID of a message that is sent at about `now`.
pub fn request_id(message: &Message, now: UnixTime) -> Result<RequestId, Flaw> {
    Ok(Origin::own(message, now)?.id())
}

/// Field 7 for a message that is sent at `time`.
pub fn sent_at(time: UnixTime) -> String {
    let time = calendar(time);
    let (hour, minute, second) = time.as_hms();
    format!("{:02}{:02}{hour:02}{minute:02}{second:02}", u8::from(time.month()), time.day())
}

/// A sender that gets no response to a request may send it again as an advice: 0100 as 0120, and so on.
fn naming_type(message_type: MessageType) -> MessageType {
    match message_type.without_repeat() {
        MessageType(advice @ (120 | 220 | 420)) => MessageType(advice - 20),
        other => other,
    }
}

fn terminal(message: &Message) -> &[u8] {
    message.get(Field::TERMINAL).unwrap_or_default().trim_ascii()
}

/// The Unix millisecond, nearest to `now`, that reads `MMDDhhmmss`.
fn nearest_millis(stamp: u64, now: UnixTime) -> Option<u64> {
    let [month, day, hour, minute, second] =
        [8, 6, 4, 2, 0].map(|place| (stamp / 10_u64.pow(place) % 100) as u8);
    let in_year = |year| {
        let date = Date::from_calendar_date(year, Month::try_from(month).ok()?, day).ok()?;
        u64::try_from(date.with_hms(hour, minute, second).ok()?.as_utc().unix_timestamp() * 1_000).ok()
    };
    let year = calendar(now).year();
    (year - 1..=year + 1).filter_map(in_year).min_by_key(|millis| millis.abs_diff(now.millis()))
}

fn calendar(time: UnixTime) -> UtcDateTime {
    UtcDateTime::from_unix_timestamp_nanos(time.0.into()).expect("64 bits of nanoseconds end in 2554")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NEW_YEAR_2028: u64 = 1_830_297_600;
    const DAY: u64 = 86_400;

    fn at(seconds: u64) -> UnixTime {
        UnixTime(0) + Duration::from_secs(seconds)
    }

    fn payment(message_type: u16, sent: u64) -> Message {
        let mut message = Message::new(MessageType(message_type));
        message.set(Field::SENT_AT, sent_at(at(sent)));
        message.set(Field::TRACE, "000007");
        message.set(Field::ACQUIRER, "4711");
        message.set(Field::TERMINAL, "TILL 1  ");
        message
    }

    #[test]
    fn a_repeat_and_a_reversal_find_the_original_across_midnight_new_year_and_leap_day() {
        for midnight in [0, 1, 59, 60, 366].map(|day| NEW_YEAR_2028 + day * DAY) {
            // The sender's clock may be on either side of the edge's.
            for (sent, seen) in [(midnight - 1, midnight + 30), (midnight + 1, midnight - 30)] {
                let id = request_id(&payment(100, sent), at(sent)).unwrap();
                assert_eq!(id.millis(), sent * 1_000);
                assert_eq!(request_id(&payment(101, sent), at(seen)), Ok(id));
                let mut reversal = payment(420, seen);
                reversal.set(Field::TRACE, "000008");
                reversal
                    .set(Field::ORIGINAL, format!("0100000007{}{:011}{:011}", sent_at(at(sent)), 4711, 0));
                assert_eq!(Origin::quoted(&reversal, at(seen)).unwrap().id(), id);
            }
        }
    }

    #[test]
    fn a_request_that_comes_again_as_an_advice_keeps_its_name() {
        let id = |message_type| request_id(&payment(message_type, NEW_YEAR_2028), at(NEW_YEAR_2028)).unwrap();
        assert_eq!([id(120), id(121)], [id(100); 2]);
        assert_eq!([id(220), id(221), id(420), id(421)], [id(200), id(200), id(400), id(400)]);
    }

    #[test]
    fn each_naming_field_tells_payments_apart() {
        let id = |message: &Message| request_id(message, at(NEW_YEAR_2028)).unwrap();
        let first = payment(100, NEW_YEAR_2028);
        assert_ne!(id(&payment(200, NEW_YEAR_2028)), id(&first));
        assert_ne!(id(&payment(100, NEW_YEAR_2028 + 1)), id(&first));
        for (field, value) in
            [(Field::TRACE, "000008"), (Field::ACQUIRER, "4712"), (Field::TERMINAL, "TILL 2  ")]
        {
            let mut other = first.clone();
            other.set(field, value);
            assert_ne!(id(&other), id(&first), "{field}");
        }
    }

    #[test]
    fn the_id_is_the_same_in_every_version() {
        let id = RequestId(0x01aa263d_00001ae9_79c53548_4921c64c);
        assert_eq!(request_id(&payment(100, NEW_YEAR_2028), at(NEW_YEAR_2028)), Ok(id));
    }

    #[test]
    fn a_day_that_no_near_year_has_is_no_time() {
        for stamp in [230_120_000, 1_301_120_000, 101_240_000, 0] {
            assert_eq!(nearest_millis(stamp, at(NEW_YEAR_2028)), None);
        }
    }
}
