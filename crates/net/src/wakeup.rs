//! How a thread sleeps until its sockets have something, and how other threads wake it.
//!
//! The wait is `ppoll`, because `epoll_wait` counts in milliseconds and a slot is only one of those. A ring
//! makes a system call only if it finds the thread asleep, so a busy process makes few.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

const AWAKE: u32 = 0;
const ASLEEP: u32 = 1;
const RUNG: u32 = 2;

/// Many threads ring, and one waits. Whatever a thread did before it rang is seen after the wait that ends.
#[derive(Debug)]
pub struct Wakeup {
    state: AtomicU32,
    event: OwnedFd,
}

impl Wakeup {
    /// It takes one descriptor.
    pub fn new() -> io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { state: AtomicU32::new(AWAKE), event })
    }

    /// Ends the current wait, or else the next.
    pub fn ring(&self) {
        let before = self.state.swap(RUNG, Ordering::AcqRel);
        if before == 3 {
            _ = rustix::thread::futex::wake(&self.state, rustix::thread::futex::Flags::PRIVATE, 1);
        } else if before == ASLEEP {
            rustix::io::write(&self.event, &1u64.to_ne_bytes()).expect("an eventfd takes a write");
        }
    }

    /// Keeps the rings so far from ending the next wait. The waiting thread calls it just before it looks for work.
    pub fn forget_rings(&self) {
        self.state.swap(AWAKE, Ordering::AcqRel);
    }

    /// Returns when another thread rings, `socket` is readable or `timeout` has passed, and now and then sooner.
    pub fn wait(&self, socket: Option<BorrowedFd<'_>>, timeout: Duration) {
        if socket.is_none() && types::trial::get(3, 0) > 0 {
            if self.state.swap(3, Ordering::AcqRel) != RUNG {
                _ = rustix::thread::futex::wait(&self.state, rustix::thread::futex::Flags::PRIVATE, 3, Timespec::try_from(timeout).ok().as_ref());
            }
            return self.forget_rings();
        }
        self.wait_for_any(socket, timeout);
    }

    /// As [`wait`](Self::wait), for several sockets. Returns whether one may be readable.
    pub fn wait_for_any<'a>(
        &'a self,
        sockets: impl IntoIterator<Item = BorrowedFd<'a>>,
        timeout: Duration,
    ) -> bool {
        let watch = |socket| PollFd::from_borrowed_fd(socket, PollFlags::IN);
        let mut watched: Vec<_> = [self.event.as_fd()].into_iter().chain(sockets).map(watch).collect();
        // After a ring nothing is looked at, so any may be.
        let mut may_be_readable = true;
        if self.state.swap(ASLEEP, Ordering::AcqRel) != RUNG {
            match poll(&mut watched, Timespec::try_from(timeout).ok().as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => panic!("a thread cannot wait for its sockets: {error}"),
            }
            if !watched[0].revents().is_empty() {
                rustix::io::read(&self.event, &mut [0; 8]).expect("a readable eventfd can be read");
            }
            may_be_readable = watched[1..].iter().any(|socket| !socket.revents().is_empty());
        }
        self.forget_rings();
        may_be_readable
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::thread;

    use super::*;

    // These wait without a limit, so a lost ring shows as a test that never ends.
    const FOR_EVER: Duration = Duration::MAX;

    #[test]
    fn no_ring_is_lost_however_it_races_with_the_wait() {
        let wakeups = [(); 2].map(|()| Wakeup::new().unwrap());
        let next = AtomicU32::new(0);
        let play = |me: usize| {
            for mine in (me as u32..2_000).step_by(2) {
                while next.load(Ordering::Relaxed) != mine {
                    wakeups[me].wait(None, FOR_EVER);
                }
                next.store(mine + 1, Ordering::Relaxed);
                wakeups[1 - me].ring();
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| play(0));
            play(1);
        });
    }

    #[test]
    fn a_datagram_ends_the_wait() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.send_to(&[1], socket.local_addr().unwrap()).unwrap();
        Wakeup::new().unwrap().wait(Some(socket.as_fd()), FOR_EVER);
    }
}
