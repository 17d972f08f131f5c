//! One JSON request after another on a stream. `ureq-proto` speaks HTTP; the socket and its deadline are ours.

use std::io::{Read, Write};
use std::time::{Instant, SystemTime};

use net::{NetError, TimedStream};
use serde_json::Value;
use tls::EtcdStream;
use types::UnixTime;
use ureq_proto::client::state::RecvResponse;
use ureq_proto::client::{Call, RecvResponseResult, SendRequestResult};
use ureq_proto::http::header::{CONTENT_LENGTH, CONTENT_TYPE, DATE};
use ureq_proto::http::{self, Request};

use super::MemberError;

/// The configuration of the largest grid takes under 512 KiB as etcd sends it.
const MOST_RESPONSE_BYTES: usize = 1 << 20;
const HEAD_BYTES: usize = 1 << 10;
const READ_BYTES: usize = 16 << 10;

/// What a member replied, if that was not an error.
pub(super) struct Response {
    pub body: Value,
    /// The member's wall clock, rounded down to a second. Rule 5 asks how late it is *at least*, so that is safe.
    pub date: UnixTime,
}

type Raw = http::Response<Vec<u8>>;

/// Drop it after any error.
pub(super) enum Stream {
    Plain(TimedStream),
    Secure(Box<EtcdStream<TimedStream>>),
}

impl Stream {
    pub fn post(&mut self, url: &str, body: &str, deadline: Instant) -> Result<Response, MemberError> {
        interpret(&self.send(url, Some(body), deadline)?)
    }

    /// The body of the response, whatever its status.
    pub fn get(&mut self, url: &str, deadline: Instant) -> Result<Vec<u8>, MemberError> {
        Ok(self.send(url, None, deadline)?.into_body())
    }

    fn send(&mut self, url: &str, body: Option<&str>, deadline: Instant) -> Result<Raw, MemberError> {
        match self {
            Self::Plain(socket) => {
                socket.deadline = deadline;
                exchange(socket, url, body)
            }
            Self::Secure(secured) => {
                secured.sock.deadline = deadline;
                exchange(secured, url, body)
            }
        }
    }
}

fn exchange(stream: &mut (impl Read + Write), url: &str, body: Option<&str>) -> Result<Raw, MemberError> {
    let (request, call) = encode(url, body).expect("a checked address and a known length make a request");
    stream.write_all(&request)?;
    stream.flush()?;
    receive(stream, call)
}

/// Reads a response without having sent a request.
pub(super) fn decode(stream: &mut impl Read) -> Result<Response, MemberError> {
    interpret(&receive(stream, encode("http://localhost/", Some("{}")).expect("that is a request").1)?)
}

fn encode(url: &str, body: Option<&str>) -> Option<(Vec<u8>, Call<RecvResponse>)> {
    let request = body.map_or(Request::get(url), |body| {
        Request::post(url).header(CONTENT_TYPE, "application/json").header(CONTENT_LENGTH, body.len())
    });
    let mut call = Call::new(request.body(()).ok()?).ok()?.proceed();
    let mut bytes = vec![0; HEAD_BYTES + url.len()];
    let written = call.write(&mut bytes).ok()?;
    bytes.truncate(written);
    let (mut call, body) = match call.proceed().ok()?? {
        SendRequestResult::SendBody(call) => (call, body?),
        SendRequestResult::RecvResponse(call) => return Some((bytes, call)),
        SendRequestResult::Await100(_) => return None,
    };
    bytes.extend_from_slice(body.as_bytes());
    call.consume_direct_write(body.len()).ok()?;
    Some((bytes, call.proceed()?))
}

fn receive(stream: &mut impl Read, mut call: Call<RecvResponse>) -> Result<Raw, MemberError> {
    let (mut arrived, mut taken) = (Vec::new(), 0);
    let head = loop {
        read_more(stream, &mut arrived)?;
        let (used, head) = call.try_response(&arrived[taken..], false).map_err(MemberError::malformed)?;
        taken += used;
        if let Some(head) = head {
            break head;
        }
    };
    let Some(RecvResponseResult::RecvBody(mut call)) = call.proceed() else {
        return Err(MemberError::Refused(head.status().to_string()));
    };
    let (mut body, mut piece) = (Vec::new(), [0; READ_BYTES]);
    while !call.can_proceed() {
        let (used, made) = call.read(&arrived[taken..], &mut piece).map_err(MemberError::malformed)?;
        taken += used;
        body.extend_from_slice(&piece[..made]);
        if used == 0 {
            read_more(stream, &mut arrived)?;
        }
    }
    Ok(head.map(|()| body))
}

pub(super) fn read_more(stream: &mut impl Read, arrived: &mut Vec<u8>) -> Result<(), NetError> {
    let mut piece = [0; READ_BYTES];
    let read @ 1.. = stream.read(&mut piece)? else { return Err(NetError::Closed) };
    arrived.extend_from_slice(&piece[..read]);
    if arrived.len() > MOST_RESPONSE_BYTES { Err(NetError::TooLong(arrived.len())) } else { Ok(()) }
}

fn interpret(raw: &Raw) -> Result<Response, MemberError> {
    let body = serde_json::from_slice::<Value>(raw.body());
    if !raw.status().is_success() {
        let body = body.unwrap_or_default();
        let reason = body["message"].as_str().unwrap_or("no reason given");
        return Err(MemberError::Refused(format!("{} ({})", raw.status(), reason.escape_debug())));
    }
    let date = raw.headers().get(DATE).and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
    let since = date.and_then(|date| date.duration_since(SystemTime::UNIX_EPOCH).ok());
    let nanos = since.and_then(|since| u64::try_from(since.as_nanos()).ok());
    let date = UnixTime(nanos.ok_or_else(|| MemberError::malformed("it has no date"))?);
    Ok(Response { body: body.map_err(MemberError::malformed)?, date })
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: &str = "HTTP/1.1 200 OK\r\nDate: Thu, 01 Jan 1970 00:00:07 GMT\r\n";

    fn receive_in_two(response: &str, split: usize) -> Result<Response, MemberError> {
        let (first, second) = response.as_bytes().split_at(split);
        decode(&mut first.chain(second))
    }

    #[test]
    fn a_chunked_response_is_read_wherever_it_is_split_and_never_if_it_is_cut_short() {
        let whole = format!("{HEAD}Transfer-Encoding: chunked\r\n\r\n2\r\n[1\r\n1\r\n]\r\n0\r\nA: b\r\n\r\n");
        for split in 0..whole.len() {
            let Response { body, date } = receive_in_two(&whole, split).unwrap();
            assert_eq!((body, date), (serde_json::json!([1]), UnixTime(7_000_000_000)));
            assert!(receive_in_two(&whole[..split], 0).is_err());
        }
    }

    #[test]
    fn a_response_without_a_date_or_without_an_end_is_no_reply() {
        let undated = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";
        assert!(matches!(receive_in_two(undated, 0), Err(MemberError::Malformed(_))));
        let endless = format!("{HEAD}Content-Length: 9999999\r\n\r\n{}", " ".repeat(MOST_RESPONSE_BYTES));
        assert!(matches!(receive_in_two(&endless, 0), Err(MemberError::Net(NetError::TooLong(_)))));
    }
}
