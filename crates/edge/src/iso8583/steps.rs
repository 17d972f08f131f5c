//! The requests that one message becomes.
//!
//! A purchase's messages come in any order, and any may be lost. So a message that does not find what it is about leaves a
//! [follow-up](FollowUp) or a reversal under that one's ID, and the ledger applies it when the two meet.
//!
//! Most messages are one request. Others take more, each chosen by the answer before. Every request has an ID that comes
//! from the message, and the ledger gives a retry its first answer. So a repeat takes the same way at any edge, and an edge
//! that dies between two requests leaves nothing that the repeat does not finish.

use client::{Decision, Outcome, Reply};
use types::{
    AccountId, Advice, Alias, Annotations, FollowUp, Instruction, Kind, LinkedCard, Paid, Pricing, RequestId,
};

use super::action::{Action, Part};
use super::{Ending, Task};
use crate::order::{HOLD_MILLIS, Order};

/// A payment with a blocked card has one of these only as a repeat, which gets the response that its original had.
const GIVEN_ONLY_BEFORE_A_BLOCK: [Outcome; 6] = [
    Outcome::OK,
    Outcome::FROZEN,
    Outcome::IN_ARREARS,
    Outcome::OVER_PAYMENT_CAP,
    Outcome::OVER_DAILY_CAP,
    Outcome::INSUFFICIENT_FUNDS,
];

impl Task {
    /// Its request, if that is usually all and the card's number is the account's.
    pub(super) fn only_order(&self) -> Option<Order> {
        let order = self.action.only_order(AccountId(self.card)).filter(|_| !self.is_repeat)?;
        Some(order.annotated(&self.annotations.get()))
    }

    /// The search for the original of the repeat `id`, with all that tells its payment from another.
    fn search(&self, account: AccountId, id: RequestId) -> Order {
        let by_name = Order::follow_up(account, id, FollowUp::FindOriginal);
        if !self.has_own_id {
            return by_name;
        }
        let search = self.action.own_order(account).map_or(by_name, |own| own.search());
        let annotations = Annotations { is_repeat: !self.is_advice, ..self.annotations.get() };
        if self.has_archive { search } else { search.without_archive() }.annotated(&annotations)
    }

    /// Makes its requests with `send`, on the account of `card`.
    pub async fn carry_out<F: Future<Output = Reply>>(
        &self,
        card: LinkedCard,
        send: impl Fn(Order) -> F,
    ) -> Ending {
        let (is_card_blocked, is_repeat) = (card.is_blocked, self.is_repeat && self.has_own_id);
        let has_archive = self.has_archive && (self.ends_purchase || (is_repeat && self.action.is_posting()));
        let annotations = Annotations { is_card_blocked, has_archive, is_repeat, ..self.annotations.get() };
        let (account, former_id, mut action) = (card.account, self.former_id, self.action);
        let &Self { ends_purchase, approval_code, is_marked, is_advice, .. } = self;
        let steps = Steps {
            account,
            former_id,
            ends_purchase,
            approval_code,
            is_marked,
            is_advice,
            annotations,
            send,
        };
        if let Some(id) = action.id_mut().filter(|_| self.is_repeat) {
            match steps.original_of(self.search(account, *id)).await {
                Ok(original) => *id = original,
                Err(Reply::Refused(Outcome::TOO_OLD | Outcome::ARCHIVE_BEHIND | Outcome::ID_CONFLICT))
                    if self.action.is_harmless_twice() => {}
                Err(refusal) => return refusal.into(),
            }
        }
        let reply = match steps.take(action).await {
            // The ledger never declines a read.
            Reply::Decided(read) if action == Action::Inquiry && card.is_blocked => {
                Reply::Decided(Decision { outcome: Outcome::CARD_BLOCKED, ..read })
            }
            reply => reply,
        };
        let Reply::Decided(Decision { outcome, .. }) = reply else { return reply.into() };
        if card.is_blocked && !(action.is_new_payment() && GIVEN_ONLY_BEFORE_A_BLOCK.contains(&outcome)) {
            return Ending { hides_balance: true, ..reply.into() };
        } else if action.names_an_amount() && outcome != Outcome::ALREADY_REVERSED {
            return reply.into();
        }
        // The ledger has not compared the message's currency with the account's.
        match (steps.send)(Order::read(Kind::READ_FULL_SUMMARY, card.account)).await {
            Reply::Decided(read) => {
                Ending { currency: read.statement().and_then(|it| it.currency), ..reply.into() }
            }
            _ => Reply::Unknown.into(),
        }
    }
}

