//! The main job: authorizations with new IDs that follow each other in a frame.
//!
//! On a busy machine, a ledger's time goes with its instructions. Most of those of the [short way](super::short_way) ask again what
//! the last command has asked, or move values between registers and the stack. A *run* asks once, and then has one small loop for
//! the money, one for the page and one for the index. It ends before the first command that is unusual in any way, and leaves just
//! what the short way would have left. So replicas need not agree on where their runs end.

use std::hint::select_unpredictable;
use std::ops::Range;

use types::{Annotations, Currency, Kind, Outcome, Request};

use super::{State, encode_first_answer};
use crate::accounts::Account;
use crate::annex::Day;
use crate::batch::Columns;
use crate::idempotency::{Detail, Framed, RequestKey, StoredResponse};
use crate::live_account::LiveAccount;
use crate::region::BATCH;

/// What runs have decided, for each command of a batch.
pub struct Payments {
    outcomes: [Outcome; BATCH],
    balances: [i64; BATCH],
    /// Only for a run that is not plain.
    days: [Day; BATCH],
}

impl Payments {
    pub fn new() -> Self {
        Self { outcomes: [Outcome::OK; _], balances: [0; _], days: [Day::UNCOUNTED; _] }
    }
}

impl State {
    /// The amount and the currency of a request that is no plain authorization, if a run may have it all the same.
    #[inline(never)]
    pub fn terms_for_run(&self, request: &Request) -> Option<(u64, Option<Currency>)> {
        let (request, Annotations { currency, is_card_blocked, is_retry_only, .. }) =
            self.split_if_valid(request)?;
        (request.kind == Kind::AUTHORIZE && !is_card_blocked && !is_retry_only)
            .then_some((request.amount, currency))
    }

    /// Decides the `commands` from the `first` on, for as long as they are usual. Returns the index of the next.
    /// The batch's very first is `framed` so.
    #[inline(always)]
    pub fn decide_run(
        &mut self,
        commands: &mut Columns,
        first: usize,
        framed: Framed,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> usize {
        if commands.amounts[first] == 0 {
            return first;
        }
        let space = self.idempotency_table.space_for_run();
        let most = commands.ids.count.min(first + space);
        let plain_end = self.pay_plainly(commands, first..most, now_millis, results);
        let end = self.pay(commands, plain_end..most, framed, now_millis, results);
        let Columns { accounts, ids, amounts, payments: Payments { outcomes, balances, days }, .. } =
            &*commands;
        let response = |index: usize, outcome, detail| {
            let RequestKey { account, id, .. } = ids.key(accounts.numbers[index], index);
            let (terms, balance, framed) = (amounts[index], balances[index], framed.after(index));
            StoredResponse { account, id, kind: Kind::AUTHORIZE, terms, outcome, balance, framed, detail }
        };
        // With a loop of its own, the usual answer is encoded from registers.
        self.idempotency_table.remember_run(ids, first..plain_end, |index| {
            let is_approved = outcomes[index] == Outcome::OK;
            response(index, select_unpredictable(is_approved, Outcome::OK, Outcome::INSUFFICIENT_FUNDS), None)
        });
        self.idempotency_table.remember_run(ids, plain_end..end, |index| {
            let detail = Detail { day: days[index], ..Detail::default() };
            response(index, outcomes[index], detail.if_needed(Kind::AUTHORIZE, outcomes[index]))
        });
        end
    }

    /// Moves the money for as long as only an account's funds bear on a payment. Returns the index of the next.
    #[inline(never)]
    fn pay_plainly(
        &mut self,
        commands: &mut Columns,
        most: Range<usize>,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> usize {
        let Self { accounts, idempotency_table: table, .. } = self;
        accounts.finish_edit();
        let holds_are_current = !accounts.annexes().may_have_expired(now_millis);
        let (mut index, end) = (most.start, most.end.min(BATCH));
        while index < end
            && let amount @ 1.. = commands.amounts[index]
            && let Some((row, account)) = accounts.plain(commands.accounts.key(index))
            && (holds_are_current || account.annex.is_none())
            && commands.currencies[index].is_none_or(|named| account.currency() == Some(named))
        {
            // This way the compiler knows that it has no controls.
            let mut bare = Account::new(account.number(), account.net, account.limit);
            let mut live = LiveAccount::of_bare(&mut bare, accounts.annexes_mut(), now_millis);
            let outcome = match live.authorize(amount) {
                Ok(_) => Outcome::OK,
                Err(decline @ Outcome::INSUFFICIENT_FUNDS) => decline,
                Err(_) => break,
            };
            if !table.claim_in_run(&commands.ids, index) {
                break;
            }
            accounts.set_net(row, bare.net);
            (commands.payments.outcomes[index], commands.payments.balances[index]) =
                (outcome, bare.balance());
            encode_first_answer((outcome, bare.balance()), results);
            index += 1;
        }
        index
    }

    /// The same for any account that there is.
    #[inline(never)]
    fn pay(
        &mut self,
        commands: &mut Columns,
        most: Range<usize>,
        framed: Framed,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> usize {
        let (mut index, end) = (most.start, most.end.min(BATCH));
        while index < end
            && let amount @ 1.. = commands.amounts[index]
            && self.idempotency_table.claim_in_run(&commands.ids, index)
            && let annotations =
                (Annotations { currency: commands.currencies[index], ..Annotations::default() })
            && let Some((outcome, balance, day)) =
                self.authorize_shortly(commands.accounts.key(index), amount, &annotations, now_millis)
        {
            self.note_cap_day(framed.after(index), day);
            let Payments { outcomes, balances, days } = &mut commands.payments;
            (outcomes[index], balances[index], days[index]) = (outcome, balance, day);
            encode_first_answer((outcome, balance), results);
            index += 1;
        }
        index
    }
}
