//! A *note* is what one reliable channel sends the other, by datagram or on the stream: a header, and perhaps a payload.

use types::gateway::{Framed, Outbox};
use types::{Malformed, Reader};

/// The types of the stream's messages that belong to the datagram transport.
const NOTE: u8 = 64;
const OFFER: u8 = 65;

pub const HEADER_BYTES: usize = 25;

/// All that one end knows. Each note repeats it, so none matters by itself.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// Whether the writer wants a note back at once, by the same way.
    pub asks: bool,
    /// How often the gateway has opened or closed the datagram transport. It is open while this is odd.
    pub switches: u32,
    /// How many payloads the writer has sent, up to the one in this note if there is one. They count from 0.
    pub sent: u64,
    /// How many it knows the reader to have sent.
    pub known: u64,
    /// Bit `i` says that it lacks payload `known - 1 - i`.
    pub missing: u32,
}

impl Header {
    #[inline]
    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0] = self.asks.into();
        bytes[1..5].copy_from_slice(&self.switches.to_le_bytes());
        bytes[5..13].copy_from_slice(&self.sent.to_le_bytes());
        bytes[13..21].copy_from_slice(&self.known.to_le_bytes());
        bytes[21..].copy_from_slice(&self.missing.to_le_bytes());
        bytes
    }

    pub fn write_to_stream(self, payload: &[u8], stream: &mut Outbox) {
        stream.push_message(NOTE, &[&self.encode(), payload]);
    }
}

#[inline]
pub fn decode(note: &[u8]) -> Result<(Header, Option<Framed<'_>>), Malformed> {
    let mut reader = Reader::new(note);
    let header = Header {
        asks: reader.u8()? != 0,
        switches: reader.u32()?,
        sent: reader.u64()?,
        known: reader.u64()?,
        missing: reader.u32()?,
    };
    let mut rest = reader.rest();
    let payload = Framed::take(&mut rest)?;
    if !rest.is_empty() || payload.is_some_and(|payload| !payload.is_batch()) {
        return Err(Malformed("a note holds something other than one batch"));
    }
    Ok((header, payload))
}

/// Tells a gateway that it may use datagrams, and with which number they must begin.
pub fn offer(number: u64, stream: &mut Outbox) {
    stream.push_message(OFFER, &[&number.to_le_bytes()]);
}

/// A message of the stream, sorted by whom it is for.
#[derive(Clone, Copy, Debug)]
pub enum Streamed<'a> {
    /// See [`offer`].
    Offer(u64),
    /// For the reliable channel.
    Note(&'a [u8]),
    /// For the code above.
    Other(Framed<'a>),
}

impl<'a> Streamed<'a> {
    /// Looks no further into a message than the datagram transport must.
    #[inline]
    pub fn sort(message: Framed<'a>) -> Result<Self, Malformed> {
        Ok(match message.kind() {
            OFFER => Self::Offer(Reader::new(message.fields()).u64()?),
            NOTE => Self::Note(message.fields()),
            _ => Self::Other(message),
        })
    }
}
