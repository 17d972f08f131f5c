//! The little of HTTP that the cluster's own processes speak to a member.

use std::io::Read;
use std::time::{Duration, UNIX_EPOCH};

use net::NetError;
use serde_json::{Value, json};

use crate::etcd::MemberError;
use crate::etcd::http::{Response, read_more};

const MOST_HEADERS: usize = 8;

/// A tree of JSON can take eighty times as much as its text, so the body stays bytes until its caller is known to be trusted.
pub(super) struct Request<Body = Value> {
    pub path: String,
    pub body: Body,
}

/// Why a request has no response of etcd's.
#[derive(Debug)]
pub(super) enum Refusal {
    Forbidden,
    Failed(MemberError),
}

impl Request<Vec<u8>> {
    pub fn with_json(&self) -> Result<Request, Refusal> {
        let body = serde_json::from_slice(&self.body).or(Err(Refusal::Forbidden))?;
        Ok(Request { path: self.path.clone(), body })
    }

    /// A caller sends nothing more until it has the response.
    pub fn read(stream: &mut impl Read) -> Result<Self, MemberError> {
        let mut arrived = Vec::new();
        loop {
            read_more(stream, &mut arrived)?;
            if let Some(request) = Self::parse(&arrived).map_err(|()| NetError::Closed)? {
                return Ok(request);
            }
        }
    }

    /// Nothing while more bytes are due.
    fn parse(arrived: &[u8]) -> Result<Option<Self>, ()> {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut head = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(head_bytes) = head.parse(arrived).map_err(drop)? else {
            return Ok(None);
        };
        let length = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
        let length: usize = length.and_then(|it| str::from_utf8(it.value).ok()?.parse().ok()).ok_or(())?;
        let Some(body) = arrived[head_bytes..].get(..length) else { return Ok(None) };
        Ok(Some(Self { path: head.path.ok_or(())?.into(), body: body.into() }))
    }
}

/// The bytes that give `outcome` to the caller.
pub(super) fn response(outcome: &Result<Response, Refusal>) -> Vec<u8> {
    let (head, body) = match outcome {
        Ok(Response { body, date }) => {
            let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_nanos(date.0));
            (format!("200 OK\r\nDate: {date}"), body.to_string())
        }
        Err(Refusal::Forbidden) => {
            let message = "this certificate does not allow that";
            ("403 Forbidden".into(), json!({ "message": message }).to_string())
        }
        Err(Refusal::Failed(error)) => {
            ("502 Bad Gateway".into(), json!({ "message": error.to_string() }).to_string())
        }
    };
    format!("HTTP/1.1 {head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into_bytes()
}
