//! The network layer: what becomes of the datagrams that a node sends, and whom it can reach.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::fault_injection::NetworkFaults;
use crate::{Moment, NodeId, NodeSet};

/// Datagrams beyond this many delayed bytes are lost, as at a switch whose buffer is full.
const MAX_DELAYED_BYTES: usize = 64 << 20;

/// How long a datagram is delayed so that others pass it.
const REORDER_DELAY: Duration = Duration::from_millis(3);

/// Where one link is in its cycle of bursts.
#[derive(Clone, Copy, Debug)]
enum Burst {
    /// Datagrams pass until this moment.
    Until(Moment),
    /// This many have been lost in a row.
    Lost(u32),
}

/// One node's network layer.
#[derive(Clone, Debug)]
pub struct NetworkLayer {
    faults: NetworkFaults,
    /// The processes that stand in for other sites, and the way to them.
    far: (NodeSet, Duration),
    is_faultless: bool,
    pause_ends: Moment,
    bursts: Vec<Burst>,
    /// By when they are due, and then in the order in which they were sent.
    delayed: BTreeMap<(Moment, u64), (NodeId, Vec<u8>)>,
    delayed_bytes: usize,
    ever_delayed: u64,
    seed: u64,
    /// Each link draws for itself, so that the traffic on one does not decide what another loses.
    random: BTreeMap<NodeId, Xoshiro256PlusPlus>,
}

impl NetworkLayer {
    /// A layer with no faults.
    pub fn new(seed: u64) -> Self {
        Self {
            faults: NetworkFaults::default(),
            far: (NodeSet::EMPTY, Duration::ZERO),
            is_faultless: true,
            pause_ends: Moment(0),
            bursts: Vec::new(),
            delayed: BTreeMap::new(),
            delayed_bytes: 0,
            ever_delayed: 0,
            seed,
            random: BTreeMap::new(),
        }
    }

    /// Puts the `far` processes a `round_trip` away, whatever the faults are.
    pub fn set_distance(&mut self, far: NodeSet, round_trip: Duration) {
        self.far = (far, round_trip / 2);
        self.is_faultless &= round_trip.is_zero();
    }

    /// Replaces the faults. Delayed datagrams are already on their way, and still arrive when they were due.
    pub fn set(&mut self, faults: NetworkFaults, now: Moment) {
        self.faults = faults;
        self.is_faultless = faults == NetworkFaults::default() && self.far.1.is_zero();
        self.pause_ends = now + Duration::from_millis(faults.pause_millis.into());
        self.bursts = vec![self.between_bursts(now); NodeId::LIMIT];
    }

    /// Whether to send the datagram now. If not, it is lost, or [`Self::poll_delayed`] returns it later.
    #[inline]
    pub fn send(&mut self, now: Moment, to: NodeId, datagram: &[u8]) -> bool {
        self.is_faultless || self.send_with_faults(now, to, datagram)
    }

    /// The next datagram whose time has come.
    pub fn poll_delayed(&mut self, now: Moment) -> Option<(NodeId, Vec<u8>)> {
        let (to, datagram) = self.delayed.first_entry().filter(|first| first.key().0 <= now)?.remove();
        self.delayed_bytes -= datagram.len();
        Some((to, datagram))
    }

