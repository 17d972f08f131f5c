//! Where a purchase's whole record comes from: Rules 6 and 7 of purchases.
//!
//! The ledger has it if the purchase's open hold has a copy, or if the idempotency table has not forgotten its ID. Otherwise the
//! sender brings what an archive has, and the table's marks give what has been decided since.
//!
//! A plain capture has an ID of its own. So before it is decided it leaves a note under its hold's ID, which points to it.

use types::planted::Bug;
use types::{Facts, Outcome, RequestId};

use super::{State, Valid};
use crate::earlier::Earlier;
use crate::idempotency::{RequestKey, StoredResponse};
use crate::purchase::Purchase;

impl State {
    /// The record of the purchase `id` on the request's account, or the refusal if it cannot be had whole.
    pub(super) fn purchase(&self, valid: &Valid, id: RequestId) -> Result<Purchase, Outcome> {
        let key = self.key_of(valid, id);
        let account = self.find_account(&valid.command).map(|row| self.accounts.get(row));
        let copy = account.and_then(|account| self.accounts.annexes().copy(account, id));
        if let Some(purchase) = copy.or_else(|| self.remembered(&key)) {
            return Ok(purchase);
        } else if Bug::DecideWithoutRecord.is_planted() {
            return Ok(Purchase::default());
        }
        let late = valid.late.as_ref().ok_or(Outcome::TOO_OLD)?;
        let facts =
            late.facts_of(id).filter(|_| self.lineage.has(late.branch)).ok_or(Outcome::ARCHIVE_BEHIND)?;
        let mut purchase = Purchase::of(facts.clone());
        let (table, since) = (&self.idempotency_table, late.complete_before_millis);
        for mark in table.stand_ins_since(&self.hash_key, &key, since, valid.now_millis)? {
            match mark.fact() {
                _ if Bug::IgnoreMarks.is_planted() => {}
                Some(_) => purchase.add(self.as_answer(&mark, id)),
                None if mark.decided_millis() >= since => return Err(Outcome::ARCHIVE_BEHIND),
                None => {}
            }
        }
        Ok(purchase)
    }

    /// The record as the idempotency table has it, unless that has forgotten any of it.
    fn remembered(&self, key: &RequestKey) -> Option<Purchase> {
        let table = &self.idempotency_table;
        table.check_age(key).ok()?;
        let (mut purchase, mut notes) = (Purchase::default(), 0);
        for stored in table.chain(&self.hash_key, key).entries {
            let detail = stored.detail.unwrap_or_default();
            if stored.fact().is_some() {
                purchase.add(self.as_answer(&stored, key.id));
            } else if stored.kind == StoredResponse::NOTE {
                notes += 1;
                self.add_noted(&mut purchase.facts, key, detail.hold)?;
            } else if !stored.kind.is_late() {
                purchase.facts.add_plain(stored.kind, stored.outcome, stored.amount(), detail.day.0);
            }
        }
        purchase.facts.has_overflowed |= notes >= Facts::MOST;
        Some(purchase)
    }

    /// Takes in the request that a note under `hold` points to. It may have been declined, or never decided.
    fn add_noted(&self, facts: &mut Facts, hold: &RequestKey, noted: RequestId) -> Option<()> {
        let key = RequestKey::new(&self.hash_key, hold.account, noted);
        self.idempotency_table.check_age(&key).ok()?;
        let earlier = Earlier::stored(&self.idempotency_table.all_under(&key));
        if let Some(approval) = earlier.approval.filter(|it| it.hold == hold.id) {
            facts.is_closed |= approval.kind.ends_hold();
            earlier.capture().into_iter().for_each(|(_, capture)| facts.add_capture(capture));
        }
        Some(())
    }

    /// Tells whoever gathers the record of `hold` later that this plain request may change it. It does no harm if it then does not.
    pub(super) fn note_for_hold(&mut self, valid: &Valid, hold: RequestId) -> Result<(), Outcome> {
        let (key, &Valid { framed, now_millis, .. }) = (self.key_of(valid, hold), valid);
        if !super::is_timely(hold, now_millis) {
            return Ok(());
        }
        let table = &mut self.idempotency_table;
        table.mark_if_old(&self.hash_key, &key, framed, now_millis)?;
        match table.note(&self.hash_key, &key, valid.command.request.id, framed, now_millis) {
            Err(Outcome::TOO_OLD) => Ok(()),
            noted => noted,
        }
    }

    pub(super) fn key_of(&self, valid: &Valid, id: RequestId) -> RequestKey {
        RequestKey::new(&self.hash_key, valid.command.request.account, id)
    }
}
