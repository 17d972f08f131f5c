//! The HTTP server for a monitoring system: one `GET` or `HEAD` on each connection, answered by one thread.
//!
//! Anybody may call. The thread serves all its connections at once, and a newcomer pushes out the oldest. So callers that
//! say nothing, or read nothing, cost a bounded amount, and cannot make a healthy process fail its health check.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future;
use std::net::TcpListener;
use std::rc::Rc;
use std::time::Duration;

use hyper::header::{ACCESS_CONTROL_ALLOW_ORIGIN, ALLOW, CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::{self, JoinHandle, LocalSet};

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_HEADERS: usize = 64;

/// Out of descriptors, a retry at once would only spin.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(10);

/// The answer to a `GET`.
pub struct Response {
    /// Such as [`Self::OK`].
    pub status: StatusCode,
    /// The media type of the body.
    pub content_type: &'static str,
    /// The page.
    pub body: String,
}

impl Response {
    /// Here is the page, or the check passes.
    pub const OK: StatusCode = StatusCode::OK;
    /// There is no such page.
    pub const NOT_FOUND: StatusCode = StatusCode::NOT_FOUND;
    /// The check fails.
    pub const UNAVAILABLE: StatusCode = StatusCode::SERVICE_UNAVAILABLE;

    /// One line of plain text.
    pub fn text(status: StatusCode, line: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }

    fn with_headers(self) -> hyper::Response<String> {
        hyper::Response::builder()
            .status(self.status)
            .header(CONTENT_TYPE, self.content_type)
            // The pages are public, and one node's status page reads the metrics of all the others.
            .header(ACCESS_CONTROL_ALLOW_ORIGIN, "*")
            .header(ALLOW, "GET, HEAD")
            .header(CACHE_CONTROL, "no-store")
            .body(self.body)
            .expect("a media type is a valid header")
    }
}

/// Answers each request with what `get` gives for its path, on the calling thread.
pub fn serve(listener: TcpListener, get: impl Fn(&str) -> Response + 'static) -> ! {
    listener.set_nonblocking(true).expect("an open socket can be made non-blocking");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    match LocalSet::new()
        .block_on(&runtime.expect("a starting process has descriptors"), accept(listener, get)) {}
}

async fn accept(listener: TcpListener, get: impl Fn(&str) -> Response + 'static) -> Infallible {
    let listener = tokio::net::TcpListener::from_std(listener).expect("an open socket can be polled");
    let (get, mut connections) = (Rc::new(get), VecDeque::<JoinHandle<()>>::new());
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() == MAX_CONNECTIONS {
            connections.pop_front().inspect(JoinHandle::abort);
        }
        let get = Rc::clone(&get);
        connections.push_back(task::spawn_local(async move { answer(stream, &*get).await }));
        // A flood of newcomers must not push out a caller whose request is already here.
        task::yield_now().await;
    }
}

/// Answers the one request of a connection. A caller that breaks off or sends nonsense is its own problem.
pub async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, get: impl Fn(&str) -> Response) {
    let respond = |request: Request<_>| {
        let response = match *request.method() {
            // The library leaves the body out of its answer to a `HEAD`.
            Method::GET | Method::HEAD => get(request.uri().path()),
            _ => Response::text(StatusCode::METHOD_NOT_ALLOWED, "send GET or HEAD"),
        };
        future::ready(Ok::<_, Infallible>(response.with_headers()))
    };
    _ = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .title_case_headers(true)
        .auto_date_header(false)
        .max_buf_size(MAX_REQUEST_BYTES)
        .max_headers(MAX_HEADERS)
        .serve_connection(TokioIo::new(stream), service_fn(respond))
        .await;
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read, Write};
    use std::net::{SocketAddr, TcpStream};
    use std::thread;

    use super::*;

    fn echo_server() -> SocketAddr {
        server(|path| Response::text(Response::OK, path))
    }

    fn server(get: fn(&str) -> Response) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || serve(listener, get));
        address
    }

    /// What came back before the server hung up.
    fn exchange(address: SocketAddr, pieces: &[&[u8]]) -> String {
        let mut stream = TcpStream::connect(address).unwrap();
        for piece in pieces {
            _ = stream.write_all(piece);
            thread::sleep(Duration::from_millis(5));
        }
        let mut response = String::new();
        _ = stream.read_to_string(&mut response);
        response
    }

    #[test]
    fn a_request_may_arrive_in_pieces() {
        let response = exchange(echo_server(), &[b"GET /rea", b"dy?full=1 HTTP/1.1\r\nHost: a\r\n", b"\r\n"]);
        assert!(
            response.starts_with("HTTP/1.1 200 OK\r\n") && response.ends_with("\r\n\r\n/ready\n"),
            "{response}"
        );
    }

    #[test]
    fn head_gets_the_headers_of_a_get_and_other_methods_are_told_what_is_allowed() {
        let address = echo_server();
        let ask = |method: &str| exchange(address, &[method.as_bytes(), b" /ready?probe=1 HTTP/1.1\r\n\r\n"]);
        assert_eq!(ask("HEAD") + "/ready\n", ask("GET"));
        let refusal = ask("POST");
        assert!(refusal.starts_with("HTTP/1.1 405") && refusal.contains("Allow: GET, HEAD\r\n"), "{refusal}");
    }

    #[test]
    fn others_are_answered_while_one_is_slow_to_read_and_it_loses_nothing() {
        let address = server(|path| {
            Response::text(Response::OK, &path.repeat(if path == "/long" { 8 << 20 } else { 1 }))
        });
        let mut slow = TcpStream::connect(address).unwrap();
        slow.write_all(b"GET /long HTTP/1.1\r\n\r\n").unwrap();
        slow.peek(&mut [0]).unwrap();
        assert!(exchange(address, &[b"GET /health HTTP/1.1\r\n\r\n"]).ends_with("/health\n"));
        assert!(io::read_to_string(slow).unwrap().ends_with("/long\n"));
    }

    #[test]
    fn idle_endless_and_garbled_requests_do_not_keep_others_out() {
        let address = echo_server();
        let idle: Vec<_> = (0..MAX_CONNECTIONS + 8).map(|_| TcpStream::connect(address).unwrap()).collect();
        assert!(exchange(address, &[b"\x00\xff\x16\x03"]).starts_with("HTTP/1.1 400"));
        assert!(exchange(address, &[b"GET /", &[b'a'; 2 * MAX_REQUEST_BYTES]]).starts_with("HTTP/1.1 431"));
        assert!(exchange(address, &[b"GET /health HTTP/1.0\r\n\r\n"]).ends_with("/health\n"));
        assert_eq!(idle[0].peek(&mut [0]).unwrap(), 0, "the oldest is pushed out");
    }
}
