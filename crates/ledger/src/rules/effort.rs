//! A bound on the work that requests can cause beyond their [cost](types::Request::cost).
//!
//! Routers admit a request by its cost, and cannot know that it will make the ledger read a purchase's whole record, which can take
//! a hundred times as long. So such reads come out of a token bucket, and a request that finds it empty is `overloaded`.
//! The bucket fills by the log's slots and is part of the state, so all replicas refuse the same ones.

use types::{Facts, Outcome, RequestId, RulesVersion};

use super::{State, Valid};
use crate::idempotency::StoredResponse;

/// A record with up to so many events or captures is short. Longer ones are measured in steps of as many.
const SHORT: usize = 8;
/// Effort is counted in events that are read. Short records seldom have more than these.
const EFFORT_OF_A_SHORT_RECORD: usize = 2;
/// About a fifth of a millisecond.
const EFFORT_PER_SLOT: u64 = 4 * Facts::MOST as u64;
/// A whole batch may be about the longest records. It delays other answers by about 50 ms.
const EFFORT_AT_ONCE: u64 = 1024 * Facts::MOST as u64;
/// A request of this cost has paid for reading a short record.
const COST_OF_A_SHORT_RECORD: usize = 8;

impl State {
    /// Takes from the bucket for reading the record of `id`, or refuses the request. A record is measured only once the request
    /// is taken, so that a refusal is cheap. The last request may therefore overdraw the bucket.
    pub(super) fn afford_record(&mut self, valid: &Valid, id: RequestId) -> Result<(), Outcome> {
        if self.rules < RulesVersion::CHECKED {
            return Ok(());
        }
        let (key, table) = (self.key_of(valid, id), &self.idempotency_table);
        let is_remembered = table.check_age(&key).is_ok();
        let in_copy = self.accounts.annexes().copy_length(key.account, id);
        let is_longer_than = |count| {
            in_copy > Some(count) || (is_remembered && table.is_longer_than(&self.hash_key, &key, count))
        };
        let has_record =
            || in_copy.is_some() || (is_remembered && table.all_under(&key).iter().any(|it| it.is_chained()));
        let is_long = is_longer_than(SHORT);
        if !is_long && (valid.command.request.cost() >= COST_OF_A_SHORT_RECORD || !has_record()) {
            return Ok(());
        }
        let spent = self.spent_unless_empty(valid)?;
        let effort = if is_long {
            (2 * SHORT..Facts::MOST).step_by(SHORT).find(|&it| !is_longer_than(it)).unwrap_or(Facts::MOST)
        } else {
            EFFORT_OF_A_SHORT_RECORD
        };
        self.effort_spent.set(spent.saturating_add(effort as u64));
        Ok(())
    }

    /// The same for the request's own ID, under which `recalled` was found. That spares the reversal of a plain payment, and the cheapest floods, a search.
    pub(super) fn afford_own_record(
        &mut self,
        valid: &Valid,
        recalled: &[StoredResponse],
    ) -> Result<(), Outcome> {
        let request = &valid.command.request;
        let is_chained = recalled.iter().any(StoredResponse::is_chained);
        if !is_chained && self.accounts.annexes().copy_length(request.account, request.id).is_none() {
            return Ok(());
        } else if is_chained && request.cost() < COST_OF_A_SHORT_RECORD {
            self.spent_unless_empty(valid)?;
        }
        self.afford_record(valid, request.id)
    }

    fn spent_unless_empty(&self, valid: &Valid) -> Result<u64, Outcome> {
        let earned = valid.framed.slot.0.saturating_mul(EFFORT_PER_SLOT);
        let spent = earned.max(**self.effort_spent);
        if spent - earned < EFFORT_AT_ONCE { Ok(spent) } else { Err(Outcome::OVERLOADED) }
    }
}
