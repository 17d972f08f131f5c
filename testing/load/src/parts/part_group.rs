//! One part's dealings with the others: rounds in which all hear what each says, and one clock.
//!
//! Whatever can fail is brought to a round, so that all parts learn of a failure at the same point, and none
//! waits for another that has taken a different path.

use std::cell::{Cell, RefCell};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use net::{Link, NetError, Server, Service, Terms};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::Credentials;

use super::Sharing;
use super::coordinator::{Call, Coordinator, Reply, SILENCE, Saying};
use crate::clock::Clock;
use crate::part::Part;
use crate::progress::{Control, Stage};

/// The longest message is a part's findings, which grow by about 30 kB for each second of a run.
const TERMS: Terms =
    Terms { service: Service::Load, message_bytes: 1 << 30, timeout: Duration::from_secs(30) };
/// The most streams that one part has to another while it gathers buckets.
pub(super) const MOST_LINES: usize = 8;
const PULSE: Duration = Duration::from_secs(5);
const REDIAL: Duration = Duration::from_millis(200);

/// Calls to one part.
pub(super) struct Line {
    link: Link<SocketAddr>,
    part: usize,
    address: SocketAddr,
    /// A part that stayed silent once is not waited for again.
    timeout: Duration,
}

impl Line {
    /// Keeps trying, as the other part may not have started yet, or be cut off for a while.
    pub fn call(&mut self, call: &Call, control: &Control) -> anyhow::Result<Reply> {
        let (began, part, address) = (Instant::now(), self.part, self.address);
        loop {
            control.check_not_stopped_before_load()?;
            match self.link.call(call) {
                Ok(Reply::Refusal(why)) => bail!("part {part} refused: {why}"),
                Ok(reply) => return Ok(reply),
                Err(NetError::Io(_) | NetError::Closed | NetError::TimedOut)
                    if began.elapsed() < self.timeout =>
                {
                    thread::sleep(REDIAL);
                }
                Err(error) => {
                    self.timeout = Duration::ZERO;
                    bail!(
                        "cannot talk to part {part} at {address}: {error}; every part must run, with the same issuer's \
                     certificate"
                    )
                }
            }
        }
    }
}

/// How the parts reach each other. It can be shared among threads.
pub(super) struct Directory {
    /// By part. Until the first round it has only part 0.
    addresses: Vec<SocketAddr>,
    credentials: Credentials,
}

impl Directory {
    pub fn line_to(&self, part: usize) -> Line {
        let (address, credentials) = (self.addresses[part], self.credentials.clone());
        Line {
            link: Link::new(address, credentials.identity().clone(), TERMS, credentials),
            part,
            address,
            timeout: SILENCE,
        }
    }

    pub fn lines(&self) -> Vec<Line> {
        (0..self.addresses.len()).map(|part| self.line_to(part)).collect()
    }
}

pub(super) struct PartGroup {
    pub part: Part,
    pub coordinator: Arc<Coordinator>,
    pub directory: Directory,
    control: Arc<Control>,
    to_first: RefCell<Line>,
    round: Cell<u32>,
    /// Dropping it ends the pulse.
    _pulse: Sender<()>,
}

impl PartGroup {
    /// Waits for all parts, and makes sure that they were given the same `orders`. Part 0 gives the others its
    /// `clock`, if they ask.
    pub fn gather(
        sharing: &Sharing,
        orders: &str,
        credentials: Credentials,
        clock: Clock,
        control: Arc<Control>,
    ) -> anyhow::Result<Self> {
        control.begin(Stage::Gathering, None);
        let (part, first) = (sharing.part, sharing.meet.resolve()?);
        let coordinator = Arc::new(Coordinator::new(part.count(), clock));
        let address = open_coordinator(sharing, first, coordinator.clone(), credentials.clone())?;
        let directory = Directory { addresses: vec![first], credentials };
        let _pulse = start_pulse(directory.line_to(0), part)?;
        let to_first = RefCell::new(directory.line_to(0));
        let mut part_group =
            Self { part, coordinator, directory, control, to_first, round: Cell::new(0), _pulse };

        // The process's number tells two that claim one part apart, even on one port of one machine.
        let all = part_group.meet(Ok((address, orders.to_owned(), std::process::id())))?;
        if let Some(odd) = all.iter().position(|(_, orders, _)| *orders != all[0].1) {
            bail!("the parts must agree, but part 0 has {} and part {odd} has {}", all[0].1, all[odd].1);
        }
        part_group.directory.addresses.extend(all[1..].iter().map(|&(address, ..)| address));
        Ok(part_group)
    }

    /// Waits until every part has come this far, and returns what each brought, or the first failure.
    pub fn meet<T: Serialize + DeserializeOwned>(&self, own: anyhow::Result<T>) -> anyhow::Result<Vec<T>> {
        let saying = own.and_then(|value| Ok(postcard::to_stdvec(&value)?.into()));
        let decode = |(part, saying): (usize, Saying)| {
            let bytes = saying.map_err(|why| anyhow!("part {part} failed: {why}"))?;
            postcard::from_bytes(&bytes).with_context(|| format!("part {part} runs another version"))
        };
        self.say(saying.map_err(|error| format!("{error:#}")))?.into_iter().enumerate().map(decode).collect()
    }

