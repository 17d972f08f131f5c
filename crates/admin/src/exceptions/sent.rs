//! An exception with all that its request says.

use anyhow::ensure;
use edge::Order;
use types::feed::{Change, Detail};
use types::{
    AccountId, Annotations, Currency, EncodedAnnotations, Exception, ExceptionKey, Outcome, RequestId,
};

use crate::bulk::Sender;

/// A message or row that was not applied, as it was sent.
#[derive(Clone, Debug)]
pub struct Sent {
    /// Zero if its card led to none.
    pub account: AccountId,
    /// Zero if it named none.
    pub purchase: RequestId,
    /// Its currency and reference.
    pub annotations: EncodedAnnotations,
    /// Its event, and why that was not applied.
    pub exception: Exception,
}

impl Sent {
    pub(super) fn of(change: &Change) -> Option<Self> {
        let Detail::Exception(exception) = change.detail.as_deref()? else { return None };
        let Annotations { currency, category, retrieval_number, merchant, .. } = change.annotations();
        let annotations =
            Annotations { currency, category, retrieval_number, merchant, ..Annotations::default() };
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

    /// The request that applies its event.
    pub(super) fn order(&self) -> Order {
        Order::event(self.account, self.purchase, &self.exception.event).annotated(&self.annotations.get())
    }
}

/// Writes exceptions to the feed that the ledger has not written by itself.
pub fn record(sender: &mut Sender, exceptions: &[Sent]) -> anyhow::Result<()> {
    let replies = sender.settle_once(exceptions, |client, sent| {
        let client = client.with_annotations(&sent.annotations.get());
        client.record_exception(sent.account, sent.purchase, &sent.exception)
    })?;
    for outcome in replies.iter().map(client::Reply::outcome) {
        ensure!(outcome == Outcome::OK, "the ledger answers `{outcome}` to an exception; run this again");
    }
    Ok(())
}
