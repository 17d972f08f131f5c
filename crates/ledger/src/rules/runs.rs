//! The main job: plain authorizations that follow each other in a frame.
//!
//! On a busy machine, a ledger's time goes with its instructions. Most of those of the [short way](super::short_way) ask again what
//! the last command has asked, or move values between registers and the stack. A *run* asks once, and then has one small loop for
//! the money, one for the page and one for the index. It ends before the first command that is unusual in any way, and leaves just
//! what the short way would have left. So replicas need not agree on where their runs end.

use std::ops::Range;

use types::Outcome;

use super::{State, encode_first_answer};
use crate::accounts::Account;
use crate::batch::Columns;
use crate::idempotency::Framed;
use crate::live_account::LiveAccount;

impl State {
    /// Decides the `commands` from the `first` on, which is `framed` so, for as long as they are usual. Returns the index of the next.
    #[inline(always)]
    pub fn decide_run(
        &mut self,
        commands: &mut Columns,
        first: usize,
        framed: Framed,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> usize {
        if commands.amounts[first] == 0 || self.accounts.plain(commands.accounts.key(first)).is_none() {
            return first;
        }
        let most = self.idempotency_table.space_for_run(&mut commands.ids, now_millis);
        let end = self.pay(commands, first..commands.ids.count.min(first + most), now_millis, results);
        let Columns { accounts, ids, amounts, outcomes, balances, .. } = commands;
        let decisions = (&*amounts, &*outcomes, &*balances);
        self.idempotency_table.remember_run(&accounts.numbers, ids, decisions, first..end, framed);
        end
    }

    /// Moves the money of as many as are usual, and returns the index of the next.
    #[inline(never)]
    fn pay(
        &mut self,
        commands: &mut Columns,
        most: Range<usize>,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> usize {
        let Self { accounts, idempotency_table: table, .. } = self;
        accounts.finish_edit();
        let holds_are_current = !accounts.annexes().may_have_expired(now_millis);
        let (mut index, end) = (most.start, most.end.min(commands.amounts.len()));
        while index < end
            && let amount @ 1.. = commands.amounts[index]
            && let Some((row, account)) = accounts.plain(commands.accounts.key(index))
            && (holds_are_current || account.annex.is_none())
        {
            // Nothing else of a plain account bears on a payment, and this way the compiler knows it.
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
            (commands.outcomes[index], commands.balances[index]) = (outcome, bare.balance());
            encode_first_answer((outcome, bare.balance()), results);
            index += 1;
        }
        index
    }
}