    /// The same, but a part that is gone is no failure. Returns those that came.
    pub fn meet_those_present(&self) -> Vec<usize> {
        let sayings = self.say(Ok(Default::default())).unwrap_or_default();
        (0..sayings.len()).filter(|&part| sayings[part].is_ok()).collect()
    }

    fn say(&self, saying: Saying) -> anyhow::Result<Vec<Saying>> {
        let call =
            Call::Say { part: self.part.index(), round: self.round.replace(self.round.get() + 1), saying };
        loop {
            if let Reply::Sayings(sayings) = self.to_first.borrow_mut().call(&call, &self.control)? {
                return Ok(sayings);
            }
        }
    }

    /// How `clock` stands to part 0's. Part 0 read its clock at some moment of a round trip, so the middle of the
    /// quickest trip is the best guess, and is wrong by half of that trip at most.
    pub fn compare(&self, clock: Clock) -> anyhow::Result<Comparison> {
        const TRIPS: usize = 32;
        if self.part.index() == 0 {
            return Ok(Comparison { behind_ns: 0, doubt: Duration::ZERO });
        }
        let mut line = self.to_first.borrow_mut();
        let trip = |_| {
            let (before, reply, after) = (clock.now(), line.call(&Call::Time, &self.control)?, clock.now());
            let Reply::Time(theirs) = reply else { bail!("part 0 did not tell the time") };
            let doubt = (after - before) / 2;
            Ok(Comparison { behind_ns: theirs.wrapping_sub((before + doubt).0) as i64, doubt })
        };
        let trips = (0..TRIPS).map(trip).collect::<anyhow::Result<Vec<_>>>()?;
        Ok(trips.into_iter().min_by_key(|trip| trip.doubt).expect("there were trips"))
    }
}

impl Drop for PartGroup {
    fn drop(&mut self) {
        // Part 0 may be gone, so this is tried only once.
        let _ = self.to_first.get_mut().link.call::<Reply>(&Call::Leave { part: self.part.index() });
        if self.part.index() == 0 {
            self.coordinator.wait_until_alone();
        }
    }
}

/// One clock against another.
#[derive(Clone, Copy, Debug)]
pub(super) struct Comparison {
    pub behind_ns: i64,
    pub doubt: Duration,
}

impl Comparison {
    /// How far apart they are at most.
    pub fn error(self) -> Duration {
        Duration::from_nanos(self.behind_ns.unsigned_abs()) + self.doubt
    }
}

/// Answers calls until the process ends. Returns where. A part other than the first takes any free port, on the
/// address from which it reaches the first.
fn open_coordinator(
    sharing: &Sharing,
    first: SocketAddr,
    coordinator: Arc<Coordinator>,
    credentials: Credentials,
) -> anyhow::Result<SocketAddr> {
    let place = if sharing.part.index() == 0 {
        sharing.meet.listen_on()?
    } else {
        let probe = UdpSocket::bind(if first.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
        probe.connect(first)?;
        SocketAddr::new(probe.local_addr()?.ip(), 0)
    };
    let listener = TcpListener::bind(place)
        .with_context(|| format!("cannot listen on {place}; --meet names a free port on part 0's machine"))?;
    let address = listener.local_addr()?;
    let server = Server::new(listener, TERMS, credentials, sharing.part.count() as usize * 2 * MOST_LINES)?;
    thread::Builder::new()
        .name("coordinator".into())
        .spawn(move || server.run(move |_, call| Some(coordinator.answer(call))))?;
    Ok(address)
}

fn start_pulse(mut line: Line, part: Part) -> anyhow::Result<Sender<()>> {
    let (keep, kept) = bounded(0);
    thread::Builder::new().name("load-pulse".into()).spawn(move || {
        while kept.recv_timeout(PULSE) == Err(RecvTimeoutError::Timeout) {
            // One that is lost is made up for by the next.
            let _ = line.link.call::<Reply>(&Call::Pulse { part: part.index() });
        }
    })?;
    Ok(keep)
}

#[cfg(test)]
mod tests {
    use tls::fixture::Fixture;

    use super::*;

    #[test]
    fn a_part_learns_how_far_its_clock_is_behind_to_within_its_doubt() {
        const BEHIND_NS: i64 = 70_000_000;
        let (fixture, clock) = (Fixture::default(), Clock::new());
        let meet = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let compare = |index, clock| {
            let sharing =
                Sharing { part: Part::new(index, 2).unwrap(), meet: meet.parse().unwrap(), report: None };
            let part_group =
                PartGroup::gather(&sharing, "", fixture.credentials("issuer"), clock, Arc::default())
                    .unwrap();
            let comparison = part_group.compare(clock).unwrap();
            part_group.meet(Ok(())).unwrap();
            comparison
        };
        let found = thread::scope(|scope| {
            scope.spawn(|| compare(0, clock));
            compare(1, clock.advanced_by(-BEHIND_NS))
        });
        assert!(u128::from(found.behind_ns.abs_diff(BEHIND_NS)) <= found.doubt.as_nanos() + 1, "{found:?}");
    }
}
