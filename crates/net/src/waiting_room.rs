//! Where a server's connections wait between calls, so that an idle one costs no thread and no wake-up.
//!
//! The free threads all wait on one epoll, and the kernel wakes one of them for each call. The last free thread starts another
//! before it begins its work, so no call waits for another. A thread that has had nothing to do for a while ends.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

/// How often it looks whether those who wait are still trusted.
const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// A connection, with all that answering it takes.
pub(crate) trait Caller: AsFd + Send + Sized + 'static {
    /// Answers what has arrived. Returns the caller, unless the connection has ended.
    fn attend(self) -> Option<Self>;

    fn is_trusted(&mut self) -> bool;
}

pub(crate) struct WaitingRoom<C> {
    thread_name: String,
    epoll: OwnedFd,
    state: Mutex<State<C>>,
}

struct State<C> {
    /// By their tickets, none of which is given twice.
    callers: BTreeMap<u64, C>,
    tickets: u64,
    free_threads: usize,
    next_review: Instant,
}

impl<C: Caller> WaitingRoom<C> {
    pub(crate) fn new(thread_name: String) -> io::Result<Arc<Self>> {
        let state =
            State { callers: BTreeMap::new(), tickets: 0, free_threads: 0, next_review: Instant::now() };
        Ok(Arc::new(Self { thread_name, epoll: epoll::create(CreateFlags::CLOEXEC)?, state: state.into() }))
    }

    /// Has `caller` attended to when it next sends anything, or hangs up.
    pub(crate) fn seat(self: &Arc<Self>, caller: C) {
        let mut state = self.state();
        state.tickets += 1;
        let (ticket, once) = (state.tickets, EventFlags::IN | EventFlags::ONESHOT);
        let data = EventData::new_u64(ticket);
        match epoll::modify(&self.epoll, &caller, data, once)
            .or_else(|_| epoll::add(&self.epoll, &caller, data, once))
        {
            Ok(()) => drop(state.callers.insert(ticket, caller)),
            Err(error) => tracing::warn!("cannot keep a connection open: {error}"),
        }
        self.keep_a_thread_free(state);
    }

    /// If no thread can be started, the callers wait for one that is at work, or for the next arrival to try again.
    fn keep_a_thread_free(self: &Arc<Self>, mut state: MutexGuard<'_, State<C>>) {
        if state.free_threads == 0 && !state.callers.is_empty() {
            let room = Arc::clone(self);
            match thread::Builder::new().name(self.thread_name.clone()).spawn(move || room.work()) {
                Ok(_) => state.free_threads = 1,
                Err(error) => tracing::warn!("cannot start a thread to answer calls: {error}"),
            }
        }
    }

    fn work(self: &Arc<Self>) {
        let (mut events, timeout) = (Vec::with_capacity(1), REVIEW_EVERY.try_into().expect("it is short"));
        loop {
            // It fails only if it is interrupted, and then has no event.
            _ = epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&timeout));
            let (mut state, now) = (self.state(), Instant::now());
            if now >= state.next_review {
                state.next_review = now + REVIEW_EVERY;
                state.callers.retain(|_, caller| caller.is_trusted());
            }
            let caller = events.pop().and_then(|event| state.callers.remove(&event.data.u64()));
            if caller.is_none() && state.free_threads == 1 && !state.callers.is_empty() {
                continue;
            }
            state.free_threads -= 1;
            let Some(caller) = caller else { return };
            self.keep_a_thread_free(state);
            let caller = caller.attend();
            self.state().free_threads += 1;
            caller.into_iter().for_each(|caller| self.seat(caller));
        }
    }

    fn state(&self) -> MutexGuard<'_, State<C>> {
        self.state.lock().expect("nothing panics while it holds the waiting room")
    }
}
