//! Deals the arrivals to the senders, ahead of their time.
//!
//! One thread does this for all, so that a seed gives the same traffic on any number of threads. It deals one
//! short run of arrivals at a time. When it waits on a full queue, everything in that queue is therefore due
//! before anything that the other senders still lack. A second thread merges or reads the runs meanwhile.

use std::io::Read;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use types::UnixTime;

use crate::batch_queue::{Loader, Unloader, batch_queue};
use crate::clock::Clock;
use crate::generators::Generators;
use crate::part::Part;
use crate::trace::{Arrival, TraceError, TraceReader};
use crate::traffic::Shape;

const GENERATED_RUN: usize = 4096;
/// Up to a million arrivals in all: an eighth of a second at the highest rates.
const QUEUED_RUNS: usize = 256;
/// Few, so that a run is still in the cache when it is dealt.
const RUNS_READ_AHEAD: usize = 8;
/// The queues fill for this long before the first request can be due.
const HEAD_START: Duration = Duration::from_millis(50);

pub(crate) enum Supply {
    Trace(TraceReader<Box<dyn Read + Send>>),
    Traffic(Generators),
}

impl Supply {
    /// The traffic of each shape in turn.
    pub fn generated(shapes: Vec<Shape>) -> Self {
        Self::Traffic(Generators::start(&shapes))
    }

    /// Returns when it ends or fails, or nobody takes the runs.
    fn pour(mut self, runs: &Loader<Arrival>) -> Result<(), TraceError> {
        let mut run = Vec::new();
        loop {
            let read = self.read(&mut run);
            if run.is_empty() || runs.send(&mut run).is_err() || read.is_err() {
                return read;
            }
        }
    }

    fn read(&mut self, run: &mut Vec<Arrival>) -> Result<(), TraceError> {
        match self {
            Self::Trace(reader) => reader.read(run)?,
            Self::Traffic(traffic) => run.extend(traffic.take(GENERATED_RUN)),
        }
        Ok(())
    }
}

/// What the dispatcher has to tell.
#[derive(Debug, Default)]
pub(crate) struct DispatchProgress {
    /// When the load starts. The dispatcher sets it before it deals the first arrival, unless it was agreed on.
    pub start: OnceLock<UnixTime>,
    /// Set before the senders learn that nothing more will come.
    pub error: OnceLock<TraceError>,
}

pub(crate) struct Dispatcher {
    part: Part,
    /// They have the part's gateways in turn.
    senders: Vec<(Loader<Arrival>, Vec<Arrival>)>,
    dispatch_progress: Arc<DispatchProgress>,
}

impl Dispatcher {
    pub fn new(
        part: Part,
        senders: usize,
        dispatch_progress: Arc<DispatchProgress>,
    ) -> (Self, Vec<Unloader<Arrival>>) {
        let ends = (0..senders).map(|_| batch_queue(QUEUED_RUNS));
        let (senders, queues) = ends.map(|(loader, queue)| ((loader, Vec::new()), queue)).unzip();
        (Self { part, senders, dispatch_progress }, queues)
    }

    /// Returns when the supply ends or fails, or the senders have stopped.
    pub fn run(mut self, supply: Supply, clock: Clock) {
        let ((loader, runs), dispatch_progress) =
            (batch_queue(RUNS_READ_AHEAD), self.dispatch_progress.clone());
        let pour =
            move || supply.pour(&loader).unwrap_or_else(|error| _ = dispatch_progress.error.set(error));
        // Never joined, like this one.
        thread::Builder::new()
            .name("load-supply".into())
            .spawn(pour)
            .expect("a process that has started its senders can start one more thread");
        let mut run = Vec::new();
        loop {
            let has_run = runs.receive(&mut run).is_ok();
            // On a whole millisecond, so that an ID's time and its request's time move by the same amount.
            let start = *self
                .dispatch_progress
                .start
                .get_or_init(|| UnixTime((clock.now() + HEAD_START).millis() * 1_000_000));
            if !(has_run && self.deal(&run, start)) {
                return;
            }
        }
    }

    fn deal(&mut self, run: &[Arrival], start: UnixTime) -> bool {
        let senders = self.senders.len() as u32;
        for arrival in run {
            // A trace may hold the other parts' requests too.
            if let Some(place) = self.part.place_of(arrival.gateway) {
                self.senders[(place % senders) as usize].1.push(arrival.starting_at(start));
            }
        }
        self.senders.iter_mut().all(|(loader, hand)| loader.send(hand).is_ok())
    }
}
