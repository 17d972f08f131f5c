//! One thread's gateways: the real client, on the tool's clock.

use std::io;
use std::time::Duration;

use anyhow::ensure;
use client::{Completion, Driver, Endpoints, GatewayIndex, Options};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use types::{Grid, Moment, Request, UnixTime};

use crate::clock::Clock;
use crate::progress::Control;

/// Raises the limit on open files as far as it may go, and checks that it is enough for `gateways`.
pub(crate) fn make_space_for(gateways: u32, grid: Grid) -> anyhow::Result<()> {
    const OTHER_FILES: u64 = 128;
    net::host::raise_descriptor_limit();
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // Each connection has a socket for its stream and one for its datagrams.
    let needed = 2 * u64::from(gateways) * client::kept_connections(grid) as u64 + OTHER_FILES;
    ensure!(
        needed <= limit,
        "{gateways} gateways need {needed} open files, but the limit is {limit}; raise it (`ulimit -Hn`) or use \
         fewer gateways"
    );
    // The kernel takes tens of milliseconds to enlarge the table of descriptors, and a failover needs more of them.
    // One high descriptor has it done now. If that fails, it is only done later.
    let _ = fcntl_dupfd_cloexec(io::stderr(), (2 * needed).min(limit - 1) as i32);
    Ok(())
}

/// `T` comes back with each request's end.
pub(crate) struct Gateways<T> {
    driver: Driver<T>,
    count: usize,
    clock: Clock,
    /// When the driver's own clock read zero.
    driver_origin: UnixTime,
    deadline: Duration,
    in_flight: usize,
    /// Requests that a full gateway refused by itself.
    turned_away: Vec<Completion<T>>,
}

impl<T> Gateways<T> {
    /// They start to connect in the first iteration, and are afterwards named by their place among `numbers`.
    pub fn new(
        endpoints: &Endpoints,
        numbers: impl Iterator<Item = u32>,
        deadline: Duration,
        clock: Clock,
    ) -> anyhow::Result<Self> {
        let driver = Driver::new(endpoints.clone())?;
        let instant = std::time::Instant::now();
        let driver_origin = UnixTime(clock.time_of(instant).0 - driver.moment_of(instant).0);
        let mut gateways =
            Self { driver, count: 0, clock, driver_origin, deadline, in_flight: 0, turned_away: Vec::new() };
        gateways.add(numbers);
        Ok(gateways)
    }

    /// Adds gateways a few at a time, and waits until all are served and their handshakes are over.
    ///
    /// All at once, thousands of handshakes on one thread would outlast the gateways' timeouts, and be begun again.
    /// Those with the standbys would then spill into the first second of the load, and be measured as its latency.
    pub fn connect(
        &mut self,
        numbers: impl Iterator<Item = u32>,
        limit: Duration,
        control: &Control,
    ) -> Result<(), client::Error> {
        const AT_A_TIME: usize = 100;
        const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);
        for few in numbers.collect::<Vec<_>>().chunks(AT_A_TIME) {
            self.add(few.iter().copied());
            self.wait_until_serving(limit, control)?;
        }
        let until = self.driver.now() + STANDBY_TIMEOUT;
        while self.driver.now() < until
            && (0..self.count).any(|index| self.driver.gateway(GatewayIndex(index)).is_connecting())
        {
            self.driver.poll(until, |_, _| panic!("requests are submitted only after the wait"))?;
        }
        Ok(())
    }

    fn add(&mut self, numbers: impl Iterator<Item = u32>) {
        self.count +=
            numbers.map(|number| self.driver.add_gateway(Options { number, ..Options::default() })).count();
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Waits for a cluster that may still be starting. The error says what is wrong with each node.
    pub fn wait_until_serving(&mut self, limit: Duration, control: &Control) -> Result<(), client::Error> {
        const SLICE: Duration = Duration::from_millis(100);
        let give_up_at = self.clock.now() + limit;
        loop {
            let slice_end = self.clock.now() + SLICE;
            let result = self.driver.wait_until_serving(SLICE);
            // The driver returns early only if waiting longer cannot help.
            if result.is_ok() || control.is_stopped() || !(slice_end..give_up_at).contains(&self.clock.now())
            {
                return result;
            }
        }
    }

    /// As [`Driver::prefetch`].
    #[inline]
    pub fn prefetch(&self, gateways: &[usize]) {
        self.driver.prefetch(gateways.iter().copied().map(GatewayIndex));
    }

    /// The request leaves in the next iteration, at the earliest. Its deadline counts from `start`.
    #[inline]
    pub fn submit(&mut self, start: UnixTime, gateway: usize, request: Request<'_>, token: T) {
        self.in_flight += 1;
        let deadline = self.moment(start) + self.deadline;
        if let Err(refusal) = self.driver.submit(GatewayIndex(gateway), request, deadline, token) {
            self.turned_away.push(refusal);
        }
    }

    /// Sends and receives, waiting until `wake_at` at most. `ended` gets a time after the answer's arrival.
    pub fn run_iteration(
        &mut self,
        wake_at: UnixTime,
        mut ended: impl FnMut(UnixTime, Completion<T>),
    ) -> io::Result<()> {
        let until = self.moment(wake_at);
        let mut end = |now, completion| {
            self.in_flight -= 1;
            ended(now, completion);
        };
        self.turned_away.drain(..).for_each(|refusal| end(self.clock.now(), refusal));
        let mut last = None;
        self.driver.poll_timed(until, |_, at, completion| {
            last.take_if(|(instant, _)| *instant != at);
            end(last.get_or_insert_with(|| (at, self.clock.time_of(at))).1, completion)
        })
    }

    #[inline]
    fn moment(&self, time: UnixTime) -> Moment {
        Moment(time.0.saturating_sub(self.driver_origin.0))
    }
}
