//! The way from one connection to the ledger.

use client::{Client, Outcome, Reply, Request, Role};
use tokio::sync::oneshot;

/// The edge's client, held to the role of whoever is calling. The cluster holds it to the edge's own role too.
#[derive(Clone, Debug)]
pub struct Caller {
    client: Client,
    role: Role,
}

impl Caller {
    pub fn new(client: Client, role: Role) -> Self {
        Self { client, role }
    }

    /// As [`Client::submit`].
    pub fn submit(&self, request: Request<'_>, done: impl FnOnce(Reply) + Send + 'static) {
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
