//! Deals the arrivals to the senders, ahead of their time.
//!
//! One thread does this for all, so that a seed gives the same traffic on any number of threads. It deals one
//! short run of arrivals at a time. When it waits on a full queue, everything in that queue is therefore due
//! before anything that the other senders still lack.

use std::io::Read;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use wire::UnixTime;

use crate::clock::Clock;
use crate::conveyor::{Loader, Unloader, conveyor};
use crate::part::Part;
use crate::trace::{Arrival, TraceError, TraceReader};
use crate::traffic::{Shape, Traffic};

const GENERATED_RUN: usize = 4096;
/// Up to a million arrivals in all: an eighth of a second at the highest rates.
const QUEUED_RUNS: usize = 256;
/// The queues fill for this long before the first request can be due.
const HEAD_START: Duration = Duration::from_millis(50);

pub(crate) enum Supply {
    Trace(TraceReader<Box<dyn Read + Send>>),
    Traffic(Box<dyn Iterator<Item = Arrival> + Send>),
}

impl Supply {
    /// The traffic of each shape in turn.
    pub fn generated(shapes: Vec<Shape>) -> Self {
        let mut next_start = UnixTime(0);
        Self::Traffic(Box::new(shapes.into_iter().flat_map(move |shape| {
            let start = next_start;
            next_start = UnixTime(start.0.saturating_add(shape.duration.as_nanos() as u64));
            Traffic::new(shape).map(move |arrival| arrival.starting_at(start))
        })))
    }

    fn read(&mut self, run: &mut Vec<Arrival>) -> Result<(), TraceError> {
        match self {
            Self::Trace(reader) => reader.read(run)?,
            Self::Traffic(traffic) => run.extend(traffic.take(GENERATED_RUN)),
        }
        Ok(())
    }
}

/// What the feed has to tell.
#[derive(Debug, Default)]
pub(crate) struct News {
    /// When the load starts. The feed sets it before it deals the first arrival, unless it was agreed on.
    pub start: OnceLock<UnixTime>,
    /// Set before the senders learn that nothing more will come.
    pub error: OnceLock<TraceError>,
}

pub(crate) struct Feed {
    part: Part,
    /// They have the part's gateways in turn.
    senders: Vec<(Loader<Arrival>, Vec<Arrival>)>,
    news: Arc<News>,
}

impl Feed {
    pub fn new(part: Part, senders: usize, news: Arc<News>) -> (Self, Vec<Unloader<Arrival>>) {
        let ends = (0..senders).map(|_| conveyor(QUEUED_RUNS));
        let (senders, queues) = ends.map(|(loader, queue)| ((loader, Vec::new()), queue)).unzip();
        (Self { part, senders, news }, queues)
    }

    /// Returns when the supply ends or fails, or the senders have stopped.
    pub fn run(mut self, mut supply: Supply, clock: Clock) {
        let mut run = Vec::new();
        loop {
            run.clear();
            let read = supply.read(&mut run);
            // On a whole millisecond, so that an ID's time and its request's time move by the same amount.
            let start =
                *self.news.start.get_or_init(|| UnixTime((clock.now() + HEAD_START).millis() * 1_000_000));
            let wanted = self.deal(&run, start);
            if let Err(error) = read {
                self.news.error.get_or_init(|| error);
                return;
            }
            if run.is_empty() || !wanted {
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
