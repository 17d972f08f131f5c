//! Sharing the in-flight limit among connections.
//!
//! The limit is measured in [cost](types::Request::cost), as the sequencer's queue and its frames are.
//!
//! Each shard has a limit of its own, and all that follows is by shard. Under a common one, the requests that wait for a
//! slow shard would use up each connection's share, and get its requests for the healthy ones refused.
//!
//! A connection may have at most three times as much in flight as is still free. A lone gateway can thus use three
//! quarters of the limit, and some is always left for the next. Threads need to share only one counter for that.
//! (Switches share packet buffers this way: Choudhury and Hahne's dynamic thresholds.)
//!
//! That rule is not fair among hundreds of connections: it bites only when less is free than one slot's answers
//! give back, and then whoever comes next gets it. So under overload there is also a *quota*: the most that any
//! connection may have in flight. All who want more get the same, and all who want less are never refused, which is a
//! max-min fair share. The `quota_controller` sets it.
//!
//! One holder of a certificate may have thousands of connections, and must not get a share for each at the others' cost.
//! So among several holders, each may have at most seven times what is free. And no quota keeps a holder with few
//! connections from half of an equal part of what is in flight.
//!
//! A counter that several threads change costs more than a request does. So a thread judges the requests of one parcel by a copy,
//! its [`Allowance`], and then settles for all of them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const TIMES_FREE: usize = 3;
const TIMES_FREE_FOR_A_HOLDER: usize = 7;

/// Where a connection's holder stands, at a router that has others too.
#[derive(Clone, Copy, Debug)]
pub struct Rivalry {
    /// What it has in flight over all its connections.
    pub in_flight: usize,
    /// How many holders there are.
    pub holders: usize,
    /// Whether it has under half of an equal part of the connections.
    pub has_few_connections: bool,
}

/// Adds up the cost of the requests that wait for one shard's answers. It shares no cache line with the next.
#[derive(Debug)]
#[repr(align(64))]
pub struct InFlightLimit {
    size: usize,
    taken: AtomicUsize,
    /// All that answers have ever given back.
    answered: AtomicUsize,
    /// How many requests those were.
    answers: AtomicUsize,
    quota: AtomicUsize,
    /// What counts as its size while the shard is too slow for all of it.
    ceiling: AtomicUsize,
    /// The most that a connection has had in flight since the quota controller last asked.
    peak_in_flight: AtomicUsize,
    /// The cost refused since it last asked.
    refused: AtomicUsize,
    /// Whether any request has ended undecided since then.
    has_undecided: AtomicBool,
}

impl InFlightLimit {
    pub fn new(size: usize) -> Self {
        let (taken, answered, answers, peak_in_flight, refused, has_undecided) = Default::default();
        let [quota, ceiling] = [usize::MAX, size].map(AtomicUsize::new);
        Self { size, taken, answered, answers, quota, ceiling, peak_in_flight, refused, has_undecided }
    }

    /// How things stand now.
    pub fn allowance(&self) -> Allowance {
        let (taken, quota) = (self.taken(), self.quota.load(Relaxed));
        Allowance { size: self.ceiling.load(Relaxed), taken, quota, ..Allowance::default() }
    }

    /// Takes what has been spent of an allowance.
    pub fn settle(&self, allowance: &Allowance) {
        if allowance.spent > 0 {
            self.taken.fetch_add(allowance.spent, Relaxed);
        }
        if allowance.peak_in_flight > self.peak_in_flight.load(Relaxed) {
            self.peak_in_flight.fetch_max(allowance.peak_in_flight, Relaxed);
        }
        if allowance.refused > 0 {
            self.refused.fetch_add(allowance.refused, Relaxed);
        }
    }

    /// As [`take_among`](Self::take_among), where all connections have one holder.
    #[cfg(test)]
    pub fn take(&self, in_flight: usize, wanted: usize, each: usize) -> usize {
        self.take_among(None, in_flight, wanted, each)
    }

    /// Takes as much of `wanted`, in requests that cost so much `each`, as is fair to a connection that has `in_flight` already.
    #[cfg(test)]
    fn take_among(&self, rivalry: Option<Rivalry>, in_flight: usize, wanted: usize, each: usize) -> usize {
        let mut allowance = self.allowance();
        for spent in (0..wanted).step_by(each) {
            let rivalry = || rivalry.map(|it| Rivalry { in_flight: it.in_flight + spent, ..it });
            if !allowance.try_take(in_flight + spent, each, rivalry) {
                break;
            }
        }
        self.settle(&Allowance { refused: wanted - allowance.spent, ..allowance });
        allowance.spent
    }

    /// Frees the cost of requests that have been answered.
    pub fn give_back(&self, cost: usize) {
        self.answered.fetch_add(cost, Relaxed);
        self.taken.fetch_sub(cost, Relaxed);
    }

    /// Notes how many requests those were.
    pub fn count_answers(&self, count: usize) {
        self.answers.fetch_add(count, Relaxed);
    }

    /// Notes that they came from no ledger, and so say nothing of the shard's speed.
    pub fn note_undecided(&self) {
        self.has_undecided.store(true, Relaxed);
    }

    pub fn take_has_undecided(&self) -> bool {
        self.has_undecided.swap(false, Relaxed)
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn answers(&self) -> usize {
        self.answers.load(Relaxed)
    }

    pub fn answered(&self) -> usize {
        self.answered.load(Relaxed)
    }

    pub fn taken(&self) -> usize {
        self.taken.load(Relaxed)
    }

    pub fn set_quota(&self, quota: Option<usize>) {
        self.quota.store(quota.unwrap_or(usize::MAX), Relaxed);
    }

    pub fn set_ceiling(&self, ceiling: Option<usize>) {
        self.ceiling.store(ceiling.map_or(self.size, |it| it.min(self.size)), Relaxed);
    }

    pub fn take_peak_in_flight(&self) -> usize {
        self.peak_in_flight.swap(0, Relaxed)
    }

    pub fn take_refused(&self) -> usize {
        self.refused.swap(0, Relaxed)
    }
}

/// One thread's copy of an [`InFlightLimit`], and what it has done since it made that.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    size: usize,
    taken: usize,
    quota: usize,
    spent: usize,
    refused: usize,
    peak_in_flight: usize,
}

