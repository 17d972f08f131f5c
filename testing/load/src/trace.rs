//! Traces: which request is due when, and at which gateway.

use std::io::{self, Read};

use types::{AccountId, Kind, Malformed, Reader, Request, RequestId, UnixTime};

const NAMING_A_HOLD: [Kind; 8] = [
    Kind::INCREASE_HOLD,
    Kind::CAPTURE,
    Kind::RELEASE,
    Kind::CLOSE_HOLD,
    Kind::REDUCE_HOLD,
    Kind::POST,
    Kind::POST_PART,
    Kind::POST_REFUND,
];

/// One request of a trace or of generated traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// When it is due: from the start of the trace, or in Unix time after [`Arrival::starting_at`].
    pub at_ns: u64,
    /// The time in it counts from the same origin as `at_ns`.
    pub id: RequestId,
    /// The account that it touches.
    pub account: AccountId,
    /// Minor units.
    pub amount: u64,
    /// Who sends it, counting from 0.
    pub gateway: u32,
    /// What it does.
    pub kind: Kind,
    /// What it needs besides, if it is not one of the first four kinds.
    pub detail: Detail,
}

/// A trace record's last three bytes. They are zero, or else have the top bit set and a number below it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Detail(pub [u8; 3]);

impl Detail {
    const MARK: u32 = 1 << 23;
    /// These bits of a hold's ID are zero. Its other bits, but for the time, are those of a request that names it.
    pub(crate) const OWN_ID_BITS: u128 = 0xffff;

    /// That of a posting or a posted refund which names no hold.
    pub(crate) const NO_HOLD: u32 = Self::MARK - 1;

    /// A hold's lifetime in milliseconds, the second at which a capped day starts, or by how many milliseconds the
    /// hold that a request names is older than the request. Zero for other kinds.
    pub fn new(number: u32) -> Self {
        assert!(number < Self::MARK, "a detail has 23 bits");
        let [bytes @ .., _] = (Self::MARK | number).to_le_bytes();
        Self(bytes)
    }

    #[inline]
    fn number(self) -> Option<u32> {
        let [low, middle, high] = self.0;
        u32::from_le_bytes([low, middle, high, 0]).checked_sub(Self::MARK)
    }
}

impl Arrival {
    /// The size of a trace record.
    pub const BYTES: usize = 48;

    /// The trace record.
    #[inline]
    pub fn encode(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.at_ns.to_le_bytes());
        bytes[8..24].copy_from_slice(&self.id.0.to_le_bytes());
        bytes[24..32].copy_from_slice(&self.account.0.to_le_bytes());
        bytes[32..40].copy_from_slice(&self.amount.to_le_bytes());
        bytes[40..44].copy_from_slice(&self.gateway.to_le_bytes());
        bytes[44] = self.kind.0;
        bytes[45..].copy_from_slice(&self.detail.0);
        bytes
    }

    #[inline]
    fn decode(bytes: &[u8; Self::BYTES]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let arrival = Self {
            at_ns: reader.u64()?,
            id: RequestId(reader.u128()?),
            account: AccountId(reader.u64()?),
            amount: reader.u64()?,
            gateway: reader.u32()?,
            kind: Kind(reader.u8()?),
            detail: Detail(reader.array()?),
        };
        let may_have_detail = arrival.kind.0 > Kind::REVERSE.0 && arrival.detail.number().is_some();
        if arrival.detail != Detail::default() && !may_have_detail {
            return Err(Malformed("its last three bytes are not zero"));
        }
        Ok(arrival)
    }

    /// Whether a trace takes its kind to be unknown, although the ledger may have a meaning for it.
    #[inline]
    pub(crate) fn must_not_be_sent(&self) -> bool {
        let is_about_profiles = matches!(self.kind, Kind::OPEN | Kind::WRITE_PROFILE | Kind::READ_PROFILE);
        self.kind.0 > Kind::REVERSE.0
            && (is_about_profiles || self.kind != self.kind.base() || self.detail.number().is_none())
    }

    /// The request, whose payload is kept in `buffer`.
    #[inline]
    pub fn request<'a>(&self, buffer: &'a mut [u8; 16]) -> Request<'a> {
        let &Self { kind, id, account, amount, detail, .. } = self;
        let (payload, length) = match (detail.number(), kind) {
            (None, _) | (Some(Detail::NO_HOLD), Kind::POST | Kind::POST_PART | Kind::POST_REFUND) => (0, 0),
            (Some(number), _) if kind.opens_hold() || kind == Kind::SET_DAILY_CAP => (number.into(), 4),
            (Some(millis), _) if NAMING_A_HOLD.contains(&kind) => {
                (id.0.wrapping_sub(RequestId::new(millis.into(), 0).0) & !Detail::OWN_ID_BITS, 16)
            }
            _ => (0, 0),
        };
        *buffer = u128::to_le_bytes(payload);
        Request { kind, id, account, amount, payload: &buffer[..length] }
    }

    /// The arrival in Unix time, for a trace that begins at `start`. The time in the ID wraps, so that a trace
    /// can hold IDs made before it began.
    #[inline]
    pub fn starting_at(self, start: UnixTime) -> Self {
        Self {
            at_ns: self.at_ns.saturating_add(start.0),
            id: RequestId(self.id.0.wrapping_add(RequestId::new(start.millis(), 0).0)),
            ..self
        }
    }
}

