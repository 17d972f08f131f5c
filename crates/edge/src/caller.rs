//! The way from one connection to the ledger.

use std::sync::Arc;
use std::time::Instant;

use archive::Settlement;
use client::{Annotations, Client, Decision, Kind, Outcome, Reply, Request, Role};
use tokio::sync::oneshot;
use types::{AccountId, Lineage};

use crate::archived::{Archived, Unanswered};
use crate::metrics::Metrics;
use crate::share::Share;
use crate::{Cards, ListenerKind, Order};

/// The edge's client, held to the role of whoever is calling. The cluster holds it to the edge's own role too.
#[derive(Clone, Debug)]
pub struct Caller {
    client: Client,
    role: Role,
    share: Arc<Share>,
    listener_kind: ListenerKind,
    metrics: Arc<Metrics>,
    /// The name in the caller's certificate. Without TLS there is none.
    name: Option<Arc<str>>,
    cards: Option<Arc<Cards>>,
    archive: Option<Arc<Archived>>,
}

impl Caller {
    pub fn new(
        client: Client,
        role: Role,
        share: Arc<Share>,
        listener_kind: ListenerKind,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self { client, role, share, listener_kind, metrics, name: None, cards: None, archive: None }
    }

    pub fn with_name(self, name: Option<&str>) -> Self {
        Self { name: name.map(Arc::from), ..self }
    }

    pub fn with_cards(self, cards: Option<Arc<Cards>>) -> Self {
        Self { cards, ..self }
    }

    pub fn cards(&self) -> Option<&Cards> {
        self.cards.as_deref()
    }

    /// For what the edge asks in its own role.
    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    pub fn with_archive(self, archive: Option<Arc<Archived>>) -> Self {
        Self { archive, ..self }
    }

    pub fn archive(&self) -> Option<&Arc<Archived>> {
        self.archive.as_ref()
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    pub(crate) fn share(&self) -> &Arc<Share> {
        &self.share
    }

    pub fn may_request(&self, kind: Kind) -> bool {
        self.role.may_request(kind)
    }

    /// Counts something that it sent, and that was no request.
    pub fn count_malformed(&self) {
        self.metrics.of(self.listener_kind).malformed.increment();
    }

    /// Counts and logs that its ISO 8583 connection is closed, since `what` shows that it is not understood at all.
    pub fn report_unreadable(&self, what: &'static str) {
        self.count_malformed();
        self.metrics.unreadable_connections.increment();
        if self.metrics.unreadable_complaint.is_due() {
            tracing::warn!(
                "hanging up on an ISO 8583 caller: {what}. Send the 1987 format in ASCII, each message after its length \
                 in two big-endian bytes, with no header or TPDU, and with TLS only if the edge has --tls"
            );
        }
    }

    /// As [`Client::submit`].
    pub fn submit(&self, request: Request<'_>, done: impl FnOnce(Reply) + Send + 'static) {
        let mut buffer = Vec::new();
        let (cost, request) = (request.cost(), self.attribute(request, &mut buffer));
        let (listener_kind, metrics, began) = (self.listener_kind, Arc::clone(&self.metrics), Instant::now());
        metrics.request_began(listener_kind);
        let charge = self.share.admit(cost);
        // Without TLS there is nobody else to leave space for.
        let is_beyond_share = charge.is_none() && self.name.is_some();
        let done = move |reply: Reply| {
            let (outcome, latency) = (reply.outcome(), began.elapsed());
            charge.inspect(|charge| charge.note_end(outcome, latency));
            metrics.request_ended(listener_kind, outcome, latency);
            done(reply);
        };
        match &self.archive {
            _ if !self.role.may_request(request.kind_to_permit()) => done(Reply::Refused(Outcome::FORBIDDEN)),
            _ if is_beyond_share => done(Reply::Refused(Outcome::OVERLOADED)),
            None => self.client.submit(request, done),
            Some(archive) => {
                let (caller, archive, order) = (self.clone(), Arc::clone(archive), Order::copy_of(request));
                self.client.submit(request, move |reply| match reply {
                    // This runs on the client's thread, which must not wait for the archive.
                    Reply::Refused(Outcome::TOO_OLD) => {
                        archive.runtime.spawn(async move { done(caller.settle(order).await) });
                    }
                    reply => done(reply),
                });
            }
        }
    }

    /// Ends a request that the ledger alone cannot decide. The edge vouches for what the archive has, so the request with
    /// its word needs only the edge's own role.
    async fn settle(&self, order: Order) -> Reply {
        let (archive, asked) = (self.archive.as_ref().expect("the edge has one"), order.clone());
        let lineage = self.read_lineage(order.request().account).await;
        match archive.look(&self.share, move |archive| archive.settle(&asked.request(), &lineage)).await {
            Ok(Settlement::Reply(reply)) => reply,
            Ok(Settlement::Send(late)) => {
                self.send_in_own_role(late.wrap(order.request(), &mut Vec::new())).await
            }
            Err(unanswered) => Reply::Refused(unanswered.outcome()),
        }
    }

    async fn send_in_own_role(&self, request: Request<'_>) -> Reply {
        let (deliver, reply) = oneshot::channel();
        self.client.submit(self.attribute(request, &mut Vec::new()), |reply| _ = deliver.send(reply));
        reply.await.expect("the client ends every request")
    }

    /// Which history the account's shard has. The edge asks in its own role, whoever is calling.
    async fn read_lineage(&self, account: AccountId) -> Reply {
        self.send_in_own_role(Lineage::request(account)).await
    }

    /// Asks the account's shard which history it has, so that a lookup can confirm that the archive has the same.
    pub(crate) async fn lineage_for_lookup(&self, account: AccountId) -> Result<Decision, Unanswered> {
        let charge = self.share.admit(Lineage::request(account).cost());
        if charge.is_none() && self.name.is_some() {
            return Err(Unanswered::Slow);
        }
        match self.read_lineage(account).await {
            Reply::Decided(lineage) => Ok(lineage),
            _ => Err(Unanswered::Unconfirmed),
        }
    }

    /// The feed names the edge as a request's author. This adds the edge's caller, and names that to the router for any request, so that one caller
    /// cannot take the whole edge's share of the memory for IDs.
    fn attribute<'a>(&self, request: Request<'a>, buffer: &'a mut Vec<u8>) -> Request<'a> {
        let Some((author, (plain, annotations))) = self.name.as_deref().zip(request.split()) else {
            return request;
        };
        let on_behalf_of = if request.kind.records_author() { author } else { annotations.on_behalf_of };
        plain.annotate(&Annotations { on_behalf_of, author, ..annotations }, buffer)
    }

    /// Sends the request at once, whether or not the reply is awaited.
    pub fn send(&self, request: Request<'_>) -> impl Future<Output = Reply> + use<> {
        let (deliver, reply) = oneshot::channel();
        self.submit(request, |reply| _ = deliver.send(reply));
        async { reply.await.expect("the client ends every request") }
    }
}