impl Allowance {
    #[inline]
    pub fn spent(&self) -> usize {
        self.spent
    }

    pub fn refused(&self) -> usize {
        self.refused
    }

    /// Takes the `cost` of a request, if that is fair to a connection that has `in_flight` already.
    ///
    /// A connection that is below its quota may pass it by one request. Otherwise a small quota would shut out costly
    /// requests altogether.
    #[inline(always)]
    pub fn try_take(
        &mut self,
        in_flight: usize,
        cost: usize,
        rivalry: impl FnOnce() -> Option<Rivalry>,
    ) -> bool {
        // While half of the limit is free, nobody has more than is free.
        if in_flight < self.quota && self.taken + self.spent + cost <= self.size / 2 {
            self.spent += cost;
            self.peak_in_flight = self.peak_in_flight.max(in_flight + cost);
            return true;
        }
        self.try_take_when_scarce(in_flight, cost, rivalry())
    }

    fn try_take_when_scarce(&mut self, in_flight: usize, cost: usize, rivalry: Option<Rivalry>) -> bool {
        let taken = self.taken + self.spent;
        // The last place can be used too.
        let is_within = |times: usize, in_flight: usize| {
            self.size.checked_sub(taken + cost).is_some_and(|free| in_flight + cost <= times * (free + 1))
        };
        let modest = rivalry.filter(|it| it.has_few_connections);
        let is_fair = (in_flight < self.quota
            || modest.is_some_and(|it| it.in_flight < taken / (2 * it.holders)))
            && is_within(TIMES_FREE, in_flight)
            && rivalry.is_none_or(|it| is_within(TIMES_FREE_FOR_A_HOLDER, it.in_flight));
        let granted = if is_fair { cost } else { 0 };
        // The next quota is made from the peak, so it must not show what no quota limits.
        let peak = (in_flight + granted).min(modest.map_or(usize::MAX, |_| self.quota));
        self.peak_in_flight = self.peak_in_flight.max(peak);
        self.spent += granted;
        self.refused += cost - granted;
        is_fair
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_with_thousands_of_connections_leaves_space_for_another_whatever_the_quota() {
        let in_flight_limit = InFlightLimit::new(8_000);
        in_flight_limit.set_quota(Some(1));
        let rivalry =
            |in_flight, has_few_connections| Some(Rivalry { in_flight, holders: 2, has_few_connections });
        let flood =
            (0..12_000).fold(0, |sum, _| sum + in_flight_limit.take_among(rivalry(sum, false), 0, 50, 1));
        assert_eq!(flood, 7_000);
        assert_eq!(in_flight_limit.take_among(rivalry(0, true), 0, 500, 1), 500);
        assert_eq!(in_flight_limit.take_peak_in_flight(), 1);
    }

    #[test]
    fn a_lone_gateway_may_use_most_of_the_limit_but_leaves_some_for_the_next() {
        let in_flight_limit = InFlightLimit::new(1_000);
        assert_eq!(in_flight_limit.take(0, 5_000, 1), 750);
        assert_eq!(in_flight_limit.take(750, 1, 1), 0);
        assert_eq!(in_flight_limit.take(0, 100, 1), 100);
    }

    #[test]
    fn the_limit_is_used_to_the_last_place_and_never_beyond() {
        let in_flight_limit = InFlightLimit::new(100);
        assert_eq!((0..500).map(|_| in_flight_limit.take(0, 7, 1)).sum::<usize>(), 100);
        in_flight_limit.give_back(1);
        assert_eq!(in_flight_limit.take(0, 7, 1), 1);
    }

    #[test]
    fn a_quota_smaller_than_a_request_still_lets_one_in_at_a_time() {
        let in_flight_limit = InFlightLimit::new(10_000);
        in_flight_limit.set_quota(Some(50));
        assert_eq!(in_flight_limit.take(0, 1_190, 119), 119);
        assert_eq!(in_flight_limit.take(119, 1_190, 119), 0);
    }

    #[test]
    fn under_overload_the_modest_get_all_they_ask_and_the_greedy_get_the_same() {
        const STEPS_TO_ANSWER: usize = 20;
        let asked_each_step = [5_000, 2, 400, 10, 150];
        let in_flight_limit = InFlightLimit::new(6_000);
        let mut granted = [[0; STEPS_TO_ANSWER]; 5];
        for step in 0..50 * STEPS_TO_ANSWER {
            for (recent, asked) in granted.iter_mut().zip(asked_each_step) {
                in_flight_limit.give_back(std::mem::take(&mut recent[step % STEPS_TO_ANSWER]));
                recent[step % STEPS_TO_ANSWER] = in_flight_limit.take(recent.iter().sum(), asked, 1);
            }
        }
        let in_flight = granted.map(|recent| recent.iter().sum::<usize>());
        assert_eq!([in_flight[1], in_flight[3]], [2 * STEPS_TO_ANSWER, 10 * STEPS_TO_ANSWER]);
        for greedy in [in_flight[0], in_flight[2], in_flight[4]] {
            assert!(greedy.abs_diff(in_flight[0]) < in_flight[0] / 20, "{in_flight:?}");
        }
        assert!(in_flight_limit.taken() > 5_400, "{in_flight:?}");
    }
}
