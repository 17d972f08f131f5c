//! The thread behind a [`crate::Client`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{mem, thread};

use crossbeam_channel::{Receiver, Sender, TryRecvError};
use types::{Moment, Outcome, Request};

use crate::{Completion, Driver, Endpoints, Error, GatewayIndex, Options, Reply, Waker};

/// While requests keep coming, the thread takes them this often, and rests between. Otherwise each would cost a wake-up and a
/// packet of its own, only to wait at the node for its slot.
const ROUND: Duration = Duration::from_micros(200);

type Callback = Box<dyn FnOnce(Reply) + Send>;

/// A request on its way to the thread.
pub struct Job {
    /// The request but for its payload.
    pub head: Request<'static>,
    pub payload: Vec<u8>,
    pub submitted: Instant,
    pub timeout: Duration,
    pub done: Callback,
}

/// The callers' end of the thread. The order of the fields matters: the thread is woken after the channel
/// has closed, so that it sees that and ends.
#[derive(Debug)]
pub struct Worker {
    jobs: Sender<Job>,
    waker: WakeOnDrop,
    is_served: Arc<AtomicBool>,
}

#[derive(Debug)]
struct WakeOnDrop(Waker);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.wake();
    }
}

impl Worker {
    /// Waits up to `connect_limit` for a node that serves. Without one it fails, unless it `may_wait_on`.
    pub fn start(
        endpoints: Endpoints,
        options: Options,
        connect_limit: Duration,
        may_wait_on: bool,
    ) -> Result<Self, Error> {
        let mut driver = Driver::new(endpoints)?;
        let index = driver.add_gateway(options);
        let (jobs, taken) = crossbeam_channel::bounded(options.max_outstanding);
        let waker = WakeOnDrop(driver.waker());
        let is_served = Arc::new(AtomicBool::new(false));
        let worker = Self { jobs, waker, is_served: Arc::clone(&is_served) };
        let (tell, connected) = crossbeam_channel::bounded(1);
        thread::Builder::new().name("gateway".into()).spawn(move || {
            // The first handshake must be this thread's. AWS-LC aborts a process in which a thread asks for its
            // first random bytes after `exit` has begun, and this one may be dialling a dead node just then.
            let mut outcome = driver.wait_until_serving(connect_limit);
            is_served.store(outcome.is_ok(), Ordering::Relaxed);
            if may_wait_on && let Err(error @ Error::NoNodeServes(_)) = &outcome {
                tracing::warn!("still trying: {error}");
                outcome = Ok(());
            }
            let goes_on = outcome.is_ok();
            tell.send(outcome).expect("the caller waits for this");
            if goes_on {
                run(driver, index, &taken, &is_served);
            }
        })?;
        connected.recv().expect("the gateway's thread has panicked")?;
        Ok(worker)
    }

    pub fn is_served(&self) -> bool {
        self.is_served.load(Ordering::Relaxed)
    }

    pub fn hand_over(&self, job: Job) {
        match self.jobs.try_send(job) {
            Ok(()) => self.waker.0.wake(),
            Err(error) => {
                assert!(error.is_full(), "the gateway's thread has panicked");
                (error.into_inner().done)(Reply::Refused(Outcome::OVERLOADED));
            }
        }
    }
}

fn run(mut driver: Driver<Callback>, index: GatewayIndex, jobs: &Receiver<Job>, is_served: &AtomicBool) {
    let mut busy_until = Moment(0);
    loop {
        // Only what is there now, so that busy callers cannot keep the thread from its sockets.
        let (start, waiting) = (driver.now(), jobs.len());
        for _ in 0..=waiting {
            match jobs.try_recv() {
                Ok(Job { head, payload, submitted, timeout, done }) => {
                    let deadline = driver.moment_of(submitted) + timeout;
                    let request = Request { payload: &payload, ..head };
                    driver.submit(index, request, deadline, done).unwrap_or_else(deliver);
                }
                Err(TryRecvError::Disconnected) if driver.gateway(index).outstanding() == 0 => return,
                Err(_) => break,
            }
        }
        let is_busy = waiting > 0 && start < mem::replace(&mut busy_until, start + 2 * ROUND);
        let until = if is_busy { start } else { Moment(u64::MAX) };
        driver.poll(until, |_, completion| deliver(completion)).expect("an open poll can be read");
        is_served.store(driver.gateway(index).active().is_some(), Ordering::Relaxed);
        if is_busy {
            thread::sleep(start + ROUND - driver.now());
        }
    }
}

fn deliver(completion: Completion<Callback>) {
    let (done, reply) = completion.into_reply();
    done(reply);
}
