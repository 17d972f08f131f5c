//! The events of a card network's purchases, and the exceptions among them.

use types::{AccountId, Event, Exception, RequestId, Resolution};

use super::{Client, Pending};

impl Client {
    /// Adds one message or row to the record of `purchase`. The handle's [annotations](Self::with_annotations) must name its
    /// currency. The decision's `applied` says what it moved.
    pub fn event(&self, account: AccountId, purchase: RequestId, event: Event) -> Pending {
        self.send(event.request(account, purchase, &mut [0; Event::BYTES]))
    }

    /// Writes an event that cannot be sent to the feed, for a person. The ledger does that itself for those that it refuses.
    pub fn record_exception(
        &self,
        account: AccountId,
        purchase: RequestId,
        exception: &Exception,
    ) -> Pending {
        self.send(exception.request(account, purchase, &mut Vec::new()))
    }

    /// Keeps the choice for an exception for good. It is `ok` unless another choice came first.
    pub fn resolve(&self, id: RequestId, resolution: Resolution) -> Pending {
        self.send(resolution.request(None, id, &mut Vec::new()))
    }
}
