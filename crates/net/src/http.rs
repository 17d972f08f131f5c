//! Just enough HTTP for a monitoring system: one `GET` on each connection, answered by one thread.
//!
//! The thread waits on all its connections at once, and a newcomer pushes out the oldest. So callers that
//! say nothing, or read nothing, cost a bounded amount, and cannot make a healthy process fail its health check.

use std::collections::VecDeque;
use std::io::{self, BufRead, Cursor, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_HEADERS: usize = 64;

/// The pages are public, and one node's status page reads the metrics of all the others.
const HEADERS: &str = "Access-Control-Allow-Origin: *\r\nCache-Control: no-store\r\nConnection: close";

/// Out of descriptors, a retry at once would only spin.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(10);

/// The answer to a `GET`.
pub struct Response {
    /// Such as `200 OK`.
    pub status: &'static str,
    /// The media type of the body.
    pub content_type: &'static str,
    /// The page.
    pub body: String,
}

impl Response {
    /// Here is the page, or the check passes.
    pub const OK: &str = "200 OK";
    /// There is no such page.
    pub const NOT_FOUND: &str = "404 Not Found";
    /// The check fails.
    pub const UNAVAILABLE: &str = "503 Service Unavailable";

    /// One line of plain text.
    pub fn text(status: &'static str, line: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }

    fn encode(&self) -> String {
        let Self { status, content_type, body } = self;
        let headers = format!("Content-Type: {content_type}\r\nContent-Length: {}\r\n{HEADERS}", body.len());
        format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}")
    }
}

/// Answers each request with what `get` gives for its path.
pub fn serve(listener: &TcpListener, get: impl Fn(&str) -> Response) -> ! {
    listener.set_nonblocking(true).expect("an open socket can be made non-blocking");
    let mut visitors = VecDeque::<PendingConnection>::new();
    loop {
        let mut watched: Vec<_> =
            visitors.iter().map(|visitor| PollFd::new(&visitor.stream, visitor.awaits())).collect();
        watched.push(PollFd::new(listener, PollFlags::IN));
        // Nothing below blocks, so an interrupted wait does no harm.
        _ = poll(&mut watched, None);
        visitors.retain_mut(|visitor| {
            visitor.attend(&get).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
        match listener.accept().and_then(|(stream, _)| PendingConnection::new(stream)) {
            Ok(visitor) => visitors.push_back(visitor),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(_) => thread::sleep(PAUSE_AFTER_ERROR),
        }
        if visitors.len() > MAX_CONNECTIONS {
            visitors.pop_front();
        }
    }
}

/// The response to what a caller has sent so far, or `None` while more must come.
pub fn answer(received: &[u8], get: impl Fn(&str) -> Response) -> Option<Response> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    match (request.parse(received), request.method, request.path) {
        (Ok(httparse::Status::Partial), ..) => None,
        (Ok(_), Some("GET"), Some(target)) => {
            Some(get(target.split_once('?').map_or(target, |(path, _)| path)))
        }
        _ => Some(Response::text("400 Bad Request", "send an HTTP GET")),
    }
}

struct PendingConnection {
    stream: TcpStream,
    request: Vec<u8>,
    /// What is left to send, once the request is whole.
    response: Option<Cursor<String>>,
}

impl PendingConnection {
    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        Ok(Self { stream, request: Vec::new(), response: None })
    }

    fn awaits(&self) -> PollFlags {
        if self.response.is_some() { PollFlags::OUT } else { PollFlags::IN }
    }

    /// Reads or writes as far as the socket allows. `WouldBlock` until the visit is over.
    fn attend(&mut self, get: impl Fn(&str) -> Response) -> io::Result<()> {
        if self.response.is_none() {
            self.response = self.read_request(get)?.map(|response| Cursor::new(response.encode()));
        }
        let Some(response) = &mut self.response else { return Ok(()) };
        while let unsent @ [_, ..] = response.fill_buf()? {
            let count = self.stream.write(unsent)?;
            response.consume(count);
        }
        Ok(())
    }

    /// `None` if the request ends, or reaches the limit, before it is whole.
    fn read_request(&mut self, get: impl Fn(&str) -> Response) -> io::Result<Option<Response>> {
        let room = MAX_REQUEST_BYTES - self.request.len();
        let read = (&self.stream).take(room as u64).read_to_end(&mut self.request);
        match answer(&self.request, get) {
            None => read.map(|_| None),
            whole => Ok(whole),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn echo_server() -> SocketAddr {
        server(|path| Response::text(Response::OK, path))
    }

    fn server(get: fn(&str) -> Response) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || serve(&listener, get));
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
        let _idle: Vec<_> = (0..MAX_CONNECTIONS + 8).map(|_| TcpStream::connect(address).unwrap()).collect();
        assert!(exchange(address, &[b"\x00\xff\x16\x03"]).starts_with("HTTP/1.1 400"));
        assert_eq!(exchange(address, &[b"GET /", &[b'a'; 2 * MAX_REQUEST_BYTES]]), "");
        assert!(exchange(address, &[b"GET /health HTTP/1.0\r\n\r\n"]).ends_with("/health\n"));
    }
}
