//! Makes traffic on as many threads as its rate needs, and merges it by time.
//!
//! Each thread has its own part of the gateways. Their number follows from the shapes alone, so a seed gives the same traffic on any machine.

use std::thread;

use types::UnixTime;

use crate::batch_queue::{Loader, Unloader, batch_queue};
use crate::trace::Arrival;
use crate::traffic::{Shape, Traffic};

/// That keeps a thread about a third busy, which leaves time for the bursts.
const RATE_OF_A_THREAD: f64 = 3e6;
const RUN: usize = 4096;
const RUNS_AHEAD: usize = 8;

struct Stream {
    runs: Unloader<Arrival>,
    run: Vec<Arrival>,
    taken: usize,
}

impl Stream {
    #[inline]
    fn next_at_ns(&mut self) -> Option<u64> {
        if self.taken >= self.run.len() {
            self.runs.receive(&mut self.run).ok()?;
            self.taken = 0;
        }
        Some(self.run[self.taken].at_ns)
    }
}

/// The traffic of some shapes, one after another. Its threads end with the traffic, or when this is dropped.
pub(crate) struct Generators(Vec<Stream>);

impl Generators {
    pub fn start(shapes: &[Shape]) -> Self {
        let threads_for = |&Shape { rate, gateways, part, .. }: &Shape| {
            ((rate / f64::from(part.count()) / RATE_OF_A_THREAD).ceil() as u32).min(gateways / part.count())
        };
        let threads = shapes.iter().map(threads_for).fold(1, u32::max).min(16);
        let start = |index| {
            let own =
                Vec::from_iter(shapes.iter().map(|it| Shape { part: it.part.split(index, threads), ..*it }));
            let (loader, runs) = batch_queue(RUNS_AHEAD);
            thread::Builder::new()
                .name("load-traffic".into())
                .spawn(move || generate(own, &loader))
                .expect("a process that is about to start its senders can start a few more threads");
            Stream { runs, run: Vec::new(), taken: 0 }
        };
        Self((0..threads).map(start).collect())
    }
}

fn generate(shapes: Vec<Shape>, runs: &Loader<Arrival>) {
    let (mut start, mut run) = (UnixTime(0), Vec::new());
    for shape in shapes {
        let mut traffic =
            Traffic::new(shape).map(move |arrival| arrival.starting_at(start)).fuse().peekable();
        while traffic.peek().is_some() {
            run.extend(traffic.by_ref().take(RUN));
            if runs.send(&mut run).is_err() {
                return;
            }
        }
        start = UnixTime(start.0.saturating_add(shape.duration.as_nanos() as u64));
    }
}

impl Iterator for Generators {
    type Item = Arrival;

    #[inline]
    fn next(&mut self) -> Option<Arrival> {
        let waiting = self.0.iter_mut().filter_map(|stream| Some((stream.next_at_ns()?, stream)));
        let (_, first) = waiting.min_by_key(|&(at_ns, _)| at_ns)?;
        first.taken += 1;
        Some(first.run[first.taken - 1])
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Accounts, Generated, Plan};

    #[test]
    fn several_threads_make_the_asked_rate_in_order_from_every_gateway_and_repeat_it() {
        let plan =
            Plan::new(Accounts { count: 1_000, opening_balance: 1_000, limit: 0, profile_bytes: 0 }, 7);
        let shapes = [Generated::new(8e6, Duration::from_millis(250), 5).shape(&plan)];
        let arrivals = Vec::from_iter(Generators::start(&shapes));
        assert!((1_980_000..2_020_000).contains(&arrivals.len()), "{}", arrivals.len());
        assert!(arrivals.is_sorted_by_key(|it| it.at_ns));
        assert!((0..7).all(|gateway| arrivals.iter().any(|it| it.gateway == gateway)));
        assert!(Generators::start(&shapes).eq(arrivals));
    }
}
