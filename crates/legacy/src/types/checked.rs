//! How far the sender of a posting has searched history for another posting of the same purchase.
//!
//! The ledger has no room to remember every purchase, so an archive or the feed answers for it. But those are read before
//! the posting is sent, and something may be posted in between. So the posting says how far they were read, and the ledger
//! refuses it if anything that matters has happened since.

use crate::types::{Kind, Malformed, Reader, RequestId, Slot};

/// It is one of a request's [annotations](crate::types::Annotations), and so no part of its identity. It needs an issuer's role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Checked {
    /// It is a row of a clearing file. On a `find_original` it only takes the shard's turn, as a row would.
    /// On a `block_card` it marks a batch as done, unless the shard has begun an epoch since `files_before`.
    Row(CheckedRow),
    /// It is a completion, and no row has posted its purchase before this Unix millisecond of ledger time.
    Completion {
        /// Where the archive ended.
        before_millis: u64,
    },
}

/// What `clockwork clear` knows about a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CheckedRow {
    /// Stands for its file.
    pub file: u64,
    /// No other file has posted it before this slot. With slot 0 it is refused, unless it has had its answer.
    pub files_before: Slot,
    /// No completion has posted it before this slot.
    pub completions_before: Slot,
    /// Whether its hold had increments or advices, which a completion may quote.
    pub has_other_names: bool,
    /// The ID of the 0200 that would have posted it. Those are too many to count as completions, so the ledger looks this one up.
    pub debit: Option<RequestId>,
}

impl Checked {
    /// Whether a request of this kind can have it.
    pub(crate) fn suits(kind: Kind) -> bool {
        kind.is_debit()
            || matches!(kind, Kind::POST_REFUND | Kind::CREDIT | Kind::FIND_ORIGINAL | Kind::BLOCK_CARD)
    }

    /// `0 u8 | before u64`, or `1 u8 | file u64 | files before u64 | completions before u64 | [debit u128]`. That 1 is
    /// one more if it has other names, and two more if it has a debit.
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        match self {
            Self::Completion { before_millis } => {
                out.push(0);
                out.extend(before_millis.to_le_bytes());
            }
            Self::Row(CheckedRow { file, files_before, completions_before, has_other_names, debit }) => {
                out.push(1 + u8::from(has_other_names) + 2 * u8::from(debit.is_some()));
                out.extend([file, files_before.0, completions_before.0].map(u64::to_le_bytes).as_flattened());
                out.extend(debit.iter().flat_map(|id| id.0.to_le_bytes()));
            }
        }
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        match reader.u8()? {
            0 => Ok(Self::Completion { before_millis: reader.u64()? }),
            form @ 1..=4 => Ok(Self::Row(CheckedRow {
                file: reader.u64()?,
                files_before: Slot(reader.u64()?),
                completions_before: Slot(reader.u64()?),
                has_other_names: form % 2 == 0,
                debit: (form > 2).then(|| reader.u128().map(RequestId)).transpose()?,
            })),
            _ => Err(Malformed("a posting's word on history makes no sense")),
        }
    }
}
