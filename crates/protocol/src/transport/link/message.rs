//! What travels in a link's stream: `tag u8 | slot u64 | length u32 | body`.

use types::{Digest, Malformed, Point, Reader, Slot};

/// One message of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// From a sequencer to a replica: all its commands for that shard in the slot.
    Commands(Slot, &'a [u8]),
    /// From a replica to the shard's replicas: the entry is on its disk.
    Durable(Point),
    /// From one replica to a sequencer: the entry is on its disk, and these are the answers to the sequencer's
    /// commands.
    Results(Point, &'a [u8]),
    /// From the other replicas to that sequencer: the digest of their logs there, followed by their answers.
    ResultsDigest(Slot, Digest),
}

impl<'a> Message<'a> {
    const HEAD_BYTES: usize = 13;

    pub(super) fn encode(self, mut write: impl FnMut(&[u8])) {
        let (tag, slot, digest, rest): (u8, _, &[u8], &[u8]) = match self {
            Self::Commands(slot, commands) => (1, slot, &[], commands),
            Self::Durable(point) => (2, point.slot, &point.digest.0.to_le_bytes(), &[]),
            Self::Results(point, results) => (3, point.slot, &point.digest.0.to_le_bytes(), results),
            Self::ResultsDigest(slot, digest) => (4, slot, &digest.0.to_le_bytes(), &[]),
        };
        let mut header = [tag; Message::HEAD_BYTES];
        header[1..9].copy_from_slice(&slot.0.to_le_bytes());
        header[9..].copy_from_slice(&((digest.len() + rest.len()) as u32).to_le_bytes());
        write(&header);
        write(digest);
        write(rest);
    }

    /// The first message of `bytes` and its length, if all of it is there.
    pub(super) fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>, Malformed> {
        let mut reader = Reader::new(bytes);
        let (Ok(tag), Ok(slot), Ok(body)) = (reader.u8(), reader.u64().map(Slot), reader.sized()) else {
            return Ok(None);
        };
        let mut fields = Reader::new(body);
        let mut digest = || fields.u64().map(Digest);
        let message = match tag {
            1 => Self::Commands(slot, body),
            2 => Self::Durable(Point { slot, digest: digest()? }),
            3 => Self::Results(Point { slot, digest: digest()? }, fields.rest()),
            4 => Self::ResultsDigest(slot, digest()?),
            _ => return Err(Malformed("a link carries a message of an unknown kind")),
        };
        Ok(Some((message, Self::HEAD_BYTES + body.len())))
    }
}
