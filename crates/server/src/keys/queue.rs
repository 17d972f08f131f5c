//! Which exchanges of keys run when, so that their threads and their work are bounded in a cluster of any size.
//!
//! A replica of the process's own shard is called at once. Other first tries go a few at a time, and then the calls that tell routers
//! of a restart. Tries that will probably fail, because the peer is silent or the last one failed, go slowly. So a dead zone
//! cannot hold up the live peers.
//!
//! Where many processes share a core, a replica set that restarts would fill the machine with handshakes. There each process
//! spends only its share of the time on them. A handshake takes longer on a busy machine, so they then give way further.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tls::Serial;
use types::{Grid, NodeId};

use super::{Failure, Need};

const KEY_LIFETIME: Duration = Duration::from_secs(60 * 60);
const RENEWALS_EVERY: Duration = Duration::from_millis(250);

/// So many exchanges may be at work at once.
const MOST_WORKING: usize = 8;
/// One that has lasted this long is only waiting for its peer, and no longer counts as being at work.
const WORK_TAKES: Duration = Duration::from_millis(50);
/// So many may be at work or waiting. Retries get half of that.
const MOST_RUNNING: usize = 64;
const BETWEEN_RETRIES: Duration = Duration::from_millis(10);
/// That time is taken once more for each so many peers that wait for a retry. One that comes back calls by itself.
const RETRIES_AT_FULL_PACE: usize = 32;
/// A replica that is slow is silent to all entry points at once, and their handshakes would keep it slow. So each lets one silence pass
/// for every so many of them.
const ENTRY_POINTS_FOR_A_SILENCE: usize = 16;
/// On a crowded machine, so many may be at work or waiting.
const MOST_RUNNING_IN_A_CROWD: usize = 4;
/// There a process may be this far ahead of its share, which is enough for the few peers that it needs most.
const BURST: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Peer {
    queued_for: Option<Need>,
    /// How many silences have been let pass since the last exchange.
    silences: usize,
    /// When the keys were made, and under which certificate of this process.
    keys: Option<(Instant, Serial)>,
    last_failure: Option<Failure>,
}

pub(super) struct ExchangeQueue {
    me: NodeId,
    /// Only its number of shards matters, which never changes.
    grid: Grid,
    silences_to_pass: usize,
    peers: BTreeMap<NodeId, Peer>,
    own_shard: VecDeque<NodeId>,
    first_tries: VecDeque<NodeId>,
    restarts: VecDeque<NodeId>,
    retries: VecDeque<NodeId>,
    /// How many processes share each core, if that is many.
    crowd: Option<u32>,
    /// When the exchanges so far will be within its share of the time.
    paid_at: Instant,
    /// Each with its start.
    running: BTreeMap<NodeId, Instant>,
    next_retry: Instant,
    next_renewals: Instant,
    /// When `start_next` last had nothing to give.
    looked_at: Instant,
}

impl ExchangeQueue {
    pub(super) fn new(me: NodeId, grid: Grid, crowd: Option<u32>, now: Instant) -> Self {
        let rivals = if grid.is_entry_point(me) && !me.is_spare() { grid.entry_points().len() } else { 0 };
        Self {
            silences_to_pass: rivals / ENTRY_POINTS_FOR_A_SILENCE,
            me,
            grid,
            peers: BTreeMap::new(),
            own_shard: VecDeque::new(),
            first_tries: VecDeque::new(),
            restarts: VecDeque::new(),
            retries: VecDeque::new(),
            crowd,
            paid_at: now,
            running: BTreeMap::new(),
            next_retry: now,
            next_renewals: now,
            looked_at: now,
        }
    }

