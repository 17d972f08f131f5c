//! Handing replies to an event loop.
//!
//! The gateway's thread puts them in a list, and the loop watches a pipe that holds one byte exactly while the
//! list is not empty. So neither end of the pipe ever blocks, and a batch of replies costs one wake-up.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex};
use std::task::{Poll, Wake};

use pyo3::prelude::*;

use crate::pending::{Pending, lock, poll};
use crate::reply::Reply;

/// Where the replies of one event loop gather. It never holds more than were expected.
#[pyclass(frozen, module = "clockwork._native")]
pub struct Mailbox(Arc<Shared>);

struct Shared {
    replies: Mutex<Vec<(u64, client::Reply)>>,
    reader: PipeReader,
    writer: PipeWriter,
}

#[pymethods]
impl Mailbox {
    #[new]
    fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        Ok(Self(Arc::new(Shared { replies: Mutex::default(), reader, writer })))
    }

    /// Readable while there is something to take.
    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    /// Has the reply put here when it comes, under `ticket`.
    fn expect(&self, ticket: u64, pending: &Pending) {
        Arc::new(Expected { ticket, pending: Arc::clone(&pending.0), mailbox: Arc::clone(&self.0) }).wake();
    }

    /// All that has come. It stays here until it is discarded, since a signal's handler may raise while it is handed on.
    fn peek(&self) -> Vec<(u64, Reply)> {
        let replies = lock(&self.0.replies).clone();
        replies.into_iter().map(|(ticket, reply)| (ticket, reply.into())).collect()
    }

    /// Removes the first `count` replies.
    fn discard(&self, count: usize) -> io::Result<()> {
        let mut replies = lock(&self.0.replies);
        let count = count.min(replies.len());
        replies.drain(..count);
        if count > 0 && replies.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(())
    }
}

/// A task whose only work is to move one reply to the mailbox. It runs on whichever thread wakes it.
struct Expected {
    ticket: u64,
    pending: Arc<Mutex<client::Pending>>,
    mailbox: Arc<Shared>,
}

impl Wake for Expected {
    fn wake(self: Arc<Self>) {
        let Poll::Ready(reply) = poll(&self.pending, &Arc::clone(&self).into()) else { return };
        let mut replies = lock(&self.mailbox.replies);
        if replies.is_empty() {
            (&self.mailbox.writer).write_all(&[0]).expect("an open, empty pipe takes a byte");
        }
        replies.push((self.ticket, reply));
    }
}
