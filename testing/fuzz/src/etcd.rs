//! What a member of etcd replies. The configuration inside is the business of the `calls` target.

use std::io::Read;

use arbiter::etcd::decode_reply;
use arbitrary::Arbitrary;

use crate::edit::{Edit, edited};

const HEAD: &str = "HTTP/1.1 200 OK\r\nDate: Sat, 01 Jan 2028 00:00:00 GMT\r\n";
const BODY: &str = r#"{"header":{},"responses":[{"response_range":{"kvs":[{"value":"ZXBvY2g="}]}}]}"#;

#[derive(Arbitrary, Debug)]
pub struct Reply {
    is_chunked: bool,
    /// Where the first read ends.
    split: u8,
    body_edits: Vec<Edit>,
    edits: Vec<Edit>,
}

pub fn reply(Reply { is_chunked, split, body_edits, edits }: Reply) {
    let body = edited(BODY.as_bytes(), &body_edits);
    let (framing, end) = match is_chunked {
        true => (format!("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n", body.len()), "\r\n0\r\nA: b\r\n\r\n"),
        false => (format!("Content-Length: {}\r\n\r\n", body.len()), ""),
    };
    let bytes = edited(&[HEAD.as_bytes(), framing.as_bytes(), &body, end.as_bytes()].concat(), &edits);
    let (first, second) = bytes.split_at(bytes.len().min(split.into()));
    let decoded = decode_reply(first.chain(second));
    if body_edits.is_empty() && edits.is_empty() {
        assert_eq!(decoded.expect("an honest reply is read").0.as_deref(), Some(&b"epoch"[..]));
    }
}
