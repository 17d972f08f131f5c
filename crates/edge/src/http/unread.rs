//! The rest of a body that a route has not read, as when it refuses a call by its headers.
//!
//! The next call on the connection lies behind that rest. If it has not all arrived, hyper closes the connection after the response,
//! which does not say so, and the caller loses its next call. So the rest is read before the response goes out. If it is long or
//! slow, the response says `Connection: close`.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::Request;
use axum::http::header::EXPECT;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::sync::oneshot;

use super::input::MAX_BODY_BYTES;

/// How long a response waits for the rest.
const PATIENCE: Duration = Duration::from_secs(1);

/// A call's body, which goes back to the connection if it is dropped before its end.
pub(super) struct LentBody(Option<Loan>);

struct Loan {
    body: Incoming,
    /// False while its caller waits to be told to send it, and after an error.
    is_coming: bool,
    back: oneshot::Sender<Option<Incoming>>,
}

/// What comes back.
pub(super) struct Unread(Option<oneshot::Receiver<Option<Incoming>>>);

pub(super) fn lend(request: Request<Incoming>) -> (Request<LentBody>, Unread) {
    let (head, body) = request.into_parts();
    if body.is_end_stream() {
        return (Request::from_parts(head, LentBody(None)), Unread(None));
    }
    let ((back, unread), is_coming) = (oneshot::channel(), !head.headers.contains_key(EXPECT));
    (Request::from_parts(head, LentBody(Some(Loan { body, is_coming, back }))), Unread(Some(unread)))
}

impl Unread {
    /// Reads past it, once the route has ended. Returns whether the connection can carry another call.
    pub(super) async fn skip(self) -> bool {
        let Some(Ok(rest)) = self.0.map(|mut it| it.try_recv()) else { return true };
        let Some(mut rest) = rest.map(|it| Limited::new(it, MAX_BODY_BYTES)) else { return false };
        let skip = async {
            while let Some(frame) = rest.frame().await {
                frame.ok()?;
            }
            Some(())
        };
        tokio::time::timeout(PATIENCE, skip).await == Ok(Some(()))
    }
}

impl Body for LentBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some(loan) = &mut self.0 else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(&mut loan.body).poll_frame(context));
        match &frame {
            Some(read) => loan.is_coming = read.is_ok(),
            None => self.0 = None,
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map_or(SizeHint::with_exact(0), |loan| loan.body.size_hint())
    }
}

impl Drop for LentBody {
    fn drop(&mut self) {
        if let Some(Loan { body, is_coming, back }) = self.0.take() {
            _ = back.send(is_coming.then_some(body));
        }
    }
}
