//! What a listener or the command line makes of its input.

use archive::NoRow;
use types::{
    AccountId, Annotations, CardId, CardRequest, Checked, FollowUp, Instruction, Kind, Outcome, Request,
    RequestId,
};

/// How long a hold lasts unless its caller says otherwise: a week.
pub(crate) const HOLD_SECONDS: u32 = 7 * types::SECONDS_IN_A_DAY;
pub(crate) const HOLD_MILLIS: u32 = HOLD_SECONDS * 1_000;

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

    /// What a card network says about the request with this `id`.
    pub fn follow_up(account: AccountId, id: RequestId, follow_up: FollowUp) -> Self {
        Self::copy_of(follow_up.request(account, id, &mut Vec::new()))
    }

    /// The search for the request that this one repeats with a later time.
    pub fn search(&self) -> Self {
        Self::copy_of(FollowUp::search_for(self.request(), &mut Vec::new()))
    }

    /// The same search, from an edge that has no archive.
    pub(crate) fn without_archive(self) -> Self {
        let payload = FollowUp::without_archive(&self.request());
        self.carrying(payload)
    }

    /// Whether an archive may know what the ledger has forgotten. A repeat's original may be forgotten before the repeat is.
    pub(crate) fn needs_archive(&self, refusal: Outcome) -> bool {
        refusal == Outcome::TOO_OLD
            || (refusal, self.head.kind.base()) == (Outcome::ARCHIVE_BEHIND, Kind::FIND_ORIGINAL)
    }

    /// The same completion, with an archive's word that it has no row for it.
    pub(crate) fn checked(&self, NoRow { before_millis, is_young }: NoRow) -> Self {
        let own = self.request().split().map(|(_, it)| it).unwrap_or_default();
        let (checked, has_archive) =
            (Some(Checked::Completion { before_millis }), own.has_archive && !is_young);
        self.clone().annotated(&Annotations { checked, has_archive, ..own })
    }

    /// The same under another ID.
    pub fn renamed(self, id: RequestId) -> Self {
        Self { head: Request { id, ..self.head }, ..self }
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

    pub(crate) fn copy_of(Request { kind, id, account, amount, payload }: Request<'_>) -> Self {
        Self::new(kind, account, id, amount).carrying(payload.into())
    }

    /// As the client takes it.
    pub fn request(&self) -> Request<'_> {
        Request { payload: &self.payload, ..self.head }
    }
}
