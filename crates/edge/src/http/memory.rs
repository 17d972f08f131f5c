//! Counts a call against its holder's share of memory, from its headers until its response has been taken.
//!
//! Memory is reserved before it is used, and a call for which there is none is refused before it has any effect.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use types::{Outcome, Request};

use super::input::MAX_BODY_BYTES;
use super::{BUFFER_BYTES, Problem};
use crate::share::{Charge, Share};

/// The JSON of an answer or a problem, without what a read returns.
const ANSWER_BYTES: usize = 768;
/// What a read returns is in memory as the ledger sent it, and as JSON, which is up to six times as long.
const COPIES_OF_A_READ: usize = 7;
/// A body is in memory several times: as it came, as it is parsed, and as requests and their answers.
const COPIES_OF_A_BODY: usize = 4;

/// What a call may take while it is read and carried out.
pub(super) struct BodySpace {
    share: Arc<Share>,
    has_length: bool,
    charge: Mutex<Charge>,
}

impl BodySpace {
    /// A body with a length counts whole from now on.
    pub(super) async fn reserve(share: &Arc<Share>, length: Option<u64>) -> Result<Arc<Self>, Problem> {
        let bytes = length.unwrap_or(0).min(MAX_BODY_BYTES as u64) as usize;
        let charge = Mutex::new(reserve(share, bytes * COPIES_OF_A_BODY).await?);
        Ok(Arc::new(Self { share: Arc::clone(share), has_length: length.is_some(), charge }))
    }

    /// Any other counts as it comes.
    pub(super) async fn admit(&self, part: &[u8]) -> Result<(), Problem> {
        if !self.has_length {
            let more = reserve(&self.share, part.len() * COPIES_OF_A_BODY).await?;
            self.charge.lock().expect("nothing panics while it has the lock").absorb(more);
        }
        Ok(())
    }
}

/// The most that the answer to a request of a batch can take.
pub(super) fn needed_to_answer(request: Request) -> usize {
    let read = if request.kind.is_read() { request.cost() * Request::HEAD_BYTES } else { 0 };
    ANSWER_BYTES + read * COPIES_OF_A_READ
}

pub(super) async fn reserve(share: &Arc<Share>, bytes: usize) -> Result<Charge, Problem> {
    share.reserve(bytes).await.ok_or_else(no_space)
}

fn no_space() -> Problem {
    Problem::of(Outcome::OVERLOADED).saying(
        "this caller has its whole share of the edge's memory; read the earlier responses, and try again",
    )
}

/// Marks a response whose memory was reserved before it was made.
#[derive(Clone)]
struct Reserved;

/// The response with this `json`, for which `charge` was reserved.
pub(super) fn reserved(json: Vec<u8>, charge: Charge) -> Response {
    let body = Counted { _charge: charge.settle(json.len()), rest: json.into_boxed_slice().into() };
    ([(CONTENT_TYPE, "application/json")], axum::Extension(Reserved), Body::new(body)).into_response()
}

/// Has any other response that does not fit the connection's buffer count for as long as it waits. Only a call without an effect
/// has one, so it can still be refused.
pub(super) async fn count(response: Response, share: &Arc<Share>) -> Response {
    let is_small = response.body().size_hint().exact().is_none_or(|length| length <= BUFFER_BYTES as u64);
    if is_small || response.extensions().get::<Reserved>().is_some() {
        return response;
    }
    let (head, body) = response.into_parts();
    let rest = body.collect().await.expect("a body of known length is in memory").to_bytes();
    match share.try_reserve(rest.len()) {
        Some(_charge) => Response::from_parts(head, Body::new(Counted { _charge, rest })),
        None => no_space().into_response(),
    }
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
