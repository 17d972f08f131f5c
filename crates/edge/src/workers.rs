//! The threads that serve connections: one for each core, each with a runtime of its own.
//!
//! A connection stays on one thread, so its buffers stay in one core's cache, and its memory is freed where it was taken.
//! Waking a task from another thread costs a system call. So the client's thread only queues its replies, and the worker
//! that this wakes takes all that have come.

use std::sync::Arc;
use std::{future, io, thread};

use client::Reply;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::caller::Sent;

/// More would only wait for the client's one thread.
const MOST_WORKERS: usize = 16;
/// Enough for the buffers of some hundred busy connections.
const HEAP_MEBIBYTES: usize = 32;

#[derive(Debug)]
pub(crate) struct Worker {
    pub runtime: Handle,
    /// It holds at most one for each request that this worker's connections have in flight.
    pub replies: UnboundedSender<(Box<Sent>, Reply)>,
}

/// The threads run until the process ends. Clones share them.
#[derive(Clone, Debug)]
pub(crate) struct Workers(Arc<[Arc<Worker>]>);

impl Workers {
    pub fn start() -> io::Result<Self> {
        let count = net::host::usable_cores().min(MOST_WORKERS);
        (0..count).map(|_| Worker::start().map(Arc::new)).collect::<Result<_, _>>().map(Self)
    }

    pub fn runtimes(&self) -> impl Iterator<Item = &Handle> {
        self.0.iter().map(|worker| &worker.runtime)
    }

    /// The one with the fewest connections, each of which holds a reference to it.
    pub fn least_busy(&self) -> Arc<Worker> {
        Arc::clone(self.0.iter().min_by_key(|worker| Arc::strong_count(worker)).expect("there is a core"))
    }
}

impl Worker {
    fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (replies, mut queue) = unbounded_channel();
        let worker = Self { runtime: runtime.handle().clone(), replies };
        runtime.spawn(async move {
            let mut taken = Vec::new();
            while queue.recv_many(&mut taken, usize::MAX).await > 0 {
                taken.drain(..).for_each(|(sent, reply)| sent.handle_reply(reply));
            }
        });
        thread::Builder::new().name("edge".into()).spawn(move || {
            net::host::use_huge_pages_for_heap(HEAP_MEBIBYTES);
            runtime.block_on(future::pending::<()>());
        })?;
        Ok(worker)
    }
}
