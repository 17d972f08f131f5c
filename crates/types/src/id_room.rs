//! How much space a shard has left for request IDs.

use serde::{Deserialize, Serialize};

use crate::{Kind, Request};

/// What a replica tells routers once over half of its `id_memory` is taken by IDs that it may not forget yet.
///
/// Replicas measure it at different moments, so no answer depends on it. Routers decide by it whom to hold back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRoom {
    /// The budget in force.
    pub budget_bytes: u64,
    /// How many of its [parts](Self::PARTS) new IDs could have.
    pub free_parts: u8,
}

impl IdRoom {
    /// A budget has this many.
    pub const PARTS: u64 = 512;
    /// What a plain payment takes.
    pub const BYTES_FOR_AN_ID: u64 = 32;

    /// About what `request` takes, as far as that does not depend on its account.
    #[inline]
    pub fn bytes_for(request: &Request) -> u64 {
        /// What a payment's amount is taken to need.
        const USUAL_AMOUNT: u64 = 3;
        /// Any other request keeps a digest in place of that, and then has three bytes before its amount.
        const DIGEST_AND_HEAD: u64 = 8 - USUAL_AMOUNT + 3;
        /// A hold's ID, or the two parts of a posting.
        const PAIR: u64 = 16;
        /// What an event keeps besides its amounts.
        const EVENT: u64 = 22;
        let amount = u64::from((request.amount | 1).ilog2() / 8 + 1);
        let beyond_a_payment = match request.kind.base() {
            Kind::AUTHORIZE | Kind::CREDIT | Kind::REVERSE => amount.saturating_sub(USUAL_AMOUNT),
            Kind::EVENT => EVENT + 3 * amount,
            kind if kind.captures() => DIGEST_AND_HEAD + amount + PAIR * (2 + u64::from(kind.is_forced())),
            kind if kind == Kind::INCREASE_HOLD || kind.is_forced() => DIGEST_AND_HEAD + amount + PAIR,
            _ => DIGEST_AND_HEAD + amount,
        };
        // A capture leaves a note under its hold's ID too.
        let ids = 1 + u64::from(request.kind.base().captures());
        // The pages that hold the further bytes have three quarters of the budget.
        ids * Self::BYTES_FOR_AN_ID + beyond_a_payment * 4 / 3
    }

    /// `None` if half of the budget is free. Routers hear of every change, so only the first few bits of the number are kept.
    pub fn new(budget_bytes: u64, free_parts: u64) -> Option<Self> {
        let free_parts = u8::try_from(free_parts).ok()?;
        let dropped_bits = 3u32.saturating_sub(free_parts.leading_zeros());
        Some(Self { budget_bytes, free_parts: free_parts >> dropped_bits << dropped_bits })
    }

    /// How much new IDs could have.
    pub fn free_bytes(self) -> u64 {
        self.budget_bytes / Self::PARTS * u64::from(self.free_parts)
    }
}
