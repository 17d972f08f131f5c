//! What a gateway asks for. A request keeps one encoding from the gateway's socket to the log, where it
//! is called a command.

use crate::{
    Annotations, Applied, Instruction, Kind, Late, LinkedCard, Malformed, Posting, Reader, Statement,
};

/// Any `u64` can number an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

/// Names a request within its account. The top 48 bits are the Unix millisecond at which it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u128);

impl RequestId {
    /// How far the time in an ID may be ahead of ledger time.
    pub const MOST_MILLIS_AHEAD: u64 = 60_000;

    /// An ID made at `millis`, with the low 80 bits of `unique`.
    #[inline]
    pub fn new(millis: u64, unique: u128) -> Self {
        Self(u128::from(millis) << 80 | unique & ((1 << 80) - 1))
    }

    /// The Unix millisecond at which it was made.
    #[inline]
    pub fn millis(self) -> u64 {
        (self.0 >> 80) as u64
    }
}

/// One request: `kind u8 | payload length u16 | id u128 | account u64 | amount u64 | payload`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request<'a> {
    /// What to do.
    pub kind: Kind,
    /// The same ID on the same account is a retry.
    pub id: RequestId,
    /// The only account that the request touches, or else the payer of a transfer.
    pub account: AccountId,
    /// Minor units.
    pub amount: u64,
    /// Empty for plain payments.
    pub payload: &'a [u8],
}

impl<'a> Request<'a> {
    /// The size of a request with no payload.
    pub const HEAD_BYTES: usize = 35;
    /// The longest profile that a ledger can have.
    pub const MAX_PROFILE_BYTES: usize = 4096;
    /// The longest payload: a limit and a profile, late and with annotations. A request with a profile has no description.
    ///
    /// It must never grow: a replica of an earlier release would take a longer request for the end of its frame.
    pub const MAX_PAYLOAD_BYTES: usize = Annotations::MAX_BYTES + Late::BYTES + 8 + Self::MAX_PROFILE_BYTES;
    /// The highest [cost](Self::cost) of a valid request.
    pub const MAX_COST: usize = (Self::HEAD_BYTES + Self::MAX_PAYLOAD_BYTES).div_ceil(Self::HEAD_BYTES);
    /// The ledger takes about this many times as long over a hold as over an authorization.
    const HOLD_COST: usize = 8;
    /// And this many times as long over each step of a transfer.
    pub const TRANSFER_COST: usize = 8;
    /// A late request may search the idempotency table this many times.
    const LATE_COST: usize = 32;

    /// Nearly all requests are, so admission and the sequencer settle them without a call.
    #[inline(always)]
    pub fn is_plain_authorization(&self) -> bool {
        self.kind == Kind::AUTHORIZE && self.payload.is_empty() && self.amount.cast_signed() > 0
    }

    /// What it takes to serve the request, counted in plain authorizations: its own bytes and the longest payload that
    /// its answer can have, over the bytes of one authorization. A change to a hold counts for more than its bytes.
    ///
    /// Every limit on requests is in this one unit: what a connection may have in flight, what a sequencer queues, and
    /// what goes into a frame. Were one to count requests and another bytes, a sender could stay within its share of
    /// the first while it used up the second for everybody.
    #[inline(always)]
    pub fn cost(&self) -> usize {
        if self.is_plain_authorization() { 1 } else { self.cost_in_general() }
    }

    #[inline(never)]
    fn cost_in_general(self) -> usize {
        let answer_bytes = match self.kind.base() {
            Kind::READ_PROFILE => Self::MAX_PROFILE_BYTES,
            Kind::READ_STATEMENT => Statement::MAX_BYTES,
            Kind::READ_FULL_STATEMENT => Statement::MAX_BYTES + Statement::TRAILER_BYTES,
            Kind::READ_SUMMARY => Statement::SUMMARY_BYTES,
            Kind::READ_FULL_SUMMARY => Statement::SUMMARY_BYTES + Statement::TRAILER_BYTES,
            Kind::READ_CARD => LinkedCard::BYTES,
            Kind::ASK_DEBTS => crate::Settled::BYTES,
            Kind::READ_LINEAGE => crate::Lineage::MAX_BYTES + crate::ProfileKey::BYTES,
            Kind::EVENT | Kind::RESOLVE_EVENT => Applied::BYTES,
            kind if kind.is_forced() => Posting::BYTES,
            kind if kind.returns_amount() => size_of::<u64>(),
            _ => 0,
        };
        let least = match self.kind {
            kind if kind.is_late() || kind.base() == Kind::RESOLVE_EVENT => Self::LATE_COST,
            kind if kind.base().changes_hold() || kind.base() == Kind::EVENT => Self::HOLD_COST,
            kind if kind.base() == Kind::TRANSFER || kind.is_errand() => Self::TRANSFER_COST,
            _ => 1,
        };
        (self.encoded_len() + answer_bytes).div_ceil(Self::HEAD_BYTES).max(least)
    }

