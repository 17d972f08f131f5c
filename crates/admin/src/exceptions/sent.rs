//! An exception with all that its request says.

use anyhow::bail;
use edge::Order;
use types::feed::{Change, Detail};
use types::{
    AccountId, Annotations, Currency, EncodedAnnotations, Exception, ExceptionKey, Outcome, RequestId,
};

use super::cases::Name;
use crate::bulk::Sender;

/// A message or row that was not applied, as it was sent.
#[derive(Clone, Debug)]
pub struct Sent {
    /// Zero if its card led to none.
    pub account: AccountId,
    /// Zero if it named none.
    pub purchase: RequestId,
    /// Its currency and reference, and its author if it is from the archive.
    pub annotations: EncodedAnnotations,
    /// Its event, and why that was not applied.
    pub exception: Exception,
}

impl Sent {
    pub(super) fn of(change: &Change) -> Option<Self> {
        let Detail::Exception(exception) = change.detail.as_deref()? else { return None };
        let Annotations { on_behalf_of, author, .. } = change.annotations();
        let annotations = Annotations { on_behalf_of, author, ..reference_of(change.annotations()) };
        Some(Self {
            account: change.account,
            purchase: change.id,
            annotations: EncodedAnnotations::new(&annotations),
            exception: exception.clone(),
        })
    }

    /// What all its copies have in common.
    pub fn key(&self) -> ExceptionKey {
        self.exception.key(self.account, self.purchase, self.currency())
    }

    /// That of its amount, if it names one.
    pub fn currency(&self) -> Option<Currency> {
        self.annotations.get().currency
    }

    pub(super) fn with_reason(mut self, reason: Outcome) -> Self {
        self.exception.reason = reason;
        self
    }

    pub(super) fn name(&self) -> Name {
        (self.account, self.purchase)
    }

    /// The annotations of a request that an operator makes about it.
    pub(super) fn reference(&self) -> Annotations<'_> {
        reference_of(self.annotations.get())
    }

    /// The request that applies its event.
    pub(super) fn order(&self) -> Order {
        Order::event(self.account, self.purchase, &self.exception.event).annotated(&self.reference())
    }
}

fn reference_of(annotations: Annotations) -> Annotations {
    let Annotations { currency, category, retrieval_number, merchant, merchant_name, card, .. } = annotations;
    Annotations {
        currency,
        category,
        retrieval_number,
        merchant,
        merchant_name,
        card,
        ..Annotations::default()
    }
}

/// Writes exceptions to the feed that the ledger has not written by itself. Returns for each whether it has been resolved instead.
pub fn record(sender: &mut Sender, exceptions: &[Sent]) -> anyhow::Result<Vec<bool>> {
    let replies = sender.settle_once(exceptions, |client, sent| {
        let client = client.with_annotations(&sent.reference());
        client.record_exception(sent.account, sent.purchase, &sent.exception)
    })?;
    let is_resolved = |reply: &client::Reply| match reply.outcome() {
        outcome @ (Outcome::OK | Outcome::RESOLVED) => Ok(outcome == Outcome::RESOLVED),
        outcome => bail!("the ledger answers `{outcome}` to an exception; run this again"),
    };
    replies.iter().map(is_resolved).collect()
}
