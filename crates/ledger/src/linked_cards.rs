//! The map from a card's keyed hash to its account.
//!
//! A card takes a row among the accounts, under the low half of its hash, and is marked so that no request takes it for
//! an account. It is thereby sharded, undone, checkpointed and restored as an account is, by the same code. The row's
//! net balance is the number of the card's account, and its limit is the hash's high half.
//!
//! The choice for an exception is kept in such a row too, under the exception's key.

use types::{AccountId, CardId, CardRequest, ExceptionKey, LinkedCard, Outcome};
use xxhash_rust::xxh3::xxh3_64;

use crate::accounts::{Account, Row, Status};
use crate::rules::{Command, State};

impl State {
    /// The card's row, and what that says.
    pub fn find_card(&self, command: &Command, card: CardId) -> Result<(Row, LinkedCard), Outcome> {
        let row = self.accounts.find(command.account).ok_or(Outcome::UNKNOWN_CARD)?;
        let found = self.accounts.get(row);
        if !found.is_card() || found.limit.cast_unsigned() != card.check() {
            return Err(Outcome::UNKNOWN_CARD);
        }
        let account = AccountId(found.net.cast_unsigned());
        Ok((row, LinkedCard { account, is_blocked: found.status() == Status::BLOCKED_CARD }))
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
            return found.map(|(row, _)| self.accounts.edit(row).0.set_status(status));
        };
        if found.is_ok() {
            return Err(Outcome::CARD_EXISTS);
        }
        self.open(command, row_of(card, account, false), &[])
    }

    /// Keeps a choice for good, unless its exception has had another.
    pub fn resolve(&mut self, command: &Command, key: ExceptionKey) -> Result<(), Outcome> {
        let marker = key.card();
        let choice = AccountId(xxh3_64(command.request.payload));
        match self.find_card(command, marker) {
            Ok((_, first)) if first.account == choice => Ok(()),
            Ok(_) => Err(Outcome::ALREADY_RESOLVED),
            Err(_) => self.open(command, row_of(marker, choice, false), &[]),
        }
    }
}

pub fn row_of(card: CardId, account: AccountId, is_blocked: bool) -> Account {
    let mut row = Account::new(card.key(), account.0.cast_signed(), card.check().cast_signed());
    row.set_status(if is_blocked { Status::BLOCKED_CARD } else { Status::CARD });
    row
}
