//! The thread that logs the protocol's events. Standard error may be a pipe that nobody reads, and the core
//! thread must not wait for it.

use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use protocol::Event;

use crate::NodeError;
use crate::threads::{self, Priority};

const CAPACITY: usize = 1_024;

/// How long a node that is stopping waits for its last events to be written.
const LAST_WORDS: Duration = Duration::from_secs(1);

pub(crate) struct EventLog {
    /// Each event comes with the number that were dropped just before it.
    queue: Sender<(Event, u64)>,
    dropped: u64,
    /// Hangs up when the thread has ended.
    ended: Receiver<()>,
}

impl EventLog {
    pub(crate) fn start() -> Result<Self, NodeError> {
        let (queue, events) = bounded(CAPACITY);
        let (running, ended) = bounded(0);
        threads::spawn("events", Priority::Normal, move || {
            events.iter().for_each(write);
            drop(running);
        })?;
        Ok(Self { queue, dropped: 0, ended })
    }

    pub(crate) fn tell(&mut self, event: Event) {
        self.dropped = if self.queue.try_send((event, self.dropped)).is_ok() { 0 } else { self.dropped + 1 };
    }

    /// The last events often explain why the node stops.
    pub(crate) fn finish(self) {
        drop(self.queue);
        _ = self.ended.recv_timeout(LAST_WORDS);
    }
}

fn write((event, dropped): (Event, u64)) {
    if dropped > 0 {
        tracing::warn!("{dropped} events are missing here, because the log was not read fast enough");
    }
    if event.is_alarm() { tracing::error!("{event}") } else { tracing::info!("{event}") }
}
