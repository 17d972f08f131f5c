//! The way from one connection to the ledger.

use std::sync::Arc;
use std::time::{Duration, Instant};

use archive::{Archive, ArchiveError, Coverage, Settlement, View};
use client::{Annotations, Client, Decision, Kind, Outcome, Reply, Request, Role};
use tokio::sync::oneshot;
use types::{AccountId, Lineage};

use crate::archived::{Archived, Unanswered};
use crate::keyless::Keyless;
use crate::metrics::Metrics;
use crate::share::{Charge, Share};
use crate::workers::Worker;
use crate::{Cards, ListenerKind, Order};

/// How long a request waits for an archive that does not match its shard. A running archiver takes up a new child sooner.
const TIME_TO_MATCH: Duration = Duration::from_secs(1);
const BETWEEN_MATCHES: Duration = Duration::from_millis(100);

/// The edge's client, held to the role of whoever is calling. The cluster holds it to the edge's own role too.
#[derive(Clone, Debug)]
pub struct Caller(Arc<Connection>);

/// What all requests of one connection share.
#[derive(Debug)]
pub(crate) struct Connection {
    pub client: Client,
    pub worker: Arc<Worker>,
    pub role: Role,
    pub share: Arc<Share>,
    pub listener_kind: ListenerKind,
    pub metrics: Arc<Metrics>,
    /// The name in the caller's certificate. Without TLS there is none.
    pub name: Option<String>,
    pub cards: Option<Arc<Cards>>,
    pub keyless: Option<Arc<Keyless>>,
    pub archive: Option<Arc<Archived>>,
}

/// A request that waits for its reply.
#[derive(Debug)]
pub(crate) struct Sent {
    caller: Caller,
    began: Instant,
    charge: Option<Charge>,
    /// A copy, if the edge has an archive with which to settle it.
    order: Option<Order>,
    deliver: oneshot::Sender<Reply>,
}

impl Sent {
    /// Takes the ledger's reply, on the connection's worker.
    pub(crate) fn handle_reply(mut self, reply: Reply) {
        match (self.order.take(), reply) {
            (Some(order), Reply::Refused(Outcome::TOO_OLD)) => {
                tokio::spawn(async move {
                    let reply = self.caller.settle(order).await;
                    self.end(reply);
                });
            }
            (_, reply) => self.end(reply),
        }
    }

    fn end(self, reply: Reply) {
        let (outcome, latency) = (reply.outcome(), self.began.elapsed());
        self.charge.inspect(|charge| charge.note_end(&reply, latency));
        self.caller.metrics().request_ended(self.caller.0.listener_kind, outcome, latency);
        _ = self.deliver.send(reply);
    }
}

impl Caller {
    pub(crate) fn new(connection: Connection) -> Self {
        Self(Arc::new(connection))
    }

    pub fn cards(&self) -> Option<&Cards> {
        self.0.cards.as_deref()
    }

    /// Fails unless a card's number may stand for its account's.
    pub(crate) async fn may_do_without_key(&self) -> Result<(), Outcome> {
        self.0.keyless.as_ref().ok_or(Outcome::WRONG_CARD_KEY)?.check(&self.0.client).await
    }

    /// For what the edge asks in its own role.
    pub(crate) fn client(&self) -> &Client {
        &self.0.client
    }

