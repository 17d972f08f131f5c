//! Waiting for a reply on the caller's thread.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use pyo3::prelude::*;

use crate::reply::Reply;

/// Python runs a signal's handler only when asked, so this is how long Ctrl-C may go unnoticed.
pub const BETWEEN_SIGNAL_CHECKS: Duration = Duration::from_millis(50);

/// A request on its way. Its reply can be taken once.
#[pyclass(frozen, module = "clockwork._native")]
pub struct Pending(pub Arc<Mutex<client::Pending>>);

impl Pending {
    pub fn new(pending: client::Pending) -> Self {
        Self(Arc::new(Mutex::new(pending)))
    }
}

#[pymethods]
impl Pending {
    /// The reply, if it has come.
    fn take(&self) -> Option<Reply> {
        let Poll::Ready(reply) = poll(&self.0, Waker::noop()) else { return None };
        Some(reply.into())
    }

    /// Lets other threads run until the reply comes, or a signal's handler raises.
    fn wait(&self, python: Python<'_>) -> PyResult<Reply> {
        let waker = Waker::from(Arc::new(Unpark(thread::current())));
        loop {
            if let Poll::Ready(reply) = poll(&self.0, &waker) {
                return Ok(reply.into());
            }
            python.detach(|| thread::park_timeout(BETWEEN_SIGNAL_CHECKS));
            python.check_signals()?;
        }
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// The reply if it has come. Otherwise `waker` is woken when it does.
pub fn poll(pending: &Mutex<client::Pending>, waker: &Waker) -> Poll<client::Reply> {
    Pin::new(&mut *lock(pending)).poll(&mut Context::from_waker(waker))
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
