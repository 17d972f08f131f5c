//! Where a purchase's whole record comes from: Rules 6 and 7 of purchases.
//!
//! The ledger has it if the purchase's open hold has a copy, or if the idempotency table has not forgotten its ID. Otherwise the
//! sender brings what an archive has, and the table's marks give what has been decided since.
//!
//! A plain capture has an ID of its own. So before it is decided it leaves a note under its hold's ID, which points to it. If its ID
//! is the older of the two, and so is forgotten first, it leaves another afterwards with what it has posted.

use types::planted::Bug;
use types::{Capture, Facts, Outcome, Request, RequestId, RulesVersion};

use super::beside_events::Beside;
use super::{Change, State, Valid};
use crate::earlier::Earlier;
use crate::idempotency::{Note, RequestKey};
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
        let (mut purchase, chain) = (Purchase::default(), table.chain(&self.hash_key, key));
        let notes = chain.notes();
        purchase.facts.has_overflowed = notes.len() >= Facts::MOST;
        for stored in chain.entries {
            if stored.fact().is_some() {
                purchase.add(self.as_answer(&stored, key.id));
            } else if !stored.is_chained() {
                let day = stored.detail.unwrap_or_default().day;
                purchase.facts.add_plain(stored.kind, stored.outcome, stored.amount(), day.0);
            }
        }
        notes.into_iter().try_for_each(|noted| self.add_noted(&mut purchase, key, noted))?;
        Some(purchase)
    }

    /// Takes in the request that a note under `hold` is about. It may have been declined, or never decided.
    fn add_noted(
        &self,
        purchase: &mut Purchase,
        hold: &RequestKey,
        (id, note): (RequestId, Note),
    ) -> Option<()> {
        let key = RequestKey::new(&self.hash_key, hold.account, id);
        let approved = match (self.idempotency_table.recall(&key), note) {
            (Ok(all), _) => {
                let Earlier { approval, whole, .. } = Earlier::stored(&all);
                approval.filter(|it| it.hold == hold.id).map(|it| (it.kind, it.amount, whole))
            }
            (Err(_), Note::Decided(kind, left, whole)) => kind.map(|kind| (kind, left, whole)),
            (Err(_), Note::Pending) => return None,
        };
        if let Some((kind, amount, whole)) = approved {
            purchase.note_plain(kind, self.rules);
            if kind.captures() && hold.id != RequestId::default() {
                purchase.facts.add_capture(Capture { amount, is_refund: !kind.is_debit() });
                purchase.facts.given_back =
                    purchase.facts.given_back.saturating_add(whole.saturating_sub(amount));
            }
        }
        Some(())
    }

    /// Tells whoever gathers the record of `hold` later that this plain request may change it. It does no harm if it then does not.
    pub(super) fn note_for_hold(&mut self, valid: &Valid, hold: RequestId) -> Result<(), Outcome> {
        let (key, &Valid { framed, now_millis, .. }) = (self.key_of(valid, hold), valid);
        if !self.is_timely(key.account, hold) {
            return Ok(());
        }
        let table = &mut self.idempotency_table;
        table.mark_if_old(&self.hash_key, &key, framed, now_millis)?;
        match table.note(&self.hash_key, &key, (valid.command.request.id, Note::Pending), framed, now_millis)
        {
            Err(Outcome::TOO_OLD) => Ok(()),
            noted => noted,
        }
    }

    /// Notes how the request was decided, if its hold's ID will be remembered for longer than its own. Without room for that, the
    /// record needs an archive sooner.
    pub(super) fn note_decision(
        &mut self,
        valid: &Valid,
        earlier: &Earlier,
        beside: &Beside,
        outcome: Outcome,
    ) {
        let Request { kind, id, account, amount, .. } = valid.command.request;
        let outlasts = |hold: &RequestId| id.millis() < hold.millis() && self.is_timely(account, *hold);
        let Some(hold) = beside.hold().filter(|hold| self.rules >= RulesVersion::CHECKED && outlasts(hold))
        else {
            return;
        };
        let note = match (valid.change, earlier.approval, outcome == Outcome::OK) {
            (Change::Reverse { leaving }, Some(it), true) => {
                Note::Decided(Some(it.kind), it.amount.min(leaving), earlier.whole)
            }
            (Change::Reverse { .. }, Some(it), false) => {
                Note::Decided(Some(it.kind), it.amount, earlier.whole)
            }
            (.., true) => Note::Decided(Some(kind), earlier.left_of(kind, amount), amount),
            (.., false) => Note::Decided(None, 0, 0),
        };
        let key = self.key_of(valid, hold);
        _ = self.idempotency_table.note(&self.hash_key, &key, (id, note), valid.framed, valid.now_millis);
    }

    pub(super) fn key_of(&self, valid: &Valid, id: RequestId) -> RequestKey {
        RequestKey::new(&self.hash_key, valid.command.request.account, id)
    }
}