/// Why a trace cannot be read further. Records count from 0.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum TraceError {
    #[error("cannot read the trace: {0}")]
    Read(#[from] io::Error),
    #[error("the trace ends {bytes} bytes into record {record}; every record has 48 bytes")]
    Partial { record: u64, bytes: usize },
    #[error("trace record {record} is malformed: {}; docs/reference/load.md gives the format", .reason.0)]
    Malformed { record: u64, reason: Malformed },
    #[error(
        "trace record {record} is due at {at_ns} ns, before the one ahead of it; sort the trace by at_ns"
    )]
    Unsorted { record: u64, at_ns: u64 },
    #[error(
        "trace record {record} names gateway {gateway}, but they count from 0 and --gateways is {gateways}"
    )]
    NoSuchGateway { record: u64, gateway: u32, gateways: u32 },
}

/// Streams a trace through one fixed buffer.
pub struct TraceReader<R> {
    input: R,
    gateways: u32,
    buffer: Vec<u8>,
    filled: usize,
    records: u64,
    last_at_ns: u64,
}

impl<R: Read> TraceReader<R> {
    const RECORDS_PER_READ: usize = 4096;

    /// For a trace whose requests come from this many gateways.
    pub fn new(input: R, gateways: u32) -> Self {
        let buffer = vec![0; Self::RECORDS_PER_READ * Arrival::BYTES];
        Self { input, gateways, buffer, filled: 0, records: 0, last_at_ns: 0 }
    }

    /// Waits for one whole record, and appends all that are then at hand: none only at the end of the trace.
    /// After an error `out` holds the good records that came before it.
    pub fn read(&mut self, out: &mut Vec<Arrival>) -> Result<(), TraceError> {
        while self.filled < Arrival::BYTES {
            match self.input.read(&mut self.buffer[self.filled..]) {
                Ok(0) if self.filled == 0 => return Ok(()),
                Ok(0) => return Err(TraceError::Partial { record: self.records, bytes: self.filled }),
                Ok(bytes) => self.filled += bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        let (whole, rest) = self.buffer[..self.filled].as_chunks();
        for bytes in whole {
            let arrival = self.check(bytes)?;
            self.records += 1;
            self.last_at_ns = arrival.at_ns;
            out.push(arrival);
        }
        let rest = self.filled - rest.len()..self.filled;
        self.filled = rest.len();
        self.buffer.copy_within(rest, 0);
        Ok(())
    }

    #[inline]
    fn check(&self, bytes: &[u8; Arrival::BYTES]) -> Result<Arrival, TraceError> {
        let record = self.records;
        let arrival = Arrival::decode(bytes).map_err(|reason| TraceError::Malformed { record, reason })?;
        if arrival.at_ns < self.last_at_ns {
            return Err(TraceError::Unsorted { record, at_ns: arrival.at_ns });
        }
        if arrival.gateway >= self.gateways {
            return Err(TraceError::NoSuchGateway {
                record,
                gateway: arrival.gateway,
                gateways: self.gateways,
            });
        }
        Ok(arrival)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn arrival(at_ns: u64) -> Arrival {
        let id = RequestId::new(at_ns / 1_000_000, 7);
        Arrival {
            at_ns,
            id,
            account: AccountId(3),
            amount: 250,
            gateway: 1,
            kind: Kind::AUTHORIZE,
            detail: Detail::default(),
        }
    }

    fn read_all(input: impl Read) -> (Vec<Arrival>, Result<(), TraceError>) {
        let (mut reader, mut arrivals) = (TraceReader::new(input, 2), Vec::new());
        loop {
            let before = arrivals.len();
            let result = reader.read(&mut arrivals);
            if result.is_err() || arrivals.len() == before {
                return (arrivals, result);
            }
        }
    }

    #[test]
    fn records_split_across_reads_come_back_whole() {
        let arrivals: Vec<_> = (0..10_000).map(arrival).collect();
        let bytes: Vec<_> = arrivals.iter().flat_map(Arrival::encode).collect();
        let (read, result) = read_all(bytes[..5].chain(&bytes[5..100]).chain(&bytes[100..]));
        result.unwrap();
        assert_eq!(read, arrivals);
    }

    #[test]
    fn a_bad_record_is_named_and_the_good_ones_before_it_are_kept() {
        let mut padded = arrival(9).encode();
        padded[47] = 1;
        let cases: [(&[u8], &str); 4] = [
            (&arrival(9).encode()[..20], "20 bytes into record 1"),
            (&padded, "record 1 is malformed"),
            (&arrival(4).encode(), "record 1 is due at 4 ns"),
            (&Arrival { gateway: 2, ..arrival(9) }.encode(), "record 1 names gateway 2"),
        ];
        for (bad, expected) in cases {
            let (read, result) = read_all([&arrival(5).encode(), bad].concat().as_slice());
            assert_eq!(read, [arrival(5)]);
            let message = result.unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn an_id_can_be_older_than_the_trace() {
        let early = Arrival { id: RequestId::new((1 << 48) - 300, 9), ..arrival(5) };
        let moved = early.starting_at(UnixTime(1_000_000_000));
        assert_eq!((moved.at_ns, moved.id), (1_000_000_005, RequestId::new(700, 9)));
    }
}
