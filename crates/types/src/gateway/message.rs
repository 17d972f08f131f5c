//! The messages of each direction: a type byte, then its fields.

use std::time::Duration;

use super::{Batch, Outbox};
use crate::{Answer, ClusterId, Malformed, Reader, Request};

const MAGIC: [u8; 8] = *b"CLOCKWRK";

const HELLO: u8 = 1;
pub(super) const REQUESTS: u8 = 2;
const PING: u8 = 3;

const GOODBYE: u8 = 128;
const WELCOME: u8 = 129;
pub(super) const ANSWERS: u8 = 130;
const PONG: u8 = 131;
const SERVING: u8 = 132;
const SEND_WINDOW: u8 = 133;

/// What a gateway says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ToNode<'a> {
    /// Comes first, and once. It starts the same in every version, so that a mismatch can be explained.
    Hello {
        /// The version that the gateway speaks.
        version: u16,
        /// The cluster that it means to reach.
        cluster: ClusterId,
    },
    /// Requests, each of which gets one answer.
    Requests(Batch<'a, Request<'a>>),
    /// Asks for a sign of life.
    Ping,
}

impl<'a> ToNode<'a> {
    /// Reads one message, as cut from the stream by [`super::Inbox`].
    pub fn decode(message: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(message);
        Ok(match reader.u8()? {
            HELLO if reader.array() == Ok(MAGIC) => {
                Self::Hello { version: reader.u16()?, cluster: ClusterId(reader.u64()?) }
            }
            REQUESTS => Self::Requests(Batch::new(reader.rest())?),
            PING => Self::Ping,
            _ => return Err(Malformed("this is not a message of a Clockwork gateway")),
        })
    }

    /// Appends the message to `out`.
    pub fn encode(&self, out: &mut Outbox) {
        match self {
            Self::Hello { version, cluster } => {
                out.push_message(HELLO, &[&MAGIC, &version.to_le_bytes(), &cluster.0.to_le_bytes()]);
            }
            Self::Requests(batch) => out.push_message(REQUESTS, &[batch.bytes()]),
            Self::Ping => out.push_message(PING, &[]),
        }
    }
}

/// Why a node closes a connection. Any byte can arrive; the text that comes with it is for people.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reason(pub u8);

impl Reason {
    /// The node does not speak the gateway's version.
    pub const WRONG_VERSION: Self = Self(1);
    /// The node is part of another cluster.
    pub const WRONG_CLUSTER: Self = Self(2);
    /// The gateway sent something that makes no sense.
    pub const MALFORMED: Self = Self(3);
    /// The node has as many connections as it takes.
    pub const TOO_MANY_CONNECTIONS: Self = Self(4);
    /// The gateway did not say hello, or did not read its answers, in time.
    pub const TOO_SLOW: Self = Self(5);
    /// The certificate is not a gateway's or an issuer's.
    pub const WRONG_ROLE: Self = Self(6);
}

/// What a node says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ToGateway<'a> {
    /// The last message, in place of a welcome or at any later time. It is the same in every version.
    Goodbye {
        /// For programs.
        reason: Reason,
        /// For people.
        text: &'a str,
    },
    /// Accepts a hello, with the low eight bits of the process's number. The node counts as not serving until it says otherwise.
    Welcome(u8),
    /// Answers, in any order.
    Answers(Batch<'a, Answer<'a>>),
    /// A sign of life. One may stand for several pings.
    Pong,
    /// Whether the node takes requests from now on.
    Serving(bool),
    /// When to send requests from now on.
    SendWindow {
        /// The time between send windows, in whole microseconds. Zero means at any time.
        period: Duration,
        /// The time from this message to the first send window.
        first_in: Duration,
    },
}

impl<'a> ToGateway<'a> {
    /// Reads one message, as cut from the stream by [`super::Inbox`].
    pub fn decode(message: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(message);
        Ok(match reader.u8()? {
            GOODBYE => Self::Goodbye {
                reason: Reason(reader.u8()?),
                text: str::from_utf8(reader.rest()).map_err(|_| Malformed("a goodbye is not UTF-8"))?,
            },
            WELCOME => Self::Welcome(reader.u8()?),
            ANSWERS => Self::Answers(Batch::new(reader.rest())?),
            PONG => Self::Pong,
            SERVING => Self::Serving(reader.u8()? != 0),
            SEND_WINDOW => Self::SendWindow {
                period: Duration::from_micros(reader.u16()?.into()),
                first_in: Duration::from_micros(reader.u16()?.into()),
            },
            _ => return Err(Malformed("this is not a message of a Clockwork node")),
        })
    }

    /// Appends the message to `out`.
    pub fn encode(&self, out: &mut Outbox) {
        let micros = |span: &Duration| {
            u16::try_from(span.as_micros()).expect("send windows are a few milliseconds apart").to_le_bytes()
        };
        match self {
            Self::Goodbye { reason, text } => out.push_message(GOODBYE, &[&[reason.0], text.as_bytes()]),
            Self::Welcome(node) => out.push_message(WELCOME, &[&[*node]]),
            Self::Answers(batch) => out.push_message(ANSWERS, &[batch.bytes()]),
            Self::Pong => out.push_message(PONG, &[]),
            Self::Serving(serving) => out.push_message(SERVING, &[&[u8::from(*serving)]]),
            Self::SendWindow { period, first_in } => {
                out.push_message(SEND_WINDOW, &[&micros(period), &micros(first_in)])
            }
        }
    }
}
