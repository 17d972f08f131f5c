//! What a person has dismissed while its card was unknown. There was no account then, so the card's own shard keeps it.

use std::time::Instant;

use types::{
    AccountId, Annotations, CardId, CardRequest, Choice, Currency, Exception, Outcome, RequestId, Resolution,
    Resolving,
};

use super::{Client, Pending};
use crate::{Decision, Reply};

impl Client {
    /// It stands for the account in the key of a dismissal that was made under another of the card's IDs. No exception has such a key.
    #[doc(hidden)]
    pub const UNDER_ANOTHER_ID: AccountId = AccountId(u64::MAX);

    /// [`Client::link_card`] after a change of the card key. `ids` are [all the IDs](crate::CardKey::card_ids) of the card's number.
    pub fn link_card_known_as(
        &self,
        card: CardId,
        ids: Vec<CardId>,
        id: RequestId,
        account: AccountId,
    ) -> Pending {
        let (began, client) = (Instant::now(), self.with_annotations(&Annotations::default()));
        let link = self.send(CardRequest::Link(account).request(card, id, &mut [0; _]));
        Pending::of(async move {
            let reply = link.await;
            let client = client.with_timeout(client.timeout.saturating_sub(began.elapsed()));
            let is_linked = [Outcome::OK, Outcome::CARD_EXISTS].contains(&reply.outcome());
            // A retry gets the link's first answer, and finishes it.
            if is_linked && client.finish_link(card, ids).await.is_err() { Reply::Unknown } else { reply }
        })
    }

    /// Has the account of a `card` that has just been linked refuse what was dismissed while the card was unknown, under any of
    /// these `ids`. It needs an issuer's role, and can be repeated.
    #[doc(hidden)]
    pub async fn finish_link(&self, card: CardId, ids: Vec<CardId>) -> Result<(), Outcome> {
        for id in ids {
            if self.has_dismissals(id).await?
                && let Some(link) = decided(self.read_card(card).await)?.card()
            {
                self.hand_over_dismissals(id, link.account, |_| true).await?;
                if id != card {
                    self.show_dismissals(id, card).await?;
                }
            }
        }
        Ok(())
    }

    /// Lets an edge that has only a card's `linked` ID find the dismissals under its `former` one. They stay the former's, so that an
    /// exception under the linked ID, of which one may have been the copy, can still be posted.
    async fn show_dismissals(&self, former: CardId, linked: CardId) -> Result<(), Outcome> {
        self.hand_over_dismissals(former, linked.key(), |_| true).await?;
        for (currency, it) in self.dismissals_of(former).await?.into_iter().filter(|(_, it)| it.note == 0) {
            let exception =
                Exception { card: Some(linked), ..Exception::new(it.event, Outcome::UNKNOWN_CARD) };
            let key = exception.key(Self::UNDER_ANOTHER_ID, it.purchase, currency);
            let kept = self.resolve(self.new_id(), Resolution { key, choice: Choice::Dismiss });
            if decided(kept.await)?.outcome == Outcome::LEDGER_FULL {
                return Err(Outcome::LEDGER_FULL);
            }
        }
        Ok(())
    }

    /// Gives an account the dismissals under one ID, and only for each purchase that `is_wanted`.
    #[doc(hidden)]
    pub async fn hand_over_dismissals(
        &self,
        card: CardId,
        account: AccountId,
        is_wanted: impl Fn(RequestId) -> bool,
    ) -> Result<(), Outcome> {
        for (currency, command) in self.dismissals_of(card).await? {
            if is_wanted(command.purchase) {
                let client = self.with_annotations(&Annotations { currency, ..Annotations::default() });
                let kept = client.send(command.request(account, self.new_id(), &mut Vec::new()));
                if decided(kept.await)?.outcome == Outcome::LEDGER_FULL {
                    return Err(Outcome::LEDGER_FULL);
                }
            }
        }
        Ok(())
    }

    /// Each of the card's dismissals, as its currency and the command that has an account keep it.
    #[doc(hidden)]
    pub async fn dismissals_of(&self, card: CardId) -> Result<Vec<(Option<Currency>, Resolving)>, Outcome> {
        let mut found = Vec::new();
        if !self.has_dismissals(card).await? {
            return Ok(found);
        }
        loop {
            let next = Resolving::list(found.len() as u64);
            let listed = self.send(next.request(card.key(), self.new_id(), &mut Vec::new()));
            let Some(dismissal) = Resolving::in_listing(&decided(listed.await)?.payload) else {
                return Ok(found);
            };
            found.push(dismissal);
        }
    }

    async fn has_dismissals(&self, card: CardId) -> Result<bool, Outcome> {
        let mark = self.send(card.ask_for_dismissals(&mut [0; _]));
        Ok(decided(mark.await)?.balance != 0)
    }
}

fn decided(reply: Reply) -> Result<Decision, Outcome> {
    match reply {
        Reply::Decided(decision) => Ok(decision),
        Reply::Refused(refusal) => Err(refusal),
        Reply::Unknown => Err(Outcome::UNAVAILABLE),
    }
}
