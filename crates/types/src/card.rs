//! The map from a card to its account. The ledger knows a card only by a keyed hash of its number.

use crate::{AccountId, Kind, Request, RequestId};

/// The keyed hash of a card's number. In a request its low half stands in the place of the account, and so chooses
/// the shard. Its high half is the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CardId(pub u128);

impl CardId {
    /// The low half, which is also the `account` of the card's changes in the feed.
    pub fn key(self) -> AccountId {
        AccountId(self.0 as u64)
    }

    /// The high half, which tells the card from any other with its key.
    pub fn check(self) -> u64 {
        (self.0 >> 64) as u64
    }
}

/// What can be asked about a card.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CardRequest {
    /// Gives a new card to this account. Whether that exists is not checked, as it may be on another shard.
    Link(AccountId),
    /// Marks it as blocked. It still leads to its account, for the reversal and clearing of earlier purchases.
    Block,
    /// Takes that mark away.
    Unblock,
    /// Returns a [`LinkedCard`].
    Read,
}

impl CardRequest {
    /// The request that carries it, whose payload is kept in `buffer`.
    pub fn request(self, card: CardId, id: RequestId, buffer: &mut [u8; 8]) -> Request<'_> {
        let (kind, amount) = match self {
            Self::Link(account) => (Kind::LINK_CARD, account.0),
            Self::Block => (Kind::BLOCK_CARD, 0),
            Self::Unblock => (Kind::UNBLOCK_CARD, 0),
            Self::Read => (Kind::READ_CARD, 0),
        };
        *buffer = card.check().to_le_bytes();
        Request { kind, id, account: card.key(), amount, payload: buffer }
    }

    /// What `request` asks, and about which card. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<(CardId, Self)> {
        let asked = match (request.kind, request.amount) {
            (Kind::LINK_CARD, account) => Self::Link(AccountId(account)),
            (Kind::BLOCK_CARD, 0) => Self::Block,
            (Kind::UNBLOCK_CARD, 0) => Self::Unblock,
            (Kind::READ_CARD, _) => Self::Read,
            _ => return None,
        };
        let check = u64::from_le_bytes(request.payload.try_into().ok()?);
        Some((CardId(u128::from(check) << 64 | u128::from(request.account.0)), asked))
    }
}

/// What a read of a card returns: `account u64 | blocked u8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkedCard {
    /// Whose card it is.
    pub account: AccountId,
    /// Whether new payments with it are to be declined. That is for the reader to do.
    pub is_blocked: bool,
}

impl LinkedCard {
    /// The length of its encoding.
    pub const BYTES: usize = 9;

    /// Appends it to `out`.
    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend(self.account.0.to_le_bytes());
        out.push(self.is_blocked.into());
    }

    /// Reads an answer's whole payload.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let (&account, &[blocked]) = payload.split_first_chunk()? else { return None };
        Some(Self { account: AccountId(u64::from_le_bytes(account)), is_blocked: blocked != 0 })
    }
}