    /// When [`Self::poll_delayed`] next has something.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.delayed.first_key_value().map(|(&(due, _), _)| due)
    }

    /// Whether the link to `to` is up.
    pub fn can_send(&self, now: Moment, to: NodeId) -> bool {
        !self.faults.cut_to.contains(to) && !self.is_paused(now)
    }

    /// Whether the link from `from` is up.
    #[inline]
    pub fn can_hear(&self, now: Moment, from: NodeId) -> bool {
        !self.faults.cut_from.contains(from) && !self.is_paused(now)
    }

    /// Whether the link to the arbiter is up.
    pub fn reaches_arbiter(&self, now: Moment) -> bool {
        !self.faults.cut_arbiter && !self.is_paused(now)
    }

    /// Whether all traffic is being delayed. A driver that can should keep what arrives meanwhile for later.
    #[inline]
    pub fn is_paused(&self, now: Moment) -> bool {
        now < self.pause_ends
    }

    fn send_with_faults(&mut self, now: Moment, to: NodeId, datagram: &[u8]) -> bool {
        if self.faults.cut_to.contains(to)
            || self.is_in_burst(now, to)
            || self.draw(to, self.faults.loss_percent)
        {
            return false;
        }
        let way = if self.far.0.contains(to) { self.far.1 } else { Duration::ZERO };
        if self.draw(to, self.faults.duplicate_percent) {
            let due = self.draw_departure(now, to) + way;
            self.enqueue(due, to, datagram);
        }
        let due = self.draw_departure(now, to) + way;
        if due > now {
            self.enqueue(due, to, datagram);
        }
        due <= now
    }

    /// Counts one datagram on the link. The one after a burst always passes, so two bursts never join up.
    fn is_in_burst(&mut self, now: Moment, to: NodeId) -> bool {
        let lost = match self.bursts[to.index()] {
            Burst::Until(start) if now < start => return false,
            Burst::Until(_) => 0,
            Burst::Lost(lost) => lost,
        };
        let goes_on = lost < self.faults.burst_length;
        self.bursts[to.index()] = if goes_on { Burst::Lost(lost + 1) } else { self.between_bursts(now) };
        goes_on
    }

    fn between_bursts(&self, now: Moment) -> Burst {
        Burst::Until(now + Duration::from_millis(self.faults.burst_every_millis.into()))
    }

    fn random(&mut self, to: NodeId) -> &mut Xoshiro256PlusPlus {
        let seed = self.seed ^ u64::from(to.0) << 32;
        self.random.entry(to).or_insert_with(|| Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    fn draw(&mut self, to: NodeId, percent: f64) -> bool {
        percent > 0.0 && self.random(to).random::<f64>() * 100.0 < percent
    }

    fn draw_departure(&mut self, now: Moment, to: NodeId) -> Moment {
        let most = u64::from(self.faults.jitter_micros);
        let jitter = self.random(to).random_range(0..=most);
        let due =
            now.max(self.pause_ends) + Duration::from_micros(u64::from(self.faults.delay_micros) + jitter);
        if self.draw(to, self.faults.reorder_percent) { due + REORDER_DELAY } else { due }
    }

    fn enqueue(&mut self, due: Moment, to: NodeId, datagram: &[u8]) {
        if self.delayed_bytes + datagram.len() <= MAX_DELAYED_BYTES {
            self.delayed_bytes += datagram.len();
            self.ever_delayed += 1;
            self.delayed.insert((due, self.ever_delayed), (to, datagram.to_vec()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(1);
    const OTHER: NodeId = NodeId(2);

    fn millis(count: u32) -> Moment {
        Moment(u64::from(count) * 1_000_000)
    }

    fn layer(change: impl FnOnce(&mut NetworkFaults)) -> NetworkLayer {
        let mut faults = NetworkFaults::default();
        change(&mut faults);
        let mut layer = NetworkLayer::new(7);
        layer.set(faults, millis(0));
        layer
    }

    /// Sends `count` datagrams, one each millisecond. Returns when each was sent and when it left.
    fn departures(mut layer: NetworkLayer, count: u32) -> Vec<(u32, u32)> {
        let mut left = Vec::new();
        for tick in 0..count + 100 {
            while let Some((_, datagram)) = layer.poll_delayed(millis(tick)) {
                left.push((u32::from_le_bytes(datagram.try_into().unwrap()), tick));
            }
            if tick < count && layer.send(millis(tick), PEER, &tick.to_le_bytes()) {
                left.push((tick, tick));
            }
        }
        assert_eq!(layer.next_deadline(), None);
        left
    }

    #[test]
    fn without_faults_everything_leaves_at_once() {
        assert_eq!(departures(layer(|_| ()), 3), [(0, 0), (1, 1), (2, 2)]);
    }

    #[test]
    fn distance_delays_only_what_goes_far_and_outlasts_the_faults() {
        for (far, left) in [(PEER, 5), (OTHER, 0)] {
            let mut layer = NetworkLayer::new(7);
            layer.set_distance(NodeSet::only(far), Duration::from_millis(10));
            layer.set(NetworkFaults::default(), millis(0));
            assert_eq!(departures(layer, 1), [(0, left)]);
        }
    }

    #[test]
    fn delay_and_jitter_stay_within_their_bounds() {
        let left = departures(layer(|f| (f.delay_micros, f.jitter_micros) = (2_000, 3_000)), 500);
        let waits = || left.iter().map(|(sent, left)| left - sent);
        assert_eq!(left.len(), 500);
        assert!(waits().all(|wait| (2..=5).contains(&wait)));
        assert_ne!(waits().min(), waits().max());
    }

    #[test]
    fn a_burst_loses_exactly_its_length_on_each_link() {
        for every in [0, 10] {
            let mut layer = layer(|f| (f.burst_length, f.burst_every_millis) = (4, every));
            let passed: Vec<_> =
                (0..200).map(|tick| [PEER, OTHER].map(|to| layer.send(millis(tick), to, &[0]))).collect();
            assert!(passed.iter().all(|[peer, other]| peer == other));
            let mut bursts: Vec<_> =
                passed.split(|both| both[0]).map(<[_]>::len).filter(|&n| n > 0).collect();
            bursts.pop();
            assert!(bursts.len() > 10 && bursts.iter().all(|&length| length == 4), "{bursts:?}");
        }
    }

    #[test]
    fn loss_duplication_and_reordering_take_their_shares() {
        assert!((8_800..9_200).contains(&departures(layer(|f| f.loss_percent = 10.0), 10_000).len()));
        assert!((10_800..11_200).contains(&departures(layer(|f| f.duplicate_percent = 10.0), 10_000).len()));
        let left = departures(layer(|f| f.reorder_percent = 10.0), 10_000);
        assert_eq!(left.len(), 10_000);
        assert!((800..1_200).contains(&left.windows(2).filter(|pair| pair[1].0 < pair[0].0).count()));
    }

    #[test]
    fn a_cut_is_one_way_and_spares_other_links() {
        let mut layer = layer(|f| (f.cut_to, f.cut_from) = (NodeSet::only(PEER), NodeSet::only(OTHER)));
        let now = millis(1);
        assert!(!layer.send(now, PEER, &[0]) && layer.send(now, OTHER, &[0]));
        assert!(!layer.can_send(now, PEER) && layer.can_hear(now, PEER));
        assert!(layer.can_send(now, OTHER) && !layer.can_hear(now, OTHER));
        assert!(layer.reaches_arbiter(now));
    }

    #[test]
    fn a_pause_holds_everything_and_then_lets_it_go_in_order() {
        let layer = layer(|f| f.pause_millis = 3);
        assert!(!layer.reaches_arbiter(millis(2)) && !layer.can_hear(millis(2), PEER));
        assert!(layer.reaches_arbiter(millis(3)) && layer.can_hear(millis(3), PEER));
        assert_eq!(departures(layer, 5), [(0, 3), (1, 3), (2, 3), (3, 3), (4, 4)]);
    }

    #[test]
    fn no_more_is_held_than_the_bound() {
        let mut layer = layer(|f| f.pause_millis = 1);
        let datagram = vec![0; MAX_DELAYED_BYTES / 4];
        for _ in 0..6 {
            assert!(!layer.send(millis(0), PEER, &datagram));
        }
        assert_eq!(std::iter::from_fn(|| layer.poll_delayed(millis(1))).count(), 4);
    }
}
