//! The way from one connection to the ledger.

use std::sync::Arc;
use std::time::Instant;

use client::{Client, Outcome, Reply, Request, Role};
use tokio::sync::oneshot;

use crate::ListenerKind;
use crate::metrics::Metrics;

/// The edge's client, held to the role of whoever is calling. The cluster holds it to the edge's own role too.
#[derive(Clone, Debug)]
pub struct Caller {
    client: Client,
    role: Role,
    listener_kind: ListenerKind,
    metrics: Arc<Metrics>,
}

impl Caller {
    pub fn new(client: Client, role: Role, listener_kind: ListenerKind, metrics: Arc<Metrics>) -> Self {
        Self { client, role, listener_kind, metrics }
    }

    /// Counts something that it sent, and that was no request.
    pub fn count_malformed(&self) {
        self.metrics.of(self.listener_kind).malformed.increment();
    }

    /// As [`Client::submit`].
    pub fn submit(&self, request: Request<'_>, done: impl FnOnce(Reply) + Send + 'static) {
        let (listener_kind, metrics, began) = (self.listener_kind, Arc::clone(&self.metrics), Instant::now());
        metrics.request_began(listener_kind);
        let done = move |reply: Reply| {
            metrics.request_ended(listener_kind, reply.outcome(), began.elapsed());
            done(reply);
        };
        if self.role.may_request(request.kind) {
            self.client.submit(request, done);
        } else {
            done(Reply::Refused(Outcome::FORBIDDEN));
        }
    }

    /// Sends the request at once, whether or not the reply is awaited.
    pub fn send(&self, request: Request<'_>) -> impl Future<Output = Reply> + use<> {
        let (deliver, reply) = oneshot::channel();
        self.submit(request, |reply| _ = deliver.send(reply));
        async { reply.await.expect("the client ends every request") }
    }
}
