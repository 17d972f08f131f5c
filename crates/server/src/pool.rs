//! Threads that exist only while there is work for them.
//!
//! A spare has queues for the disks of dozens of witnesses and for their peers, nearly all idle. So a [`WorkQueue`] has no
//! threads of its own, and borrows up to its limit from a [`Pool`]. A pool has no limit, so a queue that hangs holds up no other.
//!
//! The core thread must not start threads: that takes time, and they would inherit its priority and its cores. So a pool always
//! has one thread free, which starts the next before it begins a job.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use net::host::Priority;

use crate::{NodeError, threads};

/// A thread that has had no job for this long ends, unless it is the only free one.
const LONGEST_IDLE: Duration = Duration::from_secs(2);

type Job = Box<dyn FnOnce() + Send>;

/// Clones share the threads. The last free one never ends.
#[derive(Clone)]
pub(crate) struct Pool {
    name: &'static str,
    threads: Arc<Mutex<Threads>>,
}

struct Threads {
    jobs: VecDeque<Job>,
    /// How many have no job.
    free: usize,
    /// Those of them that sleep. The last is woken first, so that the others can run out of time.
    asleep: Vec<Thread>,
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic stops the process")
}

impl Pool {
    pub(crate) fn start(name: &'static str, priority: Priority) -> Result<Self, NodeError> {
        let threads = Threads { jobs: VecDeque::new(), free: 1, asleep: Vec::new() };
        let pool = Self { name, threads: Arc::new(threads.into()) };
        pool.add_thread(priority).map(|()| pool)
    }

    pub(crate) fn run(&self, job: impl FnOnce() + Send + 'static) {
        let mut threads = lock(&self.threads);
        threads.jobs.push_back(Box::new(job));
        let sleeper = threads.asleep.pop();
        drop(threads);
        sleeper.iter().for_each(Thread::unpark);
    }

    fn add_thread(&self, priority: Priority) -> Result<(), NodeError> {
        let pool = self.clone();
        threads::spawn(self.name, priority, move || {
            while let Some(job) = pool.wait_for_job() {
                job();
                lock(&pool.threads).free += 1;
            }
        })
    }

    fn wait_for_job(&self) -> Option<Job> {
        let (me, since, mut threads) = (thread::current(), Instant::now(), lock(&self.threads));
        while threads.jobs.is_empty() && (threads.free == 1 || since.elapsed() < LONGEST_IDLE) {
            threads.asleep.push(me.clone());
            drop(threads);
            thread::park_timeout(LONGEST_IDLE);
            threads = lock(&self.threads);
            threads.asleep.retain(|it| it.id() != me.id());
        }
        let job = threads.jobs.pop_front();
        if threads.free > 1 {
            threads.free -= 1;
            return job;
        }
        drop(threads);
        if let Err(error) = self.add_thread(Priority::Normal) {
            lock(&self.threads).free -= 1;
            tracing::warn!("jobs of {} must wait for each other: {error}", self.name);
        }
        job
    }
}

/// A bounded queue of tasks, of which only so many run at once. Those that it has taken are done even if it is dropped.
pub(crate) struct WorkQueue<T: Send + 'static> {
    capacity: usize,
    work: Arc<Mutex<Work<T>>>,
}

struct Work<T> {
    tasks: VecDeque<T>,
    /// How many more threads it may borrow.
    vacancies: usize,
    workers: Option<(Pool, Handler<T>)>,
}

type Handler<T> = Arc<dyn Fn(T) + Send + Sync>;

/// What begins the work on a queue. Its tasks wait until then.
pub(crate) struct Unstaffed<T>(Arc<Mutex<Work<T>>>);

impl<T: Send + 'static> WorkQueue<T> {
    pub(crate) fn new(capacity: usize) -> (Self, Unstaffed<T>) {
        let work = Arc::new(Mutex::new(Work { tasks: VecDeque::new(), vacancies: 0, workers: None }));
        (Self { capacity, work: Arc::clone(&work) }, Unstaffed(work))
    }

    /// False if too many tasks are waiting already.
    #[must_use]
    pub(crate) fn push(&self, task: T) -> bool {
        let mut work = lock(&self.work);
        if work.tasks.len() >= self.capacity {
            return false;
        }
        work.tasks.push_back(task);
        drop(work);
        borrow_thread(&self.work);
        true
    }
}

impl<T: Send + 'static> Drop for WorkQueue<T> {
    /// The handler may own files, and closing those can block.
    fn drop(&mut self) {
        let workers = lock(&self.work).workers.take();
        workers.into_iter().for_each(|(pool, handler)| pool.run(move || drop(handler)));
    }
}

impl<T: Send + 'static> Unstaffed<T> {
    pub(crate) fn staff(self, pool: &Pool, at_once: usize, handler: impl Fn(T) + Send + Sync + 'static) {
        let mut work = lock(&self.0);
        work.vacancies = at_once;
        work.workers = Some((pool.clone(), Arc::new(handler)));
        let waiting = work.tasks.len();
        drop(work);
        (0..waiting).for_each(|_| borrow_thread(&self.0));
    }
}

fn borrow_thread<T: Send + 'static>(shared: &Arc<Mutex<Work<T>>>) {
    let mut work = lock(shared);
    let Some((pool, handler)) = work.workers.clone().filter(|_| work.vacancies > 0) else { return };
    work.vacancies -= 1;
    drop(work);
    let shared = Arc::clone(shared);
    let next = move || {
        let mut work = lock(&shared);
        work.vacancies += usize::from(work.tasks.is_empty());
        work.tasks.pop_front()
    };
    pool.run(move || std::iter::from_fn(next).for_each(&*handler));
}

#[cfg(test)]
mod tests {
    use crossbeam_channel::unbounded;

    use super::*;

    #[test]
    fn a_queue_that_hangs_keeps_to_its_limits_and_holds_up_no_other() {
        let pool = Pool::start("test", Priority::Normal).unwrap();
        let ((begun, begins), (release, released)) = (unbounded(), unbounded::<()>());
        let [(hung, first), (other, second)] = [(); 2].map(|()| WorkQueue::new(3));
        assert_eq!([1, 2, 3, 4].map(|task| hung.push(task)), [true, true, true, false]);
        let tell = move |task| begun.send(task).unwrap();
        second.staff(&pool, 1, tell.clone());
        first.staff(&pool, 2, move |task| {
            tell(task);
            _ = released.recv();
        });
        assert_eq!(begins.iter().take(2).sum::<u32>(), 1 + 2);
        assert!(other.push(10));
        assert_eq!(begins.recv(), Ok(10));
        drop((hung, other, release));
        assert_eq!(Vec::from_iter(begins), [3]);
    }
}
