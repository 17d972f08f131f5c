//! The HTTP listener.
//!
//! Each of the `routes` builds an `Operation` from its `input`, and a batch spells out many. Every `value` is
//! checked as it is read, so a call with any mistake in it sends nothing. A reply becomes an `answer`, which is
//! a decision or a `problem`. The `openapi` document is made from those same types.

mod answer;
mod arrivals;
mod cards;
mod events;
mod input;
mod key;
mod lookups;
mod memory;
mod openapi;
mod operation;
mod problem;
mod purchases;
mod reference;
mod routes;
mod unread;
mod value;
mod waiting;

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::header::{CACHE_CONTROL, CONNECTION, CONTENT_TYPE, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
pub use cards::Card;
use hyper::body::Body;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
pub use key::{Id, Key};
pub use operation::Batch;
pub use problem::Problem;
use tokio::io::{AsyncRead, AsyncWrite};

use self::arrivals::Arrivals;
use self::unread::LentBody;
use crate::Stream;
use crate::caller::Caller;
use crate::closing::Closing;

/// How long a connection may be idle, and then take over its headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// How long headers that have begun may still take once the edge is closing.
const LAST_HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// The bound on a request's line and headers, and on what is buffered for a connection.
const BUFFER_BYTES: usize = 32 << 10;
/// The statuses of a call from which no request could be made.
const MALFORMED: [StatusCode; 6] = [
    StatusCode::BAD_REQUEST,
    StatusCode::NOT_FOUND,
    StatusCode::METHOD_NOT_ALLOWED,
    StatusCode::REQUEST_TIMEOUT,
    StatusCode::PAYLOAD_TOO_LARGE,
    StatusCode::UNSUPPORTED_MEDIA_TYPE,
];

/// Serves any number of connections. Clones share the routes.
#[derive(Clone)]
pub(crate) struct Server(TowerToHyperService<Router>);

impl Server {
    pub(crate) fn new() -> Self {
        let (router, paths) = routes::all().merge(lookups::all()).split_for_parts();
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
    pub(crate) async fn converse(self, stream: Stream, caller: Caller, closing: &Closing) {
        let (caller, is_secure) = (&caller, stream.is_secure());
        let service = service_fn(|mut request: Request<LentBody>| {
            if !may_be_from_a_page(request.headers(), is_secure) {
                request.extensions_mut().insert(caller.clone());
            }
            let (routes, length) = (&self.0, request.body().size_hint().exact());
            async move {
                let space = match memory::BodySpace::reserve(caller.share(), length).await {
                    Ok(space) => space,
                    Err(problem) => return Ok(problem.into_response()),
                };
                request.extensions_mut().insert(Arc::clone(&space));
                let response = routes.call(request).await?;
                if MALFORMED.contains(&response.status()) {
                    caller.count_malformed();
                }
                Ok(memory::count(response, caller.share()).await)
            }
        });
        carry_calls(stream, service, closing).await;
    }
}

/// A browser on this machine would lend the edge's role to any page that it shows. It sends an `Origin`, except when
/// a page reads from its own site. But a site can point its name at a loopback address, which only TLS would notice.
/// No site on the internet has a name without a dot.
fn may_be_from_a_page(headers: &HeaderMap, is_secure: bool) -> bool {
    let may_be_a_site = |host: &HeaderValue| {
        let host = Authority::try_from(host.as_bytes());
        host.ok().is_none_or(|host| host.host().contains('.') && host.host().parse::<Ipv4Addr>().is_err())
    };
    headers.contains_key(ORIGIN) || (!is_secure && headers.get(HOST).is_some_and(may_be_a_site))
}

/// When the edge closes, a call that has begun is still answered, with `Connection: close`.
///
/// No response may be cached, since a read must reflect every payment that was answered before it.
async fn carry_calls(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    service: impl Service<Request<LentBody>, Response = Response, Error = Infallible>,
    closing: &Closing,
) {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    builder.max_buf_size(BUFFER_BYTES).half_close(true);
    let has_arrived = &AtomicBool::new(false);
    let service = service_fn(|request| {
        let (request, unread) = unread::lend(request);
        let response = service.call(request);
        async move {
            let mut response = response.await?;
            let is_reusable = unread.skip().await;
            has_arrived.store(false, Relaxed);
            response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
            if !is_reusable || closing.is_announced() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    });
    let mut connection =
        pin!(builder.serve_connection(TokioIo::new(Arrivals { stream, has_arrived }), service));
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        () = closing.announced() => {}
    }
    if has_arrived.load(Relaxed)
        && tokio::time::timeout(LAST_HEADER_TIMEOUT, connection.as_mut()).await.is_ok()
    {
        return;
    }
    connection.as_mut().graceful_shutdown();
    _ = connection.await;
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_closing_edge_answers_a_later_call_of_a_connection_whose_headers_have_begun() {
        let ((mut caller, stream), closing) = (tokio::io::duplex(BUFFER_BYTES), Closing::default());
        let calls = async {
            for piece in ["GET /first HTTP/1.1\r\n\r\n", "GET /second HTTP/1.1\r\n"] {
                caller.write_all(piece.as_bytes()).await.unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            closing.announce();
            tokio::time::sleep(Duration::from_secs(1)).await;
            caller.write_all(b"\r\n").await.unwrap();
            let mut responses = String::new();
            caller.read_to_string(&mut responses).await.unwrap();
            responses
        };
        let ((), responses) = tokio::join!(carry_calls(stream, Server::new().0, &closing), calls);
        assert_eq!(["HTTP/1.1 404", "connection: close"].map(|it| responses.matches(it).count()), [2, 1]);
    }

    /// The responses to a refused call with these headers, whose body follows after a while, and to one more call.
    async fn after_a_refusal(headers: &str, delay: Duration, body: &str) -> String {
        let ((mut caller, stream), closing) = (tokio::io::duplex(BUFFER_BYTES), Closing::default());
        let calls = async {
            caller
                .write_all(format!("POST /nothing HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())
                .await
                .unwrap();
            tokio::time::sleep(delay).await;
            _ = caller.write_all(format!("{body}GET /nothing HTTP/1.1\r\n\r\n").as_bytes()).await;
            let mut responses = String::new();
            caller.read_to_string(&mut responses).await.unwrap();
            responses
        };
        tokio::join!(carry_calls(stream, Server::new().0, &closing), calls).1
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_keeps_its_connection_or_says_that_it_closes_and_is_never_cached() {
        let (soon, late, long) = (Duration::from_millis(50), Duration::from_secs(5), " ".repeat(1 << 20));
        let (kept, closed) = ([2, 0, 2], [1, 1, 1]);
        for (headers, delay, body, expected) in [
            ("Content-Length: 2", soon, "{}", kept),
            ("Transfer-Encoding: chunked", soon, "2\r\n{}\r\n0\r\n\r\n", kept),
            ("Content-Length: 2", late, "{}", closed),
            ("Content-Length: 1048576", soon, &long, closed),
            ("Content-Length: 2\r\nExpect: 100-continue", soon, "", closed),
            ("Transfer-Encoding: chunked", soon, "nonsense\r\n", closed),
        ] {
            let responses = after_a_refusal(headers, delay, body).await;
            let found = ["HTTP/1.1 404", "connection: close", "cache-control: no-store"]
                .map(|it| responses.matches(it).count());
            assert_eq!(found, expected, "{headers}: {responses}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_is_idle_or_never_ends_its_headers_is_dropped_after_two_minutes() {
        for sent in ["", "GET /openapi.json HTTP/1.1\r\nHost:", "GET /nothing HTTP/1.1\r\n\r\n"] {
            let (mut caller, stream) = tokio::io::duplex(BUFFER_BYTES);
            caller.write_all(sent.as_bytes()).await.unwrap();
            let began = Instant::now();
            carry_calls(stream, Server::new().0, &Closing::default()).await;
            assert_eq!(began.elapsed().as_secs(), 120, "after {sent:?}");
        }
    }
}
