//! The steps of a [transfer](types::Errand): the debit, its delivery, its settling, and the forgetting of its receipt (Rule 25).
//!
//! At every slot, all shards' posted balances and the debts that no receipt has credited have the same sum. So a debt goes only
//! with a verdict, and a timeout or a refusal never gives money back.

use types::planted::Bug;
use types::{Answer, Currency, Debt, Errand, Instruction, Kind, Outcome, Request, Settled, Slot, Transfer};

use super::{Change, Command, State, Valid};
use crate::idempotency::{Detail, Framed, StoredResponse};
use crate::trail::{Balances, Moved};
use crate::transfers::Loss;

impl Valid<'_> {
    /// The transfer that it asks for, as debited in this slot.
    pub(super) fn transfer(&self, debited: Slot) -> Option<Transfer> {
        let Change::Instruction(Instruction::Transfer { to: payee, amount }) = self.change else {
            return None;
        };
        let Request { account: payer, id, .. } = self.command.request;
        Some(Transfer { debited, payer, id, payee, amount })
    }
}

impl State {
    /// What a transfer is told now. Its debit is decided once, as any change is, but that is its answer only if the payee agrees.
    pub(super) fn transfer(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Result<StoredResponse, Outcome> {
        let valid = self.validate(command, framed, now_millis)?;
        // A late request that knows of its debit has come only because the archive lacks the end.
        if valid.late.as_ref().and_then(|it| it.approval).is_some_and(|it| it.kind == Kind::TRANSFER) {
            return Err(Outcome::ARCHIVE_BEHIND);
        }
        self.check_for_lost_debit(&valid)?;
        let debit = self.change_valid(&valid)?;
        let transfer = valid.transfer(debit.framed.slot).expect("it is of that kind");
        if debit.outcome != Outcome::OK {
            return Ok(debit);
        } else if self.transfers.debt(&transfer).is_some() {
            return Err(Outcome::IN_TRANSIT);
        }
        // Behind the horizon, only the archive can tell how it was settled.
        let stored = self.idempotency_table.recall(&command.key).or(Err(Outcome::ARCHIVE_BEHIND))?;
        match stored.into_iter().find(|it| it.kind == Kind::SETTLE && !Bug::ForgetReturn.is_planted()) {
            Some(end) if end.outcome == Outcome::VERDICT_LOST => Err(Outcome::UNKNOWN),
            end => Ok(end.unwrap_or(debit)),
        }
    }

    /// Notes the first entry after an accepted loss.
    pub(super) fn notice_loss(&mut self) {
        let Some(epoch) = self.scope.as_ref().and_then(|it| it.last_loss) else { return };
        if self.transfers.last_loss().is_none_or(|it| it.epoch < epoch) {
            let slot = self.lineage.newest().unwrap_or_default().first.slot;
            self.transfers.note_loss(Loss { epoch, slot, millis: self.latest_millis });
        }
    }

    /// An accepted loss may have taken the debit of a transfer whose payee has been paid, and only an archive can tell. If the payee has
    /// been, the books may have been corrected by hand, so not even the debit is made again.
    fn check_for_lost_debit(&self, valid: &Valid) -> Result<(), Outcome> {
        let key = &valid.command.key;
        let Some(loss) = self.transfers.last_loss().filter(|it| key.id.millis() <= it.millis) else {
            return Ok(());
        };
        let recalled = self.idempotency_table.recall(key);
        match &valid.late {
            _ if recalled.is_ok_and(|all| all.iter().any(StoredResponse::is_original)) => Ok(()),
            None => Err(Outcome::TOO_OLD),
            Some(late) if !self.lineage.has(late.branch) => Err(Outcome::ARCHIVE_BEHIND),
            Some(late) if late.unpaid_through == Slot(0) => Err(Outcome::UNKNOWN),
            Some(late) if late.unpaid_through < loss.slot => Err(Outcome::ARCHIVE_BEHIND),
            Some(_) => Ok(()),
        }
    }

    /// Refuses a new transfer for which there is no room.
    pub(super) fn admit_debt(&self, transfer: &Transfer) -> Result<(), Outcome> {
        match self.transfers.debt(transfer) {
            // Only a late request with a false word of its archive can be debited twice in a slot.
            Some(_) => Err(Outcome::ID_CONFLICT),
            None if self.transfers.has_room_for_debt(transfer, **self.budgets) => Ok(()),
            None => Err(Outcome::OVERLOADED),
        }
    }

    /// Follows the debit, which has left this `balance`.
    pub(super) fn open_debt(&mut self, valid: &Valid, transfer: Transfer, balance: i64) {
        let currency = self.currency_of(&valid.command);
        self.transfers.add_debt(Debt { transfer, currency, verdict: None });
        self.note_moved(
            valid.framed,
            Moved { outcome: Outcome::OK, currency, effect: Balances::default(), balance },
        );
    }

    /// Carries out a courier's errand, or refuses it.
    pub(super) fn run_errand(
        &mut self,
        command: &Command,
        errand: Errand,
        framed: Framed,
        now_millis: u64,
    ) -> Answer<'_> {
        let decided = match errand {
            _ if framed.slot <= errand.cause() && !Bug::ErrandBeforeCause.is_planted() => {
                Err(Outcome::UNAVAILABLE)
            }
            Errand::Deliver(transfer, currency) => {
                self.deliver(command, (transfer, currency), framed, now_millis)
            }
            Errand::Settle { transfer, verdict, .. } => {
                self.settle(command, (transfer, verdict), framed, now_millis)
            }
            Errand::Ask { payees, .. } => {
                let before = self.transfers.oldest_debt_to(payees).unwrap_or(framed.slot);
                Settled { payers: self.accounts.buckets(), payees, before }.encode(&mut self.payload);
                Ok(Outcome::OK)
            }
            Errand::Forget { settled, .. } => self.forget_receipts(settled),
        };
        let position = self.position(framed);
        decided.map_or_else(Answer::undecided, |outcome| Answer {
            outcome,
            position,
            balance: 0,
            payload: &self.payload,
        })
    }

