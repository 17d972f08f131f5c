//! The calls that name a card by its number, and so take several round trips.

use std::time::Duration;

use client::{
    AccountId, Annotations, CardKey, Client, Decision, FoundCard, LinkedCard, Outcome, Reply, RequestId,
};
use types::{EncodedAnnotations, Malformed};

use crate::arguments::Arguments;
use crate::reply::{Detail, Ending};

#[derive(Clone, Copy)]
enum Action {
    Find,
    /// With the lifetime, if it is a hold.
    Pay(u64, Option<Duration>),
    Link(AccountId),
    Block,
    Unblock,
}

/// Nothing is sent until the future is polled.
pub fn call(
    client: Client,
    annotations: EncodedAnnotations,
    key: CardKey,
    method: &str,
    it: &mut Arguments,
) -> Result<impl Future<Output = Ending> + use<>, Malformed> {
    let number = it.text()?.parse().or(Err(Malformed("a card's number has too many digits")))?;
    let id = it.optional(Arguments::id)?.unwrap_or_default();
    let action = match method {
        "findCard" => Action::Find,
        "authorizeByCard" => Action::Pay(it.number()?, None),
        "placeHoldByCard" => Action::Pay(it.number()?, Some(it.duration()?)),
        "linkCard" => Action::Link(it.account()?),
        "blockCard" => Action::Block,
        "unblockCard" => Action::Unblock,
        _ => return Err(Malformed("the Rust client has no such method")),
    };
    let card = Card { client, annotations, key, number };
    let refused = |outcome| Ending { reply: Reply::Refused(outcome), detail: Detail::Nothing, card: None };
    Ok(async move { card.carry_out(action, id).await.unwrap_or_else(refused) })
}

struct Card {
    client: Client,
    annotations: EncodedAnnotations,
    key: CardKey,
    number: u64,
}

impl Card {
    /// An error comes before the request itself has been sent, so it leaves nothing in doubt.
    async fn carry_out(&self, action: Action, id: RequestId) -> Result<Ending, Outcome> {
        if let Action::Link(_) = action {
            self.key.register_for(self.number, &self.client).await?;
        }
        let (found, read) = self.find().await?;
        let (reply, card) = match action {
            Action::Find => (Reply::Decided(read), found.link),
            Action::Link(account) => (self.client.link_card(found.id, id, account).await, None),
            Action::Block => (self.client.block_card(found.id, id).await, None),
            Action::Unblock => (self.client.unblock_card(found.id, id).await, None),
            Action::Pay(amount, lifetime) => {
                // Nothing remembers the payment, so this is no decision: a retry may find the card linked.
                let LinkedCard { account, is_blocked } = found.link.ok_or(Outcome::UNKNOWN_CARD)?;
                // The ledger declines a blocked card's new payments, and answers its retries.
                let own = self.annotations.get();
                let is_card_blocked = is_blocked || own.is_card_blocked;
                let payer = self.client.with_annotations(&Annotations {
                    card: Some(found.id),
                    is_card_blocked,
                    ..own
                });
                let reply = match lifetime {
                    Some(lifetime) => payer.place_hold(account, id, amount, lifetime).await,
                    None => payer.authorize(account, id, amount).await,
                };
                let card = LinkedCard { account, is_blocked: reply.outcome() == Outcome::CARD_BLOCKED };
                return Ok(Ending { reply, detail: Detail::Amount, card: Some(card) });
            }
        };
        Ok(Ending { reply, detail: Detail::Nothing, card })
    }

    /// Reads the card under every key and compares the keys with the ledger's, in one round. It also gives the read that counts.
    async fn find(&self) -> Result<(FoundCard, Decision), Outcome> {
        let sent = Vec::from_iter(self.key.card_ids(self.number).map(|id| (id, self.client.read_card(id))));
        let (fit, mut reads) = (self.key.fit(&self.client).await?, Vec::new());
        for (id, read) in sent {
            reads.push((id, read.await.of_a_read()?));
        }
        let found = FoundCard::among(reads.iter().map(|(id, read)| FoundCard { id: *id, link: read.card() }));
        let read = reads.into_iter().find(|(id, _)| *id == found.id).expect("it is one of them").1;
        Ok((fit.vouch_for(found)?, read))
    }
}
