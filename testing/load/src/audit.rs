//! A running sum for every account, to hold its final balance against when no full history is kept.
//!
//! A retry gets the same `ok` as the original, in either order, and a reversal's answer does not say how much
//! it gave back. So the audit keeps what it knows of each (account, ID), and moves the sum by the change in
//! that ID's net effect. It goes by the ID and never by the position, or a retry that was applied twice would
//! be counted twice, and pass.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use serde::Serialize;
use types::cache::Address;
use types::{AccountId, Kind, Outcome, RequestId};

use crate::history::{Exchange, Phase};
use crate::trace::Detail;
use crate::traffic;

/// What the audit found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audited {
    /// Accounts whose final balance was compared.
    pub accounts: u64,
    /// Those whose balance was wrong.
    pub wrong: u64,
    /// Accounts left out, because the fate of one of their requests was never learned, or a trace gave them holds
    /// or controls.
    pub in_doubt: u64,
    /// The first few that were wrong.
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Effect {
    applied: i64,
    reversed: bool,
    ended: u8,
}

impl Effect {
    #[inline]
    fn net(self) -> i64 {
        if self.reversed { 0 } else { self.applied }
    }

    /// Returns the change in the net effect.
    #[inline]
    fn learn(&mut self, exchange: &Exchange) -> i64 {
        let before = self.net();
        self.ended = self.ended.saturating_add(1);
        match (exchange.outcome, exchange.arrival.kind) {
            (Outcome::OK, Kind::AUTHORIZE) => self.applied = (exchange.arrival.amount as i64).wrapping_neg(),
            (Outcome::OK, Kind::CREDIT) => self.applied = exchange.arrival.amount as i64,
            (Outcome::OK, Kind::REVERSE) => self.reversed = true,
            _ => {}
        }
        self.net().wrapping_sub(before)
    }
}

pub(crate) struct Audit {
    /// Of accounts 1 onward. Answers arrive in any order, so a sum may wrap on its way to the right value.
    sums: Vec<i64>,
    effects: HashMap<(AccountId, RequestId), Effect>,
    /// Generated IDs say how often they are sent. Any ID of a trace may come again, so all of those are kept.
    ids_are_generated: bool,
    in_doubt: HashSet<AccountId>,
    found: Audited,
}

impl Audit {
    const EXAMPLES: usize = 5;

    pub fn new(starting_balances: Vec<i64>, ids_are_generated: bool) -> Self {
        let (effects, in_doubt, found) = Default::default();
        Self { sums: starting_balances, effects, ids_are_generated, in_doubt, found }
    }

    /// The sums are fetched first, so that their cache misses overlap.
    pub fn note_all(&mut self, exchanges: &[Exchange]) {
        for few in exchanges.chunks(64) {
            let sums =
                few.iter().filter_map(|it| self.sums.get(it.arrival.account.0.wrapping_sub(1) as usize));
            sums.for_each(|sum| Address::of(sum).prefetch());
            few.iter().for_each(|exchange| self.note(exchange));
        }
    }

    #[inline]
    pub fn note(&mut self, exchange: &Exchange) {
        let (account, id) = (exchange.arrival.account, exchange.arrival.id);
        let Some(sum) = self.sums.get_mut(account.0.wrapping_sub(1) as usize) else { return };
        if exchange.needs_settling() {
            return;
        }
        let is_lost = exchange.phase == Phase::Settling && exchange.outcome == Outcome::TOO_OLD;
        if is_lost || exchange.arrival.detail != Detail::default() {
            self.in_doubt.insert(account);
        }
        let sendings = self.ids_are_generated.then(|| traffic::sendings(id));
        let change = if sendings == Some(1) || exchange.arrival.kind == Kind::READ {
            Effect::default().learn(exchange)
        } else {
            let mut entry = match self.effects.entry((account, id)) {
                Entry::Occupied(entry) => entry,
                Entry::Vacant(entry) => entry.insert_entry(Effect::default()),
            };
            let change = entry.get_mut().learn(exchange);
            if sendings == Some(entry.get().ended) {
                entry.remove();
            }
            change
        };
        *sum = sum.wrapping_add(change);
    }

    /// Holds the final read of an account against its sum.
    pub fn compare(&mut self, read: &Exchange) {
        let account = read.arrival.account;
        let Some(&sum) = self.sums.get(account.0.wrapping_sub(1) as usize) else { return };
        if self.in_doubt.contains(&account) {
            self.found.in_doubt += 1;
            return;
        }
        self.found.accounts += 1;
        if (read.outcome, read.balance) != (Outcome::OK, sum) {
            self.found.wrong += 1;
            if self.found.examples.len() < Self::EXAMPLES {
                let Exchange { outcome, balance, .. } = read;
                let example =
                    format!("account {} reads {balance} ({outcome}), but should hold {sum}", account.0);
                self.found.examples.push(example);
            }
        }
    }

    pub fn finish(self) -> Audited {
        self.found
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::tests::exchange;
    use crate::trace::Arrival;
    use crate::trace::tests::arrival;

    /// Audits account 3, which starts at 1,000, after these answers to one ID with an amount of 250.
    fn audit(answers: &[(Kind, Phase, Outcome)], final_balance: i64) -> Audited {
        let [of_trace, generated] = [false, true].map(|generated| {
            let mut audit = Audit::new(vec![1_000; 3], generated);
            let sendings = answers.iter().filter(|(_, phase, _)| *phase == Phase::Load).count();
            for &(kind, phase, outcome) in answers {
                let arrival = Arrival { kind, id: RequestId(sendings as u128), ..arrival(0) };
                audit.note(&Exchange { phase, ..exchange(arrival, 1, outcome) });
            }
            assert_eq!(
                audit.effects.is_empty(),
                generated,
                "a generated ID is forgotten after its last answer"
            );
            audit.compare(&Exchange { balance: final_balance, ..exchange(arrival(0), 1, Outcome::OK) });
            audit.finish()
        });
        assert_eq!(of_trace, generated);
        generated
    }

    const APPROVED: (Kind, Phase, Outcome) = (Kind::AUTHORIZE, Phase::Load, Outcome::OK);
    const REVERSED: (Kind, Phase, Outcome) = (Kind::REVERSE, Phase::Load, Outcome::OK);
    const UNKNOWN: (Kind, Phase, Outcome) = (Kind::AUTHORIZE, Phase::Load, Outcome::UNKNOWN);

    #[test]
    fn a_retry_counts_once_so_a_double_debit_is_caught() {
        assert_eq!(audit(&[APPROVED, APPROVED], 750).wrong, 0);
        assert_eq!(audit(&[APPROVED, APPROVED], 500).wrong, 1);
    }

    #[test]
    fn a_reversal_cancels_its_authorization_in_any_order_of_answers() {
        assert_eq!(audit(&[APPROVED, REVERSED, REVERSED], 1_000).wrong, 0);
        assert_eq!(audit(&[REVERSED, APPROVED, APPROVED], 1_000).wrong, 0);
    }

    #[test]
    fn an_unknown_counts_as_it_is_settled() {
        let settled = |outcome| (Kind::AUTHORIZE, Phase::Settling, outcome);
        let answers = [APPROVED, UNKNOWN, settled(Outcome::UNAVAILABLE), settled(Outcome::OK)];
        assert_eq!(audit(&answers, 750).wrong, 0);
        assert_eq!(audit(&answers[1..], 1_000).wrong, 1);
        assert_eq!(
            audit(&[UNKNOWN, settled(Outcome::TOO_OLD)], 750),
            Audited { in_doubt: 1, ..Audited::default() }
        );
    }
}
