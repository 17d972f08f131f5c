//! What a listener or the command line makes of its input.

use types::{
    AccountId, Annotations, CardId, CardRequest, Event, Exception, Instruction, Kind, Request, RequestId,
};

/// How long a hold lasts unless its caller says otherwise: a week.
pub(crate) const HOLD_SECONDS: u32 = 7 * types::SECONDS_IN_A_DAY;

/// A request that owns its payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    head: Request<'static>,
    payload: Vec<u8>,
}

impl Order {
    /// One with no payload.
    pub fn new(kind: Kind, account: AccountId, id: RequestId, amount: u64) -> Self {
        Self { head: Request { kind, id, account, amount, payload: &[] }, payload: Vec::new() }
    }

    /// A read of this kind.
    pub fn read(kind: Kind, account: AccountId) -> Self {
        Self::new(kind, account, RequestId::default(), 0)
    }

    /// Opens an account. The profile may be empty.
    pub fn open(account: AccountId, id: RequestId, balance: i64, limit: i64, profile: &[u8]) -> Self {
        Self::new(Kind::OPEN, account, id, balance.cast_unsigned())
            .carrying([&limit.to_le_bytes(), profile].concat())
    }

    /// A debit of `amount`, or of `up_to` that.
    pub fn authorize(account: AccountId, id: RequestId, amount: u64, up_to: bool) -> Self {
        Self::new(if up_to { Kind::AUTHORIZE_UP_TO } else { Kind::AUTHORIZE }, account, id, amount)
    }

    /// Any instruction.
    pub fn instruct(account: AccountId, id: RequestId, instruction: Instruction) -> Self {
        Self::copy_of(instruction.request(account, id, &mut [0; 16]))
    }

    /// A message or row of the purchase with this ID.
    pub fn event(account: AccountId, purchase: RequestId, event: &Event) -> Self {
        Self::copy_of(event.request(account, purchase, &mut [0; Event::BYTES]))
    }

    /// Records an event that could not be applied.
    pub(crate) fn exception(account: AccountId, purchase: RequestId, exception: &Exception) -> Self {
        Self::copy_of(exception.request(account, purchase, &mut Vec::new()))
    }

    /// The same with this payload.
    pub fn carrying(self, payload: Vec<u8>) -> Self {
        Self { payload, ..self }
    }

    /// Gives back all but `leaving` of the request with this `id`.
    pub fn reverse(account: AccountId, id: RequestId, leaving: u64) -> Self {
        Self::new(if leaving == 0 { Kind::REVERSE } else { Kind::REVERSE_PART }, account, id, leaving)
    }

    /// A request about a card.
    pub fn about_card(card: CardId, id: RequestId, asked: CardRequest) -> Self {
        Self::copy_of(asked.request(card, id, &mut [0; 8]))
    }

    /// The same with these annotations in place of its own.
    pub fn annotated(self, annotations: &Annotations) -> Self {
        if annotations.is_empty() {
            return self;
        }
        Self::copy_of(self.request().annotate(annotations, &mut Vec::new()))
    }

    /// One that owns its payload.
    pub fn copy_of(Request { kind, id, account, amount, payload }: Request<'_>) -> Self {
        Self::new(kind, account, id, amount).carrying(payload.into())
    }

    /// As the client takes it.
    pub fn request(&self) -> Request<'_> {
        Request { payload: &self.payload, ..self.head }
    }
}