    /// The hold or pending refund that a request without annotations places or names.
    pub fn hold(&self) -> Option<RequestId> {
        match self.kind {
            kind if kind.opens_hold() => Some(self.id),
            _ => Instruction::parse(self)?.hold(),
        }
    }

    /// Stands for what the payload of a request without annotations says besides its [hold](Self::hold): a lifetime, a limit or
    /// a profile, say. It is zero if there is nothing. With it the feed tells a retry from another request under the same ID.
    pub fn terms(&self) -> u64 {
        let says_nothing =
            self.payload.is_empty() || self.hold().is_some_and(|hold| self.payload == hold.0.to_le_bytes());
        // Any JSON parser keeps 53 bits exact.
        let digest = crate::Digest(self.id.0 as u64).then(self.payload);
        if says_nothing { 0 } else { (digest.0 >> 11).max(1) }
    }

    /// The most that requests may [cost](Self::cost) if they are to fit in `bytes`.
    pub fn cost_within(bytes: usize) -> usize {
        bytes / Self::HEAD_BYTES
    }

    /// How many bytes `encode` writes.
    #[inline]
    pub fn encoded_len(&self) -> usize {
        Self::HEAD_BYTES + self.payload.len()
    }

    /// Appends the request to `out`.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        assert!(self.payload.len() <= Self::MAX_PAYLOAD_BYTES, "the caller checks the payload's length");
        let mut head = [0; Request::HEAD_BYTES];
        head[0] = self.kind.0;
        head[1..3].copy_from_slice(&(self.payload.len() as u16).to_le_bytes());
        head[3..19].copy_from_slice(&self.id.0.to_le_bytes());
        head[19..27].copy_from_slice(&self.account.0.to_le_bytes());
        head[27..].copy_from_slice(&self.amount.to_le_bytes());
        out.extend_from_slice(&head);
        if !self.payload.is_empty() {
            out.extend_from_slice(self.payload);
        }
    }

    /// Takes one request from `reader`.
    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let mut head = Reader::new(reader.bytes(Self::HEAD_BYTES)?);
        let (kind, length) = (Kind(head.u8()?), usize::from(head.u16()?));
        if length > Self::MAX_PAYLOAD_BYTES {
            return Err(Malformed("a request's payload is too long"));
        }
        Ok(Self {
            kind,
            id: RequestId(head.u128()?),
            account: AccountId(head.u64()?),
            amount: head.u64()?,
            payload: reader.bytes(length)?,
        })
    }
}

/// The requests in a run of encoded ones. It ends at the first that is malformed, so every replica reads the
/// same commands from the same bytes, whatever they are.
#[derive(Clone, Debug)]
pub struct Requests<'a>(Reader<'a>);

impl<'a> Requests<'a> {
    /// Reads `bytes` from the start.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(Reader::new(bytes))
    }

    /// What has not been read yet.
    pub fn rest(&self) -> &'a [u8] {
        self.0.rest()
    }
}

impl<'a> Iterator for Requests<'a> {
    type Item = Request<'a>;

    #[inline]
    fn next(&mut self) -> Option<Request<'a>> {
        Request::decode(&mut self.0).inspect_err(|_| self.0 = Reader::new(&[])).ok()
    }
}

/// Where an answer must go. Whoever hands a request to a sequencer chooses it, and gets it back exactly once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ticket(pub u64);

impl Ticket {
    /// Tickets from this one on are for requests that a node makes itself. No gateway's request gets one.
    pub const FIRST_INTERNAL: Self = Self((u32::MAX as u64) << 32);

    /// Those from this one up to the internal ones are for the errands of transfers.
    pub const FIRST_COURIERS: Self = Self(1 << 63);

    /// A ticket names the I/O thread that issued it, so a router can have no more threads than this.
    pub const MAX_IO_THREADS: usize = 16;

    /// The ticket of the request that comes `count` places after this one's.
    #[inline]
    #[must_use]
    pub fn after(self, count: u32) -> Self {
        Self(self.0.wrapping_add(count.into()))
    }
}
