//! A bound on the work that requests can cause beyond their [cost](types::Request::cost).
//!
//! Routers admit a request by its cost, and cannot know that it will make the ledger read a purchase's whole record, which can take
//! a hundred times as long. So such reads come out of a token bucket, and a request that finds it empty is `overloaded`.
//! The bucket fills by the log's slots and is part of the state, so all replicas refuse the same ones.

use types::{Outcome, RequestId, RulesVersion};

use super::{State, Valid};

/// Reading a short record takes 1.
const EFFORT_OF_A_LONG_RECORD: u64 = 32;
/// About a fifth of a millisecond.
const EFFORT_PER_SLOT: u64 = 4 * EFFORT_OF_A_LONG_RECORD;
/// All events of two purchases may come at once.
const EFFORT_AT_ONCE: u64 = 128 * EFFORT_OF_A_LONG_RECORD;
/// A request of this cost has paid for reading a short record.
const COST_OF_A_SHORT_RECORD: usize = 8;
/// A hold's copy of about eight events.
const SHORT_COPY_BYTES: usize = 768;

impl State {
    /// Takes from the bucket for reading the record of `id`, or refuses the request. It reads little of that itself.
    pub(super) fn afford_record(&mut self, valid: &Valid, id: RequestId) -> Result<(), Outcome> {
        if self.rules < RulesVersion::CHECKED {
            return Ok(());
        }
        let (key, table) = (self.key_of(valid, id), &self.idempotency_table);
        let is_remembered = table.check_age(&key).is_ok();
        let copy_bytes = self.accounts.annexes().copy_length(key.account, id);
        let is_long = copy_bytes > SHORT_COPY_BYTES || (is_remembered && table.is_long(&self.hash_key, &key));
        let has_record =
            || copy_bytes > 0 || (is_remembered && table.all_under(&key).iter().any(|it| it.is_chained()));
        let effort = if is_long {
            EFFORT_OF_A_LONG_RECORD
        } else {
            u64::from(valid.command.request.cost() < COST_OF_A_SHORT_RECORD && has_record())
        };
        if effort > 0 {
            let earned = valid.framed.slot.0.saturating_mul(EFFORT_PER_SLOT);
            let spent = earned.max(*self.effort_spent).saturating_add(effort);
            if spent - earned > EFFORT_AT_ONCE {
                return Err(Outcome::OVERLOADED);
            }
            *self.effort_spent = spent;
        }
        Ok(())
    }
}