    fn deliver(
        &mut self,
        command: &Command,
        (transfer, currency): (Transfer, Option<Currency>),
        framed: Framed,
        now_millis: u64,
    ) -> Result<Outcome, Outcome> {
        if let Some(verdict) = self.transfers.receipt(&transfer).filter(|_| !Bug::IgnoreReceipts.is_planted())
        {
            return Ok(verdict);
        } else if self.transfers.has_forgotten(&transfer) {
            return Ok(Outcome::VERDICT_LOST);
        } else if !self.transfers.has_room_for_receipt(&transfer, **self.budgets) {
            return Err(Outcome::OVERLOADED);
        }
        let mut moved =
            Moved { outcome: Outcome::UNKNOWN_PAYEE, currency, effect: Balances::default(), balance: 0 };
        if let Some(row) = self.find_account(command) {
            let mut live = self.live(row, now_millis);
            let before = live.balances();
            moved.outcome = live.receive(transfer.amount, currency).err().unwrap_or(Outcome::OK);
            (moved.effect, moved.balance) = (live.balances().since(before), live.balance());
        }
        self.transfers.add_receipt(transfer, moved.outcome);
        self.note_moved(framed, moved);
        Ok(moved.outcome)
    }

    /// A receipt is forgotten only after its debt has gone. So `verdict_lost` meets a debt only if an accepted loss has taken back the
    /// settling. Nobody then knows whether the payee has the money, so none moves, and the feed tells a person.
    fn settle(
        &mut self,
        command: &Command,
        (transfer, told): (Transfer, Outcome),
        framed: Framed,
        now_millis: u64,
    ) -> Result<Outcome, Outcome> {
        let Some(debt) = self.transfers.debt(&transfer) else { return Ok(Outcome::ALREADY_RESOLVED) };
        let verdict = debt.verdict.unwrap_or(told);
        self.transfers.remove_debt(debt);
        match self.end_transfer(command, debt, verdict, framed, now_millis) {
            Some(moved) => self.note_moved(framed, moved),
            None => {
                // The debt no longer holds up the forgetting of receipts, nor other transfers to its payee.
                self.transfers.add_debt(Debt { verdict: Some(verdict), ..debt });
                return Err(Outcome::IN_TRANSIT);
            }
        }
        Ok(verdict)
    }

    /// `None`, with nothing changed, if the payer's balance cannot take the money back, or the idempotency table the verdict.
    fn end_transfer(
        &mut self,
        command: &Command,
        Debt { transfer, currency, .. }: Debt,
        outcome: Outcome,
        framed: Framed,
        now_millis: u64,
    ) -> Option<Moved> {
        let reservation = match (outcome != Outcome::OK)
            .then(|| self.idempotency_table.reserve(&command.key, Kind::SETTLE, now_millis))
        {
            None | Some(Err(Outcome::TOO_OLD)) => None,
            Some(reserved) => Some(reserved.ok()?),
        };
        let mut live = self.live(self.row_of_holder(transfer.payer), now_millis);
        let before = live.balances();
        if outcome.returns_transfer() {
            live.credit(transfer.amount).ok()?;
        }
        let (effect, balance) = (live.balances().since(before), live.balance());
        if let Some(reservation) = reservation {
            let bare = StoredResponse::bare(Kind::SETTLE, &command.key, framed, Detail::default());
            self.idempotency_table.remember(
                reservation,
                &command.key,
                &StoredResponse { outcome, balance, ..bare },
            );
        }
        Some(Moved { outcome, currency, effect, balance })
    }

    /// What was read for other buckets says nothing of this shard's. It can come here only from a courier with a false idea of them.
    fn forget_receipts(&mut self, settled: Settled) -> Result<Outcome, Outcome> {
        let own = self.accounts.buckets();
        if settled.payees.first > own.first || settled.payees.end < own.end {
            return Err(Outcome::INVALID);
        }
        self.transfers.forget(settled);
        Ok(Outcome::OK)
    }

    fn note_moved(&mut self, framed: Framed, moved: Moved) {
        let position = self.position(framed);
        self.notes.iter_mut().for_each(|notes| notes.transfers.push((position, moved)));
    }
}
