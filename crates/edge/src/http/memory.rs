//! Counts a call against its holder's share of memory, from its headers until its response has been taken.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes};
use axum::response::Response;
use http_body_util::BodyExt;
use hyper::body::{Body as HttpBody, Frame, Incoming, SizeHint};

use super::BUFFER_BYTES;
use super::input::MAX_BODY_BYTES;
use crate::share::{Charge, Share};

/// A body is in memory several times: as it came, as it is parsed, and as requests and their answers.
const COPIES_OF_A_BODY: usize = 4;

/// What a call may take while it is read and carried out. A body of unknown length counts once, at its longest.
pub(super) fn needed_for(body: &Incoming) -> usize {
    let length = body.size_hint().exact();
    length.map_or(MAX_BODY_BYTES, |length| length.min(MAX_BODY_BYTES as u64) as usize * COPIES_OF_A_BODY)
}

/// Has a response that does not fit the connection's buffer count for as long as it waits.
pub(super) async fn count(response: Response, share: &Arc<Share>) -> Response {
    if response.body().size_hint().exact().is_none_or(|length| length <= BUFFER_BYTES as u64) {
        return response;
    }
    let (head, body) = response.into_parts();
    let rest = body.collect().await.expect("a body of known length is in memory").to_bytes();
    Response::from_parts(head, Body::new(Counted { _charge: share.count_bytes(rest.len()), rest }))
}

/// Given a body in one piece, the connection would copy it all, and keep that memory until it closed.
struct Counted {
    rest: Bytes,
    _charge: Charge,
}

impl HttpBody for Counted {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let length = self.rest.len().min(BUFFER_BYTES);
        Poll::Ready((length > 0).then(|| Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}
