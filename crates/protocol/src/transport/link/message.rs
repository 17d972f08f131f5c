//! What travels in a link's stream: `tag u8 | slot or attempt u64 | length u32 | body`.

use types::{Clocks, Digest, Malformed, Outcome, Point, Position, Reader, Slot};

use crate::Reply;

/// One message of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// From a member to the others: all its sequencer's commands in the slot.
    Commands(Slot, &'a [u8]),
    /// From a member to the others: the entry is on its disk.
    Durable(Point),
    /// From a member to a sequencer: the entry is on its disk, and this is the digest of its log there, followed by its
    /// answers to that sequencer's commands.
    ResultsDigest(Slot, Digest),
    /// From a replica to the other replicas: it has applied the log up to this slot, with these further
    /// [digests of results](types::Decided). It is written as the `ResultsDigest` of slot 0, which releases up to 0.3 pass over.
    Decided(Slot, &'a [u8]),
    /// From a member to the replicas: its [pledges](crate::Pledges) up to the first slot are on its disk, and it has waived the
    /// entries up to the second. Since version 17.
    Pledged(Slot, Slot),
    /// From a replica to the others, as an epoch begins: the pledges in its log. Since version 17.
    Pledges(&'a [u8]),
    /// From the first replica to the other members, ahead of its commands in the slot: the digests that the entry records. Since version 16.
    Record(Slot, &'a [u8]),
    /// From a member to the others, ahead of its commands in the slot: what the clocks say. Since version 17.
    Clocks(Slot, Clocks),
    /// From a replica to the others: who has sent most through its routers.
    TopSenders(types::TopSenders),
    /// From a router to a replica: the number of an attempt, what has been [refused](crate::Batch::refused), and its requests.
    Requests(u64, u32, &'a [u8]),
    /// From a replica to a router: how that attempt ended.
    Reply(u64, Reply<&'a [u8]>),
    /// From a replica or a standby to a router: its [`SplitNews`](crate::transport::SplitNews), tagged.
    Splits(&'a [u8]),
}

const COMMANDS: u8 = 1;
const DURABLE: u8 = 2;
const RESULTS_DIGEST: u8 = 3;
const REQUESTS: u8 = 4;
const APPLIED: u8 = 5;
const UNDECIDED: u8 = 6;
const TOP_SENDERS: u8 = 7;
const SPLITS: u8 = 8;
const RECORD: u8 = 9;
const CLOCKS: u8 = 10;
const PLEDGED: u8 = 11;
const PLEDGES: u8 = 12;
const HEADER_BYTES: usize = 13;

impl<'a> Message<'a> {
    pub(super) fn encode(self, mut write: impl FnMut(&[u8])) {
        let mut send = |tag, number: u64, body: &[&[u8]]| {
            let mut header = [tag; HEADER_BYTES];
            header[1..9].copy_from_slice(&number.to_le_bytes());
            header[9..]
                .copy_from_slice(&(body.iter().map(|part| part.len()).sum::<usize>() as u32).to_le_bytes());
            write(&header);
            body.iter().for_each(|part| write(part));
        };
        match self {
            Self::Commands(slot, commands) => send(COMMANDS, slot.0, &[commands]),
            Self::Durable(point) => send(DURABLE, point.slot.0, &[&point.digest.0.to_le_bytes()]),
            Self::ResultsDigest(slot, digest) => send(RESULTS_DIGEST, slot.0, &[&digest.0.to_le_bytes()]),
            Self::Decided(slot, digests) => send(RESULTS_DIGEST, 0, &[&slot.0.to_le_bytes(), digests]),
            Self::Pledged(slot, waived) => send(PLEDGED, slot.0, &[&waived.0.to_le_bytes()]),
            Self::Pledges(digests) => send(PLEDGES, 0, &[digests]),
            Self::Record(slot, digests) => send(RECORD, slot.0, &[digests]),
            Self::Clocks(slot, clocks) => send(CLOCKS, slot.0, &[&clocks.to_bytes()]),
            Self::TopSenders(senders) => send(TOP_SENDERS, 0, &[&senders.encode()]),
            Self::Splits(news) => send(SPLITS, 0, &[news]),
            Self::Requests(attempt, refused, requests) => {
                send(REQUESTS, attempt, &[&refused.to_le_bytes(), requests])
            }
            Self::Reply(attempt, Reply::Undecided(outcome)) => send(UNDECIDED, attempt, &[&[outcome.0]]),
            Self::Reply(attempt, Reply::Applied { first, results, was_framed_before }) => {
                let [slot, place] = [first.slot.0, first.place].map(u64::to_le_bytes);
                send(APPLIED, attempt, &[&slot, &place, &[was_framed_before.into()], results]);
            }
        }
    }

    /// The first message of `bytes` and its length, if all of it is there.
    pub(super) fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>, Malformed> {
        let mut reader = Reader::new(bytes);
        let (Ok(tag), Ok(number), Ok(body)) = (reader.u8(), reader.u64(), reader.sized()) else {
            return Ok(None);
        };
        let mut fields = Reader::new(body);
        let message = match tag {
            COMMANDS => Self::Commands(Slot(number), body),
            DURABLE => Self::Durable(Point { slot: Slot(number), digest: Digest(fields.u64()?) }),
            PLEDGED => Self::Pledged(Slot(number), Slot(fields.u64()?)),
            PLEDGES => Self::Pledges(body),
            RECORD => Self::Record(Slot(number), body),
            CLOCKS => Self::Clocks(Slot(number), Clocks::decode(&mut fields)?),
            RESULTS_DIGEST if number == 0 => Self::Decided(Slot(fields.u64()?), fields.rest()),
            RESULTS_DIGEST => Self::ResultsDigest(Slot(number), Digest(fields.u64()?)),
            TOP_SENDERS => Self::TopSenders(types::TopSenders::decode(&mut fields)?),
            REQUESTS => Self::Requests(number, fields.u32()?, fields.rest()),
            APPLIED => Self::Reply(number, Self::decode_applied(fields)?),
            UNDECIDED => Self::Reply(number, Reply::Undecided(Outcome(fields.u8()?))),
            SPLITS => Self::Splits(body),
            _ => return Err(Malformed("a link carries a message of an unknown kind")),
        };
        Ok(Some((message, HEADER_BYTES + body.len())))
    }

    fn decode_applied(mut fields: Reader<'a>) -> Result<Reply<&'a [u8]>, Malformed> {
        let (first, was_framed_before) =
            (Position { slot: Slot(fields.u64()?), place: fields.u64()? }, fields.u8()? != 0);
        if first.place > i64::MAX.cast_unsigned() {
            return Err(Malformed("a reply names a place that no shard has"));
        }
        Ok(Reply::Applied { first, results: fields.rest(), was_framed_before })
    }
}

#[cfg(test)]
mod tests {
    use std::{env, fs};

    use super::*;

    /// `cargo xtask samples` writes the sample.
    #[test]
    fn messages_have_the_same_bytes_as_their_version_had() {
        let (slot, digest, first) = (Slot(1), Digest(2), Position { slot: Slot(3), place: 4 });
        let senders = types::TopSenders::decode(&mut Reader::new(&[5; 256])).unwrap();
        let mut bytes = Vec::new();
        for message in [
            Message::Commands(slot, b"commands"),
            Message::Durable(Point { slot, digest }),
            Message::ResultsDigest(slot, digest),
            Message::TopSenders(senders),
            Message::Requests(6, 9, b"requests"),
            Message::Reply(7, Reply::Undecided(Outcome::OVERLOADED)),
            Message::Reply(8, Reply::Applied { first, results: b"results", was_framed_before: true }),
        ] {
            message.encode(|part| bytes.extend_from_slice(part));
        }
        let folder =
            format!("{}/../../testing/formats/{}", env!("CARGO_MANIFEST_DIR"), types::Version::CURRENT);
        let path = format!("{folder}/link-messages");
        if env::var_os("CLOCKWORK_WRITE_SAMPLES").is_some() {
            fs::create_dir_all(folder).and_then(|()| fs::write(&path, &bytes)).unwrap();
        }
        assert_eq!(fs::read(path).unwrap(), bytes);
    }
}
