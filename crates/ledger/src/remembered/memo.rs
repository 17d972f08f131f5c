//! One remembered request, in 26 to 29 bytes for a typical payment.
//!
//! `head u24 | the ID's low 80 bits | packed fields`. The head has the fields' widths (17 bits, as the last
//! field is never over four bytes), the kind (3 bits) and the outcome (4 bits). The ID's time and the slot
//! are counted from those of the page's first memo.

use wire::{AccountId, Kind, Malformed, NodeId, Outcome, Reader, RequestId, Slot};

use crate::packed::{pack, unpack, unzigzag, zigzag};

const KINDS: [Kind; 5] = [Kind::AUTHORIZE, Kind::CREDIT, Kind::REVERSE, Kind::OPEN, Kind::WRITE_PROFILE];
const KIND_SHIFT: u32 = 17;
const OUTCOME_SHIFT: u32 = 20;
const FIXED_BYTES: usize = 3 + 10;

/// Where a command stands in its shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Framed {
    pub slot: Slot,
    pub lane: NodeId,
    pub index: u32,
}

/// A request and its first answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Memo {
    pub account: AccountId,
    pub id: RequestId,
    pub kind: Kind,
    /// The amount, or whatever else a retry must repeat.
    pub terms: u64,
    pub outcome: Outcome,
    pub balance: i64,
    pub framed: Framed,
}

/// What a page's memos count from. It is in the page's header: `slot u64 | millis u64`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Origin {
    slot: u64,
    millis: u64,
}

impl Origin {
    pub const BYTES: usize = 16;

    pub fn of(memo: &Memo) -> Self {
        Self { slot: memo.framed.slot.0, millis: memo.id.millis() }
    }

    pub fn encode(self, out: &mut [u8]) {
        out.copy_from_slice([self.slot, self.millis].map(u64::to_le_bytes).as_flattened());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { slot: reader.u64()?, millis: reader.u64()? })
    }
}

impl Memo {
    /// The room that encoding needs.
    pub const ROOM: usize = FIXED_BYTES + 6 * 8;

    /// Returns how many bytes of `out` count.
    #[inline]
    pub fn encode(&self, origin: Origin, out: &mut [u8]) -> usize {
        let Framed { slot, lane, index } = self.framed;
        let fields = [
            self.account.0,
            self.terms,
            zigzag(self.balance),
            zigzag(self.id.millis().wrapping_sub(origin.millis) as i64),
            slot.0.wrapping_sub(origin.slot),
            u64::from(index << 8 | u32::from(lane.0)),
        ];
        let (widths, length) = pack(fields, &mut out[FIXED_BYTES..Self::ROOM]);
        let kind = KINDS.iter().position(|&kind| kind == self.kind).expect("the kind is a remembered one");
        assert!(self.outcome.0 < 16, "a memo has four bits for the outcome");
        let head = widths | (kind as u32) << KIND_SHIFT | u32::from(self.outcome.0) << OUTCOME_SHIFT;
        out[..3].copy_from_slice(&head.to_le_bytes()[..3]);
        out[3..FIXED_BYTES].copy_from_slice(&self.id.0.to_le_bytes()[..10]);
        FIXED_BYTES + length
    }

    #[inline]
    pub fn decode(origin: Origin, reader: &mut Reader) -> Result<Self, Malformed> {
        let head = u32::from(reader.u16()?) | u32::from(reader.u8()?) << 16;
        let unique = u128::from(reader.u64()?) | u128::from(reader.u16()?) << 64;
        let [account, terms, balance, millis, slot, place] = unpack(head % (1 << KIND_SHIFT), reader)?;
        Ok(Self {
            account: AccountId(account),
            id: RequestId::new(origin.millis.wrapping_add_signed(unzigzag(millis)), unique),
            kind: *KINDS
                .get((head >> KIND_SHIFT & 7) as usize)
                .ok_or(Malformed("a memo's kind is unknown"))?,
            terms,
            outcome: Outcome((head >> OUTCOME_SHIFT) as u8),
            balance: unzigzag(balance),
            framed: Framed {
                slot: Slot(origin.slot.wrapping_add(slot)),
                lane: NodeId(place as u8),
                index: (place >> 8) as u32,
            },
        })
    }
}
