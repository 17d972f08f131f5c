//! What a gateway asks for. A request keeps one encoding from the gateway's socket to the log, where it
//! is called a command.

use crate::codec::named_codes;
use crate::{Instruction, Malformed, Reader, Statement};

/// Any `u64` can number an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

/// Names a request within its account. The top 48 bits are the Unix millisecond at which it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u128);

impl RequestId {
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

/// What a request does. Any byte can arrive; the ledger refuses those that have no name here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Kind(pub u8);

named_codes! {
    Kind;
    /// Debits `amount` if the balance stays at or above the limit.
    AUTHORIZE = 1, "authorize";
    /// Adds `amount`.
    CREDIT = 2, "credit";
    /// Reads the balance.
    READ = 3, "read";
    /// Gives back the authorization, hold, increase or capture with the same account and ID.
    REVERSE = 4, "reverse";
    /// Debits as much of `amount` as it can.
    AUTHORIZE_UP_TO = 5, "authorize_up_to";
    /// Sets `amount` aside. The payload is the lifetime in milliseconds, a `u32`.
    PLACE_HOLD = 6, "place_hold";
    /// The same for as much of `amount` as it can.
    PLACE_HOLD_UP_TO = 7, "place_hold_up_to";
    /// Adds `amount` to the hold whose ID is the payload.
    INCREASE_HOLD = 8, "increase_hold";
    /// Turns `amount` of that hold into a debit.
    CAPTURE = 9, "capture";
    /// Gives `amount` of that hold back.
    RELEASE = 10, "release";
    /// Gives all the rest of that hold back.
    CLOSE_HOLD = 11, "close_hold";
    /// Reads the balance, and returns a [`Statement`](crate::Statement) that does not list the holds.
    READ_SUMMARY = 12, "read_summary";
    /// Opens the account. `amount` is the opening balance as an `i64`; the payload is the limit as an `i64`,
    /// then the profile, which may be left out.
    OPEN = 16, "open";
    /// Replaces the profile with the payload.
    WRITE_PROFILE = 17, "write_profile";
    /// Reads the balance, and returns the profile as the answer's payload.
    READ_PROFILE = 18, "read_profile";
    /// Has new payments declined.
    FREEZE = 19, "freeze";
    /// Ends that.
    UNFREEZE = 20, "unfreeze";
    /// Caps each payment at `amount`.
    SET_PAYMENT_CAP = 21, "set_payment_cap";
    /// Caps each day's payments at `amount`. The payload is the second of the UTC day at which it starts, a `u32`.
    SET_DAILY_CAP = 22, "set_daily_cap";
    /// Makes `amount`, as an `i64`, the limit.
    SET_LIMIT = 23, "set_limit";
    /// Reads the balance, and returns a whole [`Statement`](crate::Statement).
    READ_STATEMENT = 24, "read_statement";
}

impl Kind {
    /// Whether it only reads, so that it has no stored response and its ID is ignored.
    #[inline]
    pub fn is_read(self) -> bool {
        matches!(self, Self::READ | Self::READ_SUMMARY | Self::READ_PROFILE | Self::READ_STATEMENT)
    }

    #[inline]
    fn changes_hold(self) -> bool {
        (Self::PLACE_HOLD.0..=Self::CLOSE_HOLD.0).contains(&self.0)
    }
}

/// One request: `kind u8 | payload length u16 | id u128 | account u64 | amount u64 | payload`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request<'a> {
    /// What to do.
    pub kind: Kind,
    /// The same ID on the same account is a retry.
    pub id: RequestId,
    /// The only account that the request touches.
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
    /// The longest payload: a limit and a profile.
    pub const MAX_PAYLOAD_BYTES: usize = 8 + Self::MAX_PROFILE_BYTES;
    /// The highest [cost](Self::cost) of a valid request.
    pub const MAX_COST: usize = (Self::HEAD_BYTES + Self::MAX_PAYLOAD_BYTES).div_ceil(Self::HEAD_BYTES);
    /// Holds are kept in trees, so the ledger takes about this many times as long over one as over an authorization.
    const HOLD_COST: usize = 8;

    /// Whether its kind, amount and payload make sense. That takes no ledger to tell, so an invalid request can be
    /// refused wherever it is first seen.
    #[inline(always)]
    pub fn is_valid(&self) -> bool {
        self.is_plain_authorization() || self.is_valid_in_general()
    }

    /// Nearly all requests are, so admission and the sequencer settle them without a call.
    #[inline(always)]
    fn is_plain_authorization(&self) -> bool {
        self.kind == Kind::AUTHORIZE && self.payload.is_empty() && self.amount.cast_signed() > 0
    }

    #[inline(never)]
    fn is_valid_in_general(self) -> bool {
        let amount = self.amount.cast_signed();
        match self.kind {
            Kind::AUTHORIZE | Kind::CREDIT => self.payload.is_empty() && amount > 0,
            kind if kind.is_read() || kind == Kind::REVERSE => self.payload.is_empty(),
            Kind::OPEN => {
                self.payload.first_chunk().is_some_and(|&limit| amount >= i64::from_le_bytes(limit))
            }
            Kind::WRITE_PROFILE => (1..=Self::MAX_PROFILE_BYTES).contains(&self.payload.len()),
            _ => Instruction::parse(&self).is_some(),
        }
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
        let answer_bytes = match self.kind {
            Kind::READ_PROFILE => Self::MAX_PROFILE_BYTES,
            Kind::READ_STATEMENT => Statement::MAX_BYTES,
            Kind::READ_SUMMARY => Statement::SUMMARY_BYTES,
            // These return the amount that they moved.
            kind if kind == Kind::REVERSE || kind == Kind::AUTHORIZE_UP_TO || kind.changes_hold() => {
                size_of::<u64>()
            }
            _ => 0,
        };
        let least = if self.kind.changes_hold() { Self::HOLD_COST } else { 1 };
        (self.encoded_len() + answer_bytes).div_ceil(Self::HEAD_BYTES).max(least)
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

    /// A ticket names the I/O thread that issued it, so a router can have no more threads than this.
    pub const MAX_IO_THREADS: usize = 16;
}
