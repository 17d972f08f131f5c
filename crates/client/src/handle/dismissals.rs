//! What a person has dismissed while its card was unknown. There was no account then, so the card's own shard keeps it.

use std::time::Instant;

use types::{AccountId, Annotations, CardId, CardRequest, Currency, Outcome, RequestId, Resolving};

use super::{Client, Pending};
use crate::{Decision, Reply};

impl Client {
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
            }
        }
        Ok(())
    }

    /// The same for one ID, and only for each purchase that `is_wanted`.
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