    pub(super) fn add(&mut self, id: NodeId, need: Need) {
        let peer = self.peers.entry(id).or_default();
        if self.running.contains_key(&id) || peer.queued_for.is_some_and(|it| it != Need::Restart) {
            return;
        }
        let shard_of = |process: NodeId| self.grid.home_member(process).map(|home| home.shard);
        let is_of_own_shard = shard_of(id).is_some() && shard_of(id) == shard_of(self.me);
        if need == Need::Silence && !is_of_own_shard && peer.silences < self.silences_to_pass {
            peer.silences += 1;
            return;
        }
        peer.silences = 0;
        if peer.queued_for.replace(need).is_some() {
            self.restarts.retain(|&queued| queued != id);
        }
        if is_of_own_shard {
            self.own_shard.push_back(id);
        } else if need == Need::Restart {
            // Processes that start together must not all call the same router first.
            self.restarts.insert(rand::random_range(0..=self.restarts.len()), id);
        } else if need == Need::NoGoodKey && peer.last_failure.is_none() {
            self.first_tries.push_back(id);
        } else {
            self.retries.push_back(id);
        }
    }

    /// Queues the peers whose keys are old, or were made under another certificate than the present one.
    pub(super) fn add_renewals(&mut self, now: Instant, serial: &Serial) {
        if now < self.next_renewals {
            return;
        }
        self.next_renewals = now + RENEWALS_EVERY;
        let is_due = |(made, under): &(Instant, Serial)| now - *made >= KEY_LIFETIME || under != serial;
        let due = self.peers.iter().filter(|(_, peer)| peer.keys.as_ref().is_some_and(is_due));
        for peer in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.add(peer, Need::NoGoodKey);
        }
    }

    /// The peer has made the call that this process was waiting to make. A new certificate is still shown in a call of its
    /// own, as the peer's handshake may have begun under the old one.
    pub(super) fn handle_accepted(&mut self, now: Instant, id: NodeId, serial: &Serial) {
        let peer = self.peers.entry(id).or_default();
        peer.keys.get_or_insert_with(|| (now, serial.clone())).0 = now;
        peer.last_failure = None;
        if peer.queued_for.take().is_some() {
            for queue in [&mut self.own_shard, &mut self.first_tries, &mut self.restarts, &mut self.retries] {
                queue.retain(|&queued| queued != id);
            }
        }
    }

    pub(super) fn handle_end(&mut self, now: Instant, id: NodeId, outcome: Result<Serial, Failure>) {
        if let Some((start, crowd)) = self.running.remove(&id).zip(self.crowd) {
            self.paid_at = self.paid_at.max(now) + (now - start).min(WORK_TAKES) * crowd;
        }
        let peer = self.peers.entry(id).or_default();
        if let Err(Failure::Other(complaint)) = &outcome
            && !matches!(&peer.last_failure, Some(Failure::Other(last)) if last == complaint)
        {
            tracing::warn!("{complaint}");
        }
        match outcome {
            Ok(serial) => {
                // The others that have failed may be back too.
                if peer.last_failure.take().is_some() {
                    self.next_retry = now;
                }
                peer.keys = Some((now, serial));
            }
            Err(failure) => peer.last_failure = Some(failure),
        }
    }

    /// The next peer to call now, if any. Its end must be reported.
    pub(super) fn start_next(&mut self, now: Instant) -> Option<NodeId> {
        self.looked_at = now;
        let id = self.own_shard.pop_front().or_else(|| self.next_of_another_shard(now))?;
        self.peers.entry(id).or_default().queued_for = None;
        self.running.insert(id, now);
        Some(id)
    }

    fn next_of_another_shard(&mut self, now: Instant) -> Option<NodeId> {
        let working = self.running.values().filter(|&&start| now - start < WORK_TAKES).count();
        let (most_working, most_running) =
            if self.crowd.is_some() { (1, MOST_RUNNING_IN_A_CROWD) } else { (MOST_WORKING, MOST_RUNNING) };
        if working >= most_working || self.running.len() >= most_running || self.paid_at > now + BURST {
            return None;
        }
        self.first_tries.pop_front().or_else(|| {
            let may_retry = now >= self.next_retry && self.running.len() < most_running / 2;
            let Some(id) = self.retries.pop_front_if(|_| may_retry) else { return self.restarts.pop_front() };
            let slower_by = (1 + self.retries.len() / RETRIES_AT_FULL_PACE) as u32;
            self.next_retry = now + BETWEEN_RETRIES * slower_by.max(self.crowd.unwrap_or(1));
            Some(id)
        })
    }

    /// When to look again, if nothing happens sooner.
    pub(super) fn deadline(&self) -> Instant {
        let is_empty = self.first_tries.is_empty() && self.restarts.is_empty();
        let due = match (is_empty, self.retries.is_empty()) {
            (true, true) => return self.next_renewals,
            (true, false) => self.next_retry,
            (false, _) => self.looked_at,
        };
        let unpaid = self.paid_at - (self.looked_at + BURST);
        due.max(self.looked_at + unpaid.max(BETWEEN_RETRIES))
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    const GRID: Grid = Grid { routers: 400, ..Grid::new(2, 128) };
    const ME: NodeId = NodeId(0);
    const PEER: NodeId = NodeId(128);

    /// A queue whose calls to 120 nodes never end, one second after it was asked for them.
    fn blocked(need: Need) -> (ExchangeQueue, Instant) {
        let mut now = Instant::now();
        let mut queue = ExchangeQueue::new(ME, GRID, None, now);
        (1..=120).for_each(|node| queue.add(NodeId(node), need));
        for _ in 0..100 {
            assert!(iter::from_fn(|| queue.start_next(now)).count() <= MOST_WORKING);
            now = queue.deadline();
        }
        (queue, now)
    }

    #[test]
    fn a_zone_that_has_gone_silent_holds_up_no_first_try() {
        let (mut queue, now) = blocked(Need::Silence);
        assert_eq!(queue.running.len(), MOST_RUNNING / 2);
        queue.add(NodeId(200), Need::NoGoodKey);
        assert_eq!(queue.start_next(now), Some(NodeId(200)));
    }

    /// How many exchanges of 2 ms it makes in ten seconds, if 400 peers always have this `need`.
    fn exchanges(crowd: Option<u32>, need: Need) -> usize {
        let start = Instant::now();
        let (mut queue, mut now, mut count) = (ExchangeQueue::new(ME, GRID, crowd, start), start, 0);
        while now < start + Duration::from_secs(10) {
            (0..400).for_each(|router| queue.add(NodeId::router(router), need));
            let peer = queue.start_next(now);
            now = peer.map_or(queue.deadline(), |_| now + Duration::from_millis(2));
            peer.into_iter().for_each(|peer| queue.handle_end(now, peer, Err(Failure::PeerIsDown)));
            count += usize::from(peer.is_some());
        }
        count
    }

    #[test]
    fn on_a_crowded_machine_a_process_takes_only_its_share_of_a_core() {
        assert_eq!(exchanges(None, Need::Restart), 5_000);
        assert!((100..=125).contains(&exchanges(Some(50), Need::Restart)));
    }

    #[test]
    fn among_many_routers_each_waits_long_before_it_blames_its_keys() {
        let silences = |routers| {
            let now = Instant::now();
            let mut queue = ExchangeQueue::new(NodeId::router(0), Grid { routers, ..GRID }, None, now);
            (1..).find(|_| {
                queue.add(PEER, Need::Silence);
                queue.start_next(now).is_some()
            })
        };
        assert_eq!([4, 380].map(silences), [Some(1), Some(24)]);
    }

    #[test]
    fn a_dead_zone_costs_few_handshakes() {
        assert!((50..100).contains(&exchanges(None, Need::Silence)));
    }

    #[test]
    fn the_threads_are_bounded_but_the_own_shard_never_waits() {
        let (mut queue, now) = blocked(Need::NoGoodKey);
        assert_eq!(queue.running.len(), MOST_RUNNING);
        queue.add(PEER, Need::Silence);
        assert_eq!([(); 2].map(|()| queue.start_next(now)), [Some(PEER), None]);
    }
}