/// The way to one account.
struct Steps<'a, Send> {
    account: AccountId,
    /// See [`Task::former_id`].
    former_id: Option<RequestId>,
    /// See [`Task::ends_purchase`].
    ends_purchase: bool,
    /// See [`Task::approval_code`].
    approval_code: Option<u32>,
    /// See [`Task::is_marked`].
    is_marked: bool,
    /// See [`Task::is_advice`].
    is_advice: bool,
    annotations: Annotations<'a>,
    send: Send,
}

impl<F: Future<Output = Reply>, Send: Fn(Order) -> F> Steps<'_, Send> {
    /// Returns the reply that the switch is to get.
    async fn take(&self, action: Action) -> Reply {
        match action {
            Action::Post { id, amount, hold, is_final } => self.post(id, amount, hold, is_final).await,
            Action::PostRefund { id, amount, pending } => {
                let credited =
                    self.instruct(id, Instruction::PostRefund { amount, pending: Some(pending) }).await;
                self.end_refund(credited, Some(pending)).await
            }
            Action::StandIn { id, amount, quoted: None, advice } => self.stand_in(id, amount, advice).await,
            Action::StandIn { id, amount, quoted: Some(quoted), advice } => {
                self.unless_completed(self.stand_in_quoting(id, amount, quoted, advice).await, id, quoted)
                    .await
            }
            Action::Instruct(id, increase @ Instruction::IncreaseHold(hold, _)) => {
                self.unless_completed(self.instruct(id, increase).await, id, hold).await
            }
            Action::DeclineHold { id, amount, quoted } => self.decline_hold(id, amount, quoted).await,
            Action::AdviseRefund { id, amount, quoted, is_declined } => {
                self.advise_refund(id, amount, quoted, is_declined).await
            }
            Action::Reverse { id, part } => self.reverse_under_either_id(id, part).await,
            Action::ReverseRefund { id, pending } => {
                self.end_refund(self.follow_up(id, FollowUp::ReverseRefund).await, pending).await
            }
            Action::ReduceHold { id, hold, total } => self.reduce_hold(id, hold, total).await,
            Action::CloseHold { id, hold } => self.close_hold(id, hold).await,
            Action::Inquiry | Action::Debit { .. } | Action::Credit { .. } | Action::Instruct(..) => {
                self.ask(action.only_order(self.account).expect("each of these is one request")).await
            }
        }
    }

    async fn post(&self, id: RequestId, amount: u64, hold: Option<RequestId>, is_final: bool) -> Reply {
        let post = Instruction::Post { amount, hold, is_final };
        let (posted, is_overruling) = match self.instruct(id, post).await {
            Reply::Refused(Outcome::ID_CONFLICT) => match self.former_posting(id).await {
                Ok(Some(former_id)) => (self.instruct(former_id, post).await, false),
                Ok(None) => (self.follow_up(id, FollowUp::OverruleDebit { amount, hold }).await, true),
                Err(refusal) => return refusal,
            },
            posted => (posted, false),
        };
        if let Reply::Decided(decision) = &posted
            && decision.is_ok()
            && self.ends_purchase
            && !is_overruling
            && self
                .end_purchase(id, amount, hold.is_some(), decision)
                .await
                .is_some_and(|it| is_unfinished(&it))
        {
            return Reply::Unknown;
        }
        let Some(hold) = hold else { return posted };
        let posted = self.after_its_row(posted, id, hold).await;
        let Reply::Decided(decision) = &posted else { return posted };
        let is_reversed = decision.outcome == Outcome::ALREADY_REVERSED;
        if !(decision.is_ok() || is_reversed) || hold.millis() + u64::from(HOLD_MILLIS) < id.millis() {
            return posted;
        }
        // What is left to do is what the posting would have done to its hold, had it found that open.
        let posting = decision.posting().unwrap_or_default();
        let uncovered = if is_reversed && !is_overruling { amount } else { posting.amount };
        let rest = match is_final {
            true if is_overruling || is_reversed => {
                self.end_hold(hold, self.close_hold(RequestId(id.0 ^ 1), hold)).await
            }
            true if posting.from_hold == 0 => self.end_hold(hold, self.reverse(hold)).await,
            false if posting.from_hold == 0 && uncovered > 0 => {
                // These bits of its ID are the same in every repeat.
                self.follow_up(hold, FollowUp::DeductHold { amount: uncovered, posting: id.0 as u64 }).await
            }
            _ => return posted,
        };
        unless_unfinished(posted, &rest)
    }

    /// The `reply` to the completion or advice `id`. A final row that has named that message could not end its `hold`.
    /// Only an advice may end it, since only that gets `00` then. A request gets `94`, which promises that it had no effect.
    async fn after_its_row(&self, reply: Reply, id: RequestId, hold: RequestId) -> Reply {
        if !self.is_advice || reply.outcome() != Outcome::ALREADY_POSTED {
            return reply;
        }
        unless_unfinished(reply, &self.instruct(RequestId(id.0 ^ 1), Instruction::CloseHold(hold)).await)
    }

    /// Ends the holds that the completion `id` has paid for without quoting them, if it has paid for more than it found.
    async fn end_purchase(
        &self,
        id: RequestId,
        amount: u64,
        has_quote: bool,
        posted: &Decision,
    ) -> Option<Reply> {
        let from_hold = posted.posting().unwrap_or_default().from_hold;
        let amount = amount.checked_sub(from_hold).filter(|&it| it > 0)?;
        let paid = Paid { amount, has_quote, is_marked: self.is_marked, approval_code: self.approval_code };
        let end = FollowUp::EndPurchase { only_forced: from_hold > 0, paid: Some(paid) };
        Some(self.follow_up(FollowUp::paired_with(id), end).await)
    }

    /// A completion may quote an increment or its advice. To `give_back` what it quotes would then leave the rest of the hold.
    async fn end_hold(&self, quoted: RequestId, give_back: impl Future<Output = Reply>) -> Reply {
        match self.follow_up(quoted, FollowUp::EndHold).await {
            ended if ended.outcome() == Outcome::OK || is_unfinished(&ended) => ended,
            _ => give_back.await,
        }
    }

    /// The `reply` to the increment or advice `id`. If its completion has overtaken it, only it knows which `hold` is to end.
    async fn unless_completed(&self, reply: Reply, id: RequestId, hold: RequestId) -> Reply {
        if ![Outcome::ALREADY_REVERSED, Outcome::NOTHING_TO_REVERSE].contains(&reply.outcome()) {
            return self.after_its_row(reply, id, hold).await;
        }
        let rest = match self.follow_up(id, FollowUp::FindCompletion).await {
            found if found.outcome() == Outcome::OK => {
                self.end_hold(hold, self.close_hold(RequestId(id.0 ^ 1), hold)).await
            }
            not_found => not_found,
        };
        unless_unfinished(reply, &rest)
    }

    /// The ID of the posting that an earlier release made in place of the debit `id`, if it made one, or else the refusal.
    async fn former_posting(&self, id: RequestId) -> Result<Option<RequestId>, Reply> {
        let Some(former_id) = self.former_id.map(|it| RequestId::new(id.millis(), it.0)) else {
            return Ok(None);
        };
        // No debit that can be overruled has such an ID. So this moves no money, and its refusal says what the ID has.
        let probe = FollowUp::OverruleDebit { amount: 1, hold: None };
        match (self.send)(Order::follow_up(self.account, former_id, probe)).await {
            Reply::Refused(Outcome::TOO_EARLY) => Ok(None),
            Reply::Refused(Outcome::ID_CONFLICT) => Ok(Some(former_id)),
            Reply::Decided(probed) => Ok((probed.outcome == Outcome::ALREADY_REVERSED).then_some(former_id)),
            Reply::Unknown => Err(Reply::Refused(Outcome::UNAVAILABLE)),
            refused => Err(refused),
        }
    }

    /// Whether a request has had the name of the advice `id`. The error is the refusal that the advice is to get, which must
    /// be known before anything is placed under the name that it quotes.
    async fn is_name_used(&self, id: RequestId) -> Result<bool, Reply> {
        // No debit has the name of an 0100, so this moves no money.
        let probe = FollowUp::OverruleDebit { amount: 1, hold: None };
        match (self.send)(Order::follow_up(self.account, id, probe)).await {
            Reply::Refused(Outcome::ID_CONFLICT) => Ok(true),
            Reply::Refused(Outcome::TOO_EARLY | Outcome::RENAMED) | Reply::Decided(_) => Ok(false),
            Reply::Unknown => Err(Reply::Refused(Outcome::UNAVAILABLE)),
            refused => Err(refused),
        }
    }

    async fn reverse_under_either_id(&self, id: RequestId, part: Option<Part>) -> Reply {
        let reversed = self.give_back(id, part).await;
        if reversed.outcome() != Outcome::NOTHING_TO_REVERSE {
            return reversed;
        }
        after_an_effect(match self.former_posting(id).await {
            Ok(Some(former_id)) => self.give_back(former_id, part).await,
            Ok(None) => reversed,
            Err(refusal) => refusal,
        })
    }

    async fn give_back(&self, id: RequestId, part: Option<Part>) -> Reply {
        match part {
            None => self.reverse(id).await,
            // Rounding to the cardholder's currency can leave nothing to give back.
            Some(Part { leaving, replaced }) if leaving >= replaced => {
                self.instruct(id, Instruction::ReversePart(leaving)).await
            }
            Some(Part { leaving, replaced }) => {
                self.follow_up(id, FollowUp::ReversePart { leaving, replaced }).await
            }
        }
    }

    /// The `pending` refund may have been overtaken. If it is a purchase instead, the ledger leaves that alone.
    async fn end_refund(&self, credited: Reply, pending: Option<RequestId>) -> Reply {
        let is_done = matches!(
            credited.outcome(),
            Outcome::OK | Outcome::ALREADY_REVERSED | Outcome::NOTHING_TO_REVERSE
        );
        let Some(pending) = pending.filter(|_| is_done) else { return credited };
        unless_unfinished(credited, &self.follow_up(pending, FollowUp::ReverseRefund).await)
    }

    async fn stand_in(&self, id: RequestId, amount: u64, advice: Advice) -> Reply {
        match self.instruct(id, Instruction::ForceHold { amount, lifetime_millis: HOLD_MILLIS }).await {
            Reply::Refused(Outcome::ID_CONFLICT) => {
                match self.overrule_hold(id, amount, None, advice).await {
                    // An increment's advice may have placed the hold, and been reversed. Only the hold's own advice quotes itself.
                    Reply::Refused(Outcome::ID_CONFLICT) => {
                        self.overrule_hold(id, amount, Some(id), advice).await
                    }
                    overruled => overruled,
                }
            }
            placed => placed,
        }
    }

    /// The quoted hold is placed first if it is missing, under its own name, so that its 0100 cannot place it again.
    async fn stand_in_quoting(&self, id: RequestId, amount: u64, quoted: RequestId, advice: Advice) -> Reply {
        if let Err(refusal) = self.is_name_used(id).await {
            return refusal;
        }
        let stand_in = FollowUp::StandIn { amount, lifetime_millis: HOLD_MILLIS, alias: Alias::of(id) };
        let placed = self.follow_up(quoted, stand_in).await;
        if !matches!(
            placed.outcome(),
            Outcome::OK | Outcome::ALREADY_REVERSED | Outcome::ID_CONFLICT | Outcome::TOO_OLD
        ) {
            return placed;
        }
        let matched = self.overrule_hold(id, amount, Some(quoted), advice).await;
        match (placed.outcome(), matched.outcome()) {
            (Outcome::OK, _) => after_placing(placed, matched),
            (Outcome::TOO_OLD, Outcome::UNKNOWN_HOLD) => placed,
            // It quotes an increment, and its own reversal has overtaken it.
            (_, Outcome::NOTHING_TO_REVERSE) => unless_unfinished(matched, &self.reverse(quoted).await),
            // The hold has ended, or else what is quoted is an increment.
            (Outcome::ID_CONFLICT, Outcome::UNKNOWN_HOLD) => {
                match self.overrule_hold(quoted, amount, None, advice).await {
                    ended
                        if matches!(
                            ended.outcome(),
                            Outcome::ID_CONFLICT | Outcome::ALREADY_REVERSED | Outcome::UNKNOWN_HOLD
                        ) =>
                    {
                        matched
                    }
                    overruled if overruled.outcome() == Outcome::OK => {
                        unless_unfinished(overruled, &self.name_increase(id, quoted).await)
                    }
                    refused => refused,
                }
            }
            _ => matched,
        }
    }

    /// Only this tells an archive what the advice `id` stands for. Its reversal may have overtaken it.
    async fn name_increase(&self, id: RequestId, increase: RequestId) -> Reply {
        match self.follow_up(id, FollowUp::NameIncrease(increase)).await {
            named if named.outcome() == Outcome::ALREADY_REVERSED => self.reverse(increase).await,
            named => named,
        }
    }

    async fn decline_hold(&self, id: RequestId, amount: u64, quoted: RequestId) -> Reply {
        let own = self.reverse(id).await;
        if own.outcome() != Outcome::NOTHING_TO_REVERSE {
            return own;
        }
        // Now that its name is reversed, the advice ends the hold if it stands for that, and otherwise does nothing.
        match self.overrule_hold(id, amount, Some(quoted), Advice::Whole).await {
            Reply::Refused(Outcome::ID_CONFLICT) => return own,
            // It quotes an increment.
            matched if matched.outcome() == Outcome::NOTHING_TO_REVERSE => {
                return after_an_effect(self.reverse(quoted).await);
            }
            matched if matched.outcome() != Outcome::UNKNOWN_HOLD => return after_an_effect(matched),
            _ => {}
        }
        after_an_effect(match self.follow_up(quoted, FollowUp::DeclineHold(amount)).await {
            declined if declined.outcome() == Outcome::OK => self.reverse(quoted).await,
            declined => declined,
        })
    }

    async fn advise_refund(&self, id: RequestId, amount: u64, quoted: RequestId, is_declined: bool) -> Reply {
        let pending = Instruction::AuthorizeRefund { amount, lifetime_millis: HOLD_MILLIS };
        if is_declined {
            let own = self.reverse(id).await;
            if own.outcome() != Outcome::NOTHING_TO_REVERSE {
                return own;
            }
        } else {
            match self.is_name_used(id).await {
                // Its 0100 had its name, so both quote a purchase.
                Ok(true) => return self.instruct(id, pending).await,
                Ok(false) => {}
                Err(refusal) => return refusal,
            }
        }
        let noted = self.instruct(quoted, pending).await;
        let is_noted = match noted.outcome() {
            Outcome::OK | Outcome::ALREADY_REVERSED => true,
            Outcome::ID_CONFLICT | Outcome::TOO_OLD | Outcome::ALREADY_EXPIRED => false,
            _ => return if is_declined { after_an_effect(noted) } else { noted },
        };
        let matched = self.overrule_hold(id, amount, Some(quoted), Advice::Refund).await;
        match (matched.outcome(), is_noted) {
            (Outcome::UNKNOWN_HOLD, true) => noted,
            // Its 0100 has just come, with its name. So both quote a purchase that never reached us.
            (Outcome::ID_CONFLICT, true) => {
                unless_unfinished(self.instruct(id, pending).await, &self.reverse(quoted).await)
            }
            (Outcome::UNKNOWN_HOLD | Outcome::ID_CONFLICT, false) => self.instruct(id, pending).await,
            (_, true) => after_placing(noted, matched),
            _ => after_an_effect(matched),
        }
    }

    async fn reduce_hold(&self, id: RequestId, hold: RequestId, total: u64) -> Reply {
        let reduced = self.instruct(id, Instruction::ReduceHold(hold, total)).await;
        if reduced.outcome() != Outcome::UNKNOWN_HOLD {
            return reduced;
        }
        let Pricing { fee, replaced } = self.annotations.pricing.unwrap_or_default();
        let [leaving, replaced] = [total, replaced].map(|it| it.saturating_sub(fee).max(1));
        match self.follow_up(hold, FollowUp::CapHold(leaving)).await {
            // What it quotes is an increment.
            refusal @ Reply::Refused(Outcome::INVALID) => refusal,
            // The amount that it replaces may count increments, which the hold is then to await.
            waiting if waiting.outcome() == Outcome::UNKNOWN_HOLD && leaving < replaced => unless_unfinished(
                reduced,
                &self.follow_up(hold, FollowUp::ReversePart { leaving, replaced }).await,
            ),
            capped => unless_unfinished(reduced, &capped),
        }
    }

    async fn close_hold(&self, id: RequestId, hold: RequestId) -> Reply {
        match self.instruct(id, Instruction::CloseHold(hold)).await {
            // The hold may only have been overtaken, or the 0100 may have been an increment.
            closed if matches!(closed.outcome(), Outcome::UNKNOWN_HOLD | Outcome::TOO_OLD) => {
                self.reverse(hold).await
            }
            closed => closed,
        }
    }

    async fn overrule_hold(
        &self,
        id: RequestId,
        amount: u64,
        quoted: Option<RequestId>,
        advice: Advice,
    ) -> Reply {
        self.follow_up(id, FollowUp::OverruleHold { amount, quoted, advice }).await
    }

    async fn reverse(&self, id: RequestId) -> Reply {
        self.ask(Order::reverse(self.account, id, 0)).await
    }

    async fn instruct(&self, id: RequestId, instruction: Instruction) -> Reply {
        self.ask(Order::instruct(self.account, id, instruction)).await
    }

    async fn follow_up(&self, id: RequestId, follow_up: FollowUp) -> Reply {
        self.ask(Order::follow_up(self.account, id, follow_up)).await
    }

    /// Makes one request, under the ID of its repeat if that has overtaken it.
    async fn ask(&self, order: Order) -> Reply {
        let reply = (self.send)(order.clone().annotated(&self.annotations)).await;
        if reply.outcome() != Outcome::RENAMED {
            return reply;
        }
        match self.original_of(order.search().annotated(&self.annotations)).await {
            Ok(winner) => (self.send)(order.renamed(winner).annotated(&self.annotations)).await,
            Err(refusal) => refusal,
        }
    }

    /// The ID that all copies of a message go by, whatever their times, or else the refusal.
    async fn original_of(&self, search: Order) -> Result<RequestId, Reply> {
        let id = search.request().id;
        match (self.send)(search).await {
            Reply::Decided(found) => {
                Ok(found.payload.try_into().map_or(id, |bytes| RequestId(u128::from_le_bytes(bytes))))
            }
            // The search moves no money.
            Reply::Unknown => Err(Reply::Refused(Outcome::UNAVAILABLE)),
            refused => Err(refused),
        }
    }
}

/// The reply to a request that follows one which had an effect. A refusal that may pass would say that nothing happened.
fn after_an_effect(reply: Reply) -> Reply {
    if is_unfinished(&reply) { Reply::Unknown } else { reply }
}

/// The reply to an advice whose hold is `placed` under the name that it quotes. That stands even if its own name cannot be `matched`.
fn after_placing(placed: Reply, matched: Reply) -> Reply {
    if let Reply::Decided(_) = matched { matched } else { unless_unfinished(placed, &matched) }
}

/// The reply to a message's main request, unless the message must be repeated for the sake of the `rest`.
fn unless_unfinished(main: Reply, rest: &Reply) -> Reply {
    if is_unfinished(rest) { Reply::Unknown } else { main }
}

/// Whether sending it again may end otherwise. What is too old to be marked is too old to arrive, and a conflict says
/// that the ID needs no mark.
fn is_unfinished(reply: &Reply) -> bool {
    match reply {
        Reply::Decided(_) => false,
        Reply::Refused(outcome) => {
            ![Outcome::TOO_OLD, Outcome::ID_CONFLICT, Outcome::INVALID, Outcome::FORBIDDEN].contains(outcome)
        }
        Reply::Unknown => true,
    }
}