    pub fn archive(&self) -> Option<&Arc<Archived>> {
        self.0.archive.as_ref()
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub(crate) fn share(&self) -> &Arc<Share> {
        &self.0.share
    }

    pub fn may_request(&self, kind: Kind) -> bool {
        self.0.role.may_request(kind)
    }

    /// Counts something that it sent, and that was no request.
    pub fn count_malformed(&self) {
        self.0.metrics.of(self.0.listener_kind).malformed.increment();
    }

    /// Counts and logs that its ISO 8583 connection is closed, since `what` shows that it is not understood at all.
    pub fn report_unreadable(&self, what: &'static str) {
        self.count_malformed();
        self.0.metrics.unreadable_connections.increment();
        if self.0.metrics.unreadable_complaint.is_due() {
            tracing::warn!(
                "hanging up on an ISO 8583 caller: {what}. Send the 1987 format in ASCII, each message after its length \
                 in two big-endian bytes, with no header or TPDU, and with TLS only if the edge has --tls"
            );
        }
    }

    /// Sends the request at once, whether or not the reply is awaited.
    pub fn send(&self, request: Request<'_>) -> impl Future<Output = Reply> + use<> {
        let Connection { client, worker, role, share, listener_kind, metrics, name, archive, .. } = &*self.0;
        let (mut buffer, (deliver, reply)) = (Vec::new(), oneshot::channel());
        let (charge, request) = (share.admit(request.cost()), self.attribute(request, &mut buffer));
        metrics.request_began(*listener_kind);
        // Without TLS there is nobody else to leave space for.
        let is_beyond_share = charge.is_none() && name.is_some();
        let order = archive.as_ref().map(|_| Order::copy_of(request));
        let sent = Sent { caller: self.clone(), began: Instant::now(), charge, order, deliver };
        if !role.may_request(request.kind_to_permit()) {
            sent.end(Reply::Refused(Outcome::FORBIDDEN));
        } else if is_beyond_share {
            sent.end(Reply::Refused(Outcome::OVERLOADED));
        } else {
            // Boxed, or the client's thread would free a large callback, under the lock of this thread's heap.
            let (replies, sent) = (worker.replies.clone(), Box::new(sent));
            client.submit(request, move |reply| _ = replies.send((sent, reply)));
        }
        async { reply.await.expect("the client ends every request") }
    }

    /// Ends a request that the ledger alone cannot decide. The edge vouches for what the archive has, so the request with
    /// its word needs only the edge's own role.
    async fn settle(&self, order: Order) -> Reply {
        let (archive, began) = (self.0.archive.as_ref().expect("the edge has one"), Instant::now());
        loop {
            let (asked, lineage) = (order.clone(), self.read_lineage(order.request().account).await);
            match archive.look(&self.0.share, move |archive| archive.settle(&asked.request(), &lineage)).await
            {
                Ok(Settlement::Reply(Reply::Refused(Outcome::ARCHIVE_BEHIND)))
                    if may_yet_match(began).await => {}
                Ok(Settlement::Reply(reply)) => return reply,
                Ok(Settlement::Send(late)) => {
                    return self.send_in_own_role(late.wrap(order.request(), &mut Vec::new())).await;
                }
                Err(unanswered) => return Reply::Refused(unanswered.outcome()),
            }
        }
    }

    async fn send_in_own_role(&self, request: Request<'_>) -> Reply {
        let (deliver, reply) = oneshot::channel();
        self.0.client.submit(self.attribute(request, &mut Vec::new()), |reply| _ = deliver.send(reply));
        reply.await.expect("the client ends every request")
    }

    /// Which history the account's shard has. The edge asks in its own role, whoever is calling.
    async fn read_lineage(&self, account: AccountId) -> Reply {
        self.send_in_own_role(Lineage::request(account)).await
    }

    /// Runs `lookup` with the coverage of the account's shard, once that has confirmed that `archived` has its history.
    pub(crate) async fn look_up<T: Send + 'static>(
        &self,
        archived: &Arc<Archived>,
        account: AccountId,
        lookup: impl Fn(&View, Coverage) -> Result<T, ArchiveError> + Clone + Send + 'static,
    ) -> Result<T, Unanswered> {
        let began = Instant::now();
        loop {
            let (lookup, lineage) = (lookup.clone(), self.lineage_for_lookup(account).await?);
            let if_confirmed = move |archive: &Archive| match archive
                .read(|view| lookup(view, view.confirm(&lineage)?.coverage))
            {
                Err(ArchiveError::Unconfirmed(_)) => Ok(None),
                found => found.map(Some),
            };
            match archived.look(&self.0.share, if_confirmed).await? {
                Some(found) => return Ok(found),
                None if may_yet_match(began).await => {}
                None => return Err(Unanswered::OtherHistory),
            }
        }
    }

    async fn lineage_for_lookup(&self, account: AccountId) -> Result<Decision, Unanswered> {
        let charge = self.0.share.admit(Lineage::request(account).cost());
        if charge.is_none() && self.0.name.is_some() {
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
        let Some((author, (plain, annotations))) = self.0.name.as_deref().zip(request.split()) else {
            return request;
        };
        let on_behalf_of = if request.kind.records_author() { author } else { annotations.on_behalf_of };
        plain.annotate(&Annotations { on_behalf_of, author, ..annotations }, buffer)
    }
}

/// Pauses before another try, unless the time for those is up.
async fn may_yet_match(began: Instant) -> bool {
    let has_time = began.elapsed() < TIME_TO_MATCH;
    if has_time {
        tokio::time::sleep(BETWEEN_MATCHES).await;
    }
    has_time
}
