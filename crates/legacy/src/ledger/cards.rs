//! The map from a card's keyed hash to its account.
//!
//! A card takes a row among the accounts, under the low half of its hash, and is marked so that no request takes it for
//! an account. It is thereby sharded, undone, checkpointed and restored as an account is, by the same code. The row's
//! balance is the number of the card's account, and its limit is the hash's high half.

use crate::types::{AccountId, CardId, CardRequest, LinkedCard, Outcome};

use crate::ledger::accounts::{Account, Row, Status};
use crate::ledger::rules::{Command, State};

impl State {
    /// The card's row, and what that says.
    pub fn find_card(&self, command: &Command, card: CardId) -> Result<(Row, LinkedCard), Outcome> {
        let row = self.accounts.find(command.account).ok_or(Outcome::UNKNOWN_CARD)?;
        let found = self.accounts.get(row);
        if !found.is_card() || found.limit.cast_unsigned() != card.check() {
            return Err(Outcome::UNKNOWN_CARD);
        }
        let account = AccountId(found.balance.cast_unsigned());
        Ok((row, LinkedCard { account, is_blocked: found.status == Status::BLOCKED_CARD }))
    }

    /// Links, blocks or unblocks a card.
    pub fn change_card(
        &mut self,
        command: &Command,
        card: CardId,
        asked: CardRequest,
    ) -> Result<(), Outcome> {
        let found = self.find_card(command, card);
        let CardRequest::Link(account) = asked else {
            let status = if asked == CardRequest::Block { Status::BLOCKED_CARD } else { Status::CARD };
            return found.map(|(row, _)| self.accounts.edit(row).0.status = status);
        };
        if found.is_ok() {
            return Err(Outcome::CARD_EXISTS);
        }
        let mut row = Account::new(card.key(), account.0.cast_signed(), card.check().cast_signed());
        row.status = Status::CARD;
        self.open(command, row, &[])
    }
}
