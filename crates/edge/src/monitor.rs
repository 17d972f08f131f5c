//! What a monitoring system or a load balancer sees: `/metrics`, `/healthz` and `/readyz`.

use std::net::TcpListener;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use client::{Client, KeyFit};
use net::http::{self, Response};
use net::metrics::Exposition;
use tokio::runtime::Handle;

use crate::Edge;
use crate::closing::Closing;

/// Threads that leave a task waiting this long are stuck.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
/// If the cluster has served for this long without a comparison of the card key, a shard with a fingerprint is down. Other edges
/// are then no better off, and the other shards' cards must have one.
const LONGEST_COMPARISON: Duration = Duration::from_secs(5);

/// Whether the cluster takes this edge's requests.
#[derive(Debug, Default)]
pub struct Readiness {
    client: OnceLock<Client>,
    served_since: Mutex<Option<Instant>>,
}

impl Readiness {
    pub fn follow(&self, client: Client) {
        _ = self.client.set(client);
    }

    /// Why callers should use another edge, if they should.
    fn objection(&self, closing: &Closing, key: Option<KeyFit>) -> Option<&'static str> {
        if closing.is_announced() {
            return Some("draining");
        } else if key == Some(KeyFit::Wrong) {
            return Some("wrong card key");
        }
        let mut served_since = self.served_since.lock().expect("nothing panics while it has the lock");
        if !self.client.get().is_some_and(Client::is_served) {
            *served_since = None;
            return Some("no node serves");
        }
        let is_early = served_since.get_or_insert_with(Instant::now).elapsed() < LONGEST_COMPARISON;
        (key.is_none() && is_early).then_some("the card key has not been compared with the cluster's yet")
    }
}

pub fn serve(listener: TcpListener, edge: &Edge) -> io::Result<()> {
    let (metrics, readiness) = (Arc::clone(&edge.metrics), Arc::clone(&edge.readiness));
    let (workers, closing, credentials) =
        (edge.workers.clone(), edge.closing.clone(), edge.credentials.clone());
    let (cards, keyless) = (edge.cards.clone(), edge.keyless.clone());
    let key = move || match (&cards, &keyless) {
        (Some(cards), _) => cards.probe(),
        (None, Some(keyless)) => Some(if keyless.lacks_key()? { KeyFit::Wrong } else { KeyFit::Exact }),
        // It takes no card's number.
        (None, None) => Some(KeyFit::Exact),
    };
    let get = move |path: &str| match path {
        "/metrics" => Response {
            status: Response::OK,
            content_type: Exposition::CONTENT_TYPE,
            body: metrics.render(
                readiness.objection(&closing, key()).is_none(),
                key().is_some_and(|it| !it.finds_every_card()),
                &credentials,
            ),
        },
        // A restart cures nothing that is wrong with the cluster, so this asks only about the edge.
        "/healthz" => verdict("running", (!workers.runtimes().all(runs_tasks)).then_some("stuck")),
        "/readyz" => verdict("serving", readiness.objection(&closing, key())),
        _ => Response::text(Response::NOT_FOUND, "try /metrics, /healthz or /readyz"),
    };
    thread::Builder::new().name("monitor".into()).spawn(move || http::serve(listener, get))?;
    Ok(())
}

fn runs_tasks(runtime: &Handle) -> bool {
    let (done, has_run) = mpsc::sync_channel(1);
    runtime.spawn(async move { done.send(()) });
    has_run.recv_timeout(HEALTH_TIMEOUT).is_ok()
}

fn verdict(if_well: &str, objection: Option<&str>) -> Response {
    objection
        .map_or_else(|| Response::text(Response::OK, if_well), |it| Response::text(Response::UNAVAILABLE, it))
}
