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
/// What both tries of a request get together, which is as much as the client gives one.
const TIME_FOR_BOTH_TRIES: Duration = Duration::from_secs(2);

/// The edge's client, held to the role of whoever is calling. The cluster holds it to the edge's own role too.
#[derive(Clone, Debug)]
pub struct Caller(Arc<Connection>);

/// What all requests of one connection share.
#[derive(Debug)]
pub(crate) struct Connection {
    pub client: Client,
    /// The gateway for [modest](Share::is_modest) holders. Without TLS there is none.
    pub reserve: Option<Client>,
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
    /// A copy, if it may need a second try, or the edge has an archive with which to settle it.
    order: Option<Order>,
    may_use_reserve: bool,
    deliver: oneshot::Sender<Reply>,
}

impl Sent {
    /// Takes the ledger's reply, on the connection's worker.
    pub(crate) fn handle_reply(mut self, reply: Reply) {
        match (self.order.take(), reply) {
            (Some(order), reply @ Reply::Refused(Outcome::OVERLOADED)) if self.may_use_reserve => {
                let waited = self.began.elapsed();
                self.charge.iter().for_each(|charge| charge.note_end(&reply, waited));
                let reserve = self.caller.0.reserve.as_ref().expect("the edge has one");
                let reserve = reserve.with_timeout(TIME_FOR_BOTH_TRIES.saturating_sub(waited));
                Self { order: Some(order.clone()), may_use_reserve: false, ..self }
                    .submit(&reserve, order.request());
            }
            (Some(order), Reply::Refused(Outcome::TOO_OLD)) if self.caller.archive().is_some() => {
                tokio::spawn(async move {
                    let reply = self.caller.settle(order).await;
                    self.end(reply);
                });
            }
            (_, reply) => self.end(reply),
        }
    }

    fn submit(self, client: &Client, request: Request<'_>) {
        // Boxed, or the client's thread would free a large callback, under the lock of this thread's heap.
        let (replies, sent) = (self.caller.0.worker.replies.clone(), Box::new(self));
        client.submit(request, move |reply| _ = replies.send((sent, reply)));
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
        self.0.keyless.as_ref().ok_or(Outcome::WRONG_CARD_KEY)?.check(self.client()).await
    }

    /// For what the edge asks in its own role.
    pub(crate) fn client(&self) -> &Client {
        self.reserve().unwrap_or(&self.0.client)
    }

    /// `None` unless the holder may use it just now.
    fn reserve(&self) -> Option<&Client> {
        self.0.reserve.as_ref().filter(|_| self.0.share.is_modest())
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
        let Connection { client, role, share, listener_kind, metrics, name, archive, .. } = &*self.0;
        let (mut buffer, (deliver, reply)) = (Vec::new(), oneshot::channel());
        let may_use_reserve = self.reserve().is_some();
        let (charge, request) = (share.admit(request.cost()), self.attribute(request, &mut buffer));
        metrics.request_began(*listener_kind);
        // Without TLS there is nobody else to leave space for.
        let is_beyond_share = charge.is_none() && name.is_some();
        let order = (may_use_reserve || archive.is_some()).then(|| Order::copy_of(request));
        let sent =
            Sent { caller: self.clone(), began: Instant::now(), charge, order, may_use_reserve, deliver };
        if !role.may_request(request.kind_to_permit()) {
            sent.end(Reply::Refused(Outcome::FORBIDDEN));
        } else if is_beyond_share {
            sent.end(Reply::Refused(Outcome::OVERLOADED));
        } else {
            sent.submit(client, request);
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
        self.client().submit(self.attribute(request, &mut Vec::new()), |reply| _ = deliver.send(reply));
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

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use client::{Endpoints, Options, wait_for};
    use tls::Identity;
    use tls::fixture::{CLUSTER, Fixture, GRID};

    use super::*;
    use crate::share::Shares;
    use crate::workers::Workers;

    /// The gateways reach no node, so a request that one takes stays in flight, and ends as `unavailable`.
    #[test]
    fn a_flood_that_fills_the_gateways_quota_gets_no_other_holder_refused() {
        const QUOTA: usize = 20;
        let (fixture, silent) = (Fixture::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let nodes = GRID.entry_points().iter().map(|_| silent.local_addr().unwrap());
        let endpoints = Endpoints::resolve(fixture.credentials("gateway"), GRID, nodes).unwrap();
        let options = Options { max_outstanding: QUOTA, ..Options::default() };
        let [client, reserve] =
            [(); 2].map(|()| Client::start(endpoints.clone(), options, Duration::ZERO).unwrap());
        let (shares, worker) = (Shares::new(), Workers::start().unwrap().least_busy());
        let [greedy, modest] = ["greedy", "modest"].map(|name| {
            Caller::new(Connection {
                client: client.with_timeout(Duration::from_secs(3_600)),
                reserve: Some(reserve.clone()),
                worker: Arc::clone(&worker),
                role: Role::Gateway,
                share: shares.of(&Identity::new(CLUSTER, Role::Gateway, name).unwrap()),
                listener_kind: ListenerKind::Http,
                metrics: Arc::default(),
                name: Some(name.into()),
                cards: None,
                keyless: None,
                archive: None,
            })
        });
        let read = Order::read(Kind::READ, AccountId(1));
        let outcome = |caller: &Caller| wait_for(caller.send(read.request())).outcome();
        let _flood = [(); QUOTA].map(|()| greedy.send(read.request()));
        assert_eq!([outcome(&greedy), outcome(&modest)], [Outcome::OVERLOADED, Outcome::UNAVAILABLE]);
        assert_eq!(wait_for(modest.send_in_own_role(read.request())).outcome(), Outcome::UNAVAILABLE);
    }
}
