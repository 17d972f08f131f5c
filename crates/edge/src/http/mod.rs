//! The HTTP door.
//!
//! Each of the `routes` builds an `Operation` from its `input`, and a batch spells out many. Every `value` is
//! checked as it is read, so a call with any mistake in it sends nothing. A reply becomes an `answer`, which is
//! a decision or a `problem`. The `openapi` document is made from those same types.

mod answer;
mod input;
mod key;
mod openapi;
mod operation;
mod problem;
mod routes;
mod value;

use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, ORIGIN};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
pub use key::Key;
pub use operation::Batch;
pub use problem::Problem;

use crate::Stream;
use crate::caller::Caller;

/// How long a connection may be idle, and then take over its headers.
const HEAD_PATIENCE: Duration = Duration::from_secs(120);
/// The bound on a request's line and headers, and on what is buffered for a connection.
const BUFFER_BYTES: usize = 32 << 10;

/// Serves any number of connections. Clones share the routes.
#[derive(Clone)]
pub(crate) struct Server(TowerToHyperService<Router>);

impl Server {
    pub(crate) fn new() -> Self {
        let (router, paths) = routes::all().split_for_parts();
        let document = axum::body::Bytes::from(openapi::complete(paths));
        let router = router
            .route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], document)))
            .fallback(async || Problem::new(StatusCode::NOT_FOUND, "no such path; /openapi.json lists them"))
            .method_not_allowed_fallback(async || {
                Problem::new(StatusCode::METHOD_NOT_ALLOWED, "the Allow header lists this path's methods")
            });
        Self(TowerToHyperService::new(router.with_state(())))
    }

    /// Serves a connection until it ends.
    pub(crate) async fn converse(self, stream: Stream, caller: Caller) {
        let service = service_fn(|mut request: Request<_>| {
            // A browser on this machine would lend the edge's role to any page that it shows.
            if !request.headers().contains_key(ORIGIN) {
                request.extensions_mut().insert(caller.clone());
            }
            self.0.call(request)
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE);
        builder.max_buf_size(BUFFER_BYTES).half_close(true);
        _ = builder.serve_connection(TokioIo::new(stream), service).await;
    }
}
