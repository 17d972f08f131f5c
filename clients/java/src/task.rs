//! Running a future that awaits only the client's replies, on whichever thread wakes it.

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake};

struct Task<F>(Mutex<Option<Pin<Box<F>>>>);

/// Runs `work` until it first waits. The gateway's thread runs the rest, so it must never block.
pub fn spawn(work: impl Future<Output = ()> + Send + 'static) {
    Arc::new(Task(Mutex::new(Some(Box::pin(work))))).wake();
}

impl<F: Future<Output = ()> + Send + 'static> Wake for Task<F> {
    fn wake(self: Arc<Self>) {
        let mut work = self.0.lock().expect("a task does not panic");
        let waker = Arc::clone(&self).into();
        work.take_if(|work| work.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
    }
}
