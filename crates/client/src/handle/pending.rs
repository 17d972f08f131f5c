//! A reply that has not come yet.

use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use crate::Reply;

/// A request on its way. Block with [`Pending::wait`], or `.await` it on any runtime.
///
/// The request was submitted when this was made, and dropping this does not take it back.
#[derive(Debug)]
#[must_use = "the request is sent anyway, and only its reply says what became of it"]
pub struct Pending(Arc<Mutex<Handover>>);

#[derive(Debug, Default)]
struct Handover {
    reply: Option<Reply>,
    waker: Option<Waker>,
}

impl Pending {
    /// A pending reply, and the function that delivers it.
    pub(super) fn new() -> (Self, impl FnOnce(Reply) + Send + 'static) {
        let handover = Arc::<Mutex<Handover>>::default();
        (Self(Arc::clone(&handover)), move |reply| {
            let waker = {
                let mut handover = lock(&handover);
                handover.reply = Some(reply);
                handover.waker.take()
            };
            if let Some(waker) = waker {
                waker.wake();
            }
        })
    }

    /// Whether the request has ended, so that [`Pending::wait`] would not block.
    pub fn is_ready(&self) -> bool {
        lock(&self.0).reply.is_some()
    }

    /// Blocks until the request ends, which it does by its deadline.
    pub fn wait(self) -> Reply {
        wait_for(self)
    }
}

/// Blocks until a task that awaits only [`Pending`] replies has ended.
pub fn wait_for<T>(task: impl Future<Output = T>) -> T {
    let (mut task, waker) = (pin!(task), Waker::from(Arc::new(Unpark(thread::current()))));
    loop {
        match task.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(result) => return result,
            Poll::Pending => thread::park(),
        }
    }
}

impl Future for Pending {
    type Output = Reply;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Reply> {
        let mut handover = lock(&self.0);
        if let Some(reply) = handover.reply.take() {
            return Poll::Ready(reply);
        }
        handover.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
