//! Whose slot clocks a node follows, and when others may follow its own (Rule 14).
//!
//! The slot clock is steered across shards, since all share one schedule. Members' clocks have the say. While no member is heard, as when
//! a cluster starts, each node's log and the voters' mark say how far the slots may have come. A clock that is short of that makes a
//! [`guess`], and all follow the first node among those that are furthest on. A process listens for a while after it has set its clock
//! or guessed, before it offers to be a member, so that shards keep one time from their first answers on.
//!
//! Steering goes on without a process that is paused, and a jump of its monotonic clock looks the same. So a member that wakes from
//! a long pause must [learn the time again](super::waking) before it closes a slot or releases an answer.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, ReplicaId, SlotMark, UnixTime};

use super::guess::{self, HeardMark, Trace};
use super::hearing::Hearing;
use super::slot_clock::{FAR, Pacers, SlotClock, time_to_part};
use super::waking::{Errand, Verdict, Wakefulness, Waking};
use super::{PACERS, Reading, Vote, difference, shifted};
use crate::Now;
use crate::context::Context;
use crate::transport::datagram::Clocks;

/// However wrong the clock layer makes the slot clock, the schedule stays this close to it. Steering cannot see that
/// error, so a larger one would stop a lone survivor for good.
const MAX_ERROR_NANOS: i64 = 1_000_000_000;
/// A member need not listen after a pause of up to this length, since a cold start listens for longer before it uses a guess.
const SHORT_PAUSE: Duration = Duration::from_millis(250);

/// What the slot clock shows, and for how long it has run with no jump or pause.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub time: UnixTime,
    pub unbroken_for: Duration,
}

pub struct Slots {
    clock: SlotClock,
    /// When two machines' wall clocks were first heard, and so the clock could be set, or when that last jumped to a guess.
    set_at: Option<Moment>,
    /// When it first jumped to a guess.
    guessed_at: Option<Moment>,
    /// Whether the node has been a member or heard one. Until then the clock is a guess.
    has_met_member: bool,
    mark: HeardMark,
    /// Since the last pause in which the clock may have parted from the other shards'.
    wakefulness: Wakefulness,
    /// When that pause ended, or it guessed after one, by the monotonic clock. Earlier readings would be carried across a jump.
    resumed_at: Moment,
    /// Since when the clock has run with no jump or pause, by the monotonic clock.
    unbroken_since: Moment,
    /// The slot clocks of some nodes of other shards.
    other_clocks: Vec<Vote>,
    /// The furthest that a member of another shard has told in a question. Pacers do not ask those that follow them.
    followers_time: UnixTime,
}

impl Slots {
    pub(super) fn new(now: Now) -> Self {
        Self {
            clock: SlotClock::default(),
            set_at: None,
            guessed_at: None,
            has_met_member: false,
            mark: HeardMark::default(),
            wakefulness: Wakefulness::Awake,
            resumed_at: now.monotonic,
            unbroken_since: now.monotonic,
            other_clocks: Vec::new(),
            followers_time: UnixTime(0),
        }
    }

    pub(super) fn is_set(&self) -> bool {
        self.set_at.is_some()
    }

    /// A new clock begins at the `wall` time, once two machines have told that.
    pub(super) fn set(&mut self, Hearing { now, cx, .. }: Hearing<'_>, wall: Option<UnixTime>) {
        self.clock.set(now.monotonic, wall.unwrap_or(now.wall));
        self.set_at = wall.map(|_| cx.awake);
    }

    /// Whether it has yet to hear enough of the other shards' clocks to become a member.
    pub(super) fn is_new_to_other_clocks(&self, hearing: Hearing<'_>, wall: Option<UnixTime>) -> bool {
        let cx = hearing.cx;
        let is_listening = |at| cx.since(at) < cx.timing.settle.max(cx.timing.timing_pacers);
        let may_hear_waker = |at| !self.has_met_member && cx.since(at) < SHORT_PAUSE + cx.timing.settle;
        cx.has_other_shards
            && !cx.is_witness()
            && !Bug::JoinBeforeClockIsSet.is_planted()
            && (self.set_at.is_none_or(is_listening)
                || (self.guessed_at.is_some_and(may_hear_waker) && !Bug::GuessWithinShortPause.is_planted())
                || self.guess(hearing, self.mark.latest(), wall).is_some())
    }

    /// Whether it is a member that has just woken from a long pause.
    pub fn is_resetting(&self, hearing: Hearing<'_>) -> bool {
        hearing.is_member && !matches!(self.wakefulness, Wakefulness::Awake)
    }

    pub(super) fn note_pause(&mut self, hearing: Hearing<'_>, before: Now) {
        let Hearing { now, cx, .. } = hearing;
        let span = now.since(before);
        if span > FAR && !Bug::JumpsCountAsTime.is_planted() {
            self.unbroken_since = now.monotonic;
        }
        let short = if Bug::PauseWithinCrashIsShort.is_planted() { Duration::MAX } else { SHORT_PAUSE };
        if span <= time_to_part(cx.timing.skew_bound).max(cx.timing.crash).min(short) {
            return;
        }
        self.resumed_at = now.monotonic;
        if cx.has_other_shards && !cx.is_witness() && !Bug::TrustClockAfterPause.is_planted() {
            let waking = Waking::new(hearing, self.steered(before), self.wakefulness.waking());
            self.wakefulness = Wakefulness::Waking(waking);
        }
    }

    /// Returns true once, when it has listened for long enough after such a pause.
    pub fn end_listening(&mut self, cx: &Context) -> bool {
        let has_listened = matches!(self.wakefulness, Wakefulness::Listening { until } if cx.awake >= until);
        if has_listened {
            self.wakefulness = Wakefulness::Awake;
        }
        has_listened
    }

    /// What it needs of the voters until then.
    pub fn errand(&self) -> Option<Errand> {
        self.wakefulness.waking()?.errand()
    }

    /// Nobody should steer by a clock that rests on one machine's word, or that has long gone without steering.
    pub fn time_for_others(&self, hearing: Hearing<'_>) -> Option<UnixTime> {
        let is_hidden = match self.wakefulness {
            Wakefulness::Waking(_) => hearing.is_member,
            Wakefulness::Listening { .. } => hearing.is_member && Bug::WakersHideFromEachOther.is_planted(),
            Wakefulness::Awake => false,
        };
        self.set_at.filter(|_| !is_hidden).map(|_| self.steered(hearing.now))
    }

    /// What its router's questions tell the pacers. Only a member may move them.
    pub fn time_for_pacers(&self, hearing: Hearing<'_>) -> Option<UnixTime> {
        self.time_for_others(hearing).filter(|_| hearing.is_member)
    }

    /// Takes what such a question has told.
    pub fn hear_follower(&mut self, time: UnixTime) {
        self.followers_time = self.followers_time.max(time);
    }

    pub(super) fn time_for_voters(&self, hearing: Hearing<'_>) -> Option<UnixTime> {
        let is_needed = hearing.cx.has_other_shards && !hearing.cx.is_witness();
        let guess = (self.errand() == Some(Errand::KeepGuess)).then(|| self.steered(hearing.now));
        self.time_for_others(hearing).or(guess).filter(|_| is_needed)
    }

    /// Takes the mark that a quorum of the voters has shown.
    pub fn hear_mark(&mut self, hearing: Hearing<'_>, mark: Option<SlotMark>) {
        if !Bug::GuessByOwnLogAlone.is_planted() {
            self.mark.hear(hearing.cx, self.steered(hearing.now), mark);
        }
        if let Wakefulness::Waking(waking) = &mut self.wakefulness {
            waking.hear_mark(hearing, mark);
        }
    }

    /// What a heartbeat tells `peer`.
    pub fn clocks_for(&self, hearing: Hearing<'_>, peer: ReplicaId) -> Clocks {
        let Hearing { now, peers, .. } = hearing;
        Clocks {
            monotonic: now.monotonic,
            wall: now.wall,
            steered: self.time_for_others(hearing),
            reading: self.reading(now),
            steady_lag: None,
            lag: peers.lag_of(peer),
        }
    }

    /// What the clock shows in front of the clock layer.
    pub(super) fn steered(&self, now: Now) -> UnixTime {
        self.clock.time(now.monotonic)
    }

    /// What it shows behind that.
    pub fn reading(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error)
    }

    /// The time by which slots are closed.
    pub fn schedule_time(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error.clamp(-MAX_ERROR_NANOS, MAX_ERROR_NANOS))
    }

    pub(super) fn run(&self, now: Now) -> Run {
        Run { time: self.steered(now), unbroken_for: now.monotonic - self.unbroken_since }
    }

    /// Takes the latest readings of other shards' slot clocks.
    pub fn set_other_clocks(&mut self, clocks: impl Iterator<Item = Vote>) {
        self.other_clocks.clear();
        self.other_clocks.extend(clocks);
    }

    /// How many nanoseconds each pacer of another shard is ahead. A reading counts only for what its time on the way cannot explain.
    pub fn skews_of_pacers(&self, now: Now) -> impl Iterator<Item = i64> {
        let (own, pacers) = (self.reading(now), self.other_clocks.iter().filter(|vote| vote.is_member));
        pacers.map(move |vote| difference(vote.reading.estimate(now.monotonic).nearest(own).0, own.0))
    }

    fn vote_of(&self, hearing: Hearing<'_>, replica: ReplicaId) -> Option<Vote> {
        let Hearing { now, cx, peers, .. } = hearing;
        let (reading, is_member) = if replica == cx.me() {
            let time = self.time_for_others(hearing)?;
            (Reading { time, heard_at: now.monotonic, uncertainty: Duration::ZERO }, hearing.is_member)
        } else {
            peers.slot_clock_of(replica, hearing.epoch())?
        };
        Some(Vote { node: cx.node(replica), shard: cx.shard(), reading, is_member })
    }

    /// Corrects the clock, once a slot. Only a guess looks at the `wall` time.
    pub(super) fn steer(&mut self, hearing: Hearing<'_>, wall: Option<UnixTime>) {
        let Hearing { now, cx, .. } = hearing;
        let mut heard: Vec<_> =
            cx.replicas().iter().filter_map(|replica| self.vote_of(hearing, replica)).collect();
        if !Bug::IgnoreOtherShardsClocks.is_planted() {
            heard.extend(&self.other_clocks);
        }
        heard.retain(|vote| vote.reading.heard_at >= self.resumed_at);
        heard.sort_unstable_by_key(|vote| (!vote.is_member, vote.shard, cx.grid().rank_of(vote.node)));
        let (before, followers_time) = (self.steered(now), std::mem::take(&mut self.followers_time));
        self.follow(hearing, &heard);
        // The clock layer's error is in the slots that were logged, and must not be added again and again.
        let logged = hearing
            .logged
            .filter(|&it| it - self.schedule_time(now) > FAR && !Bug::ClockStaysBehindLog.is_planted());
        let told = Some(followers_time)
            .filter(|&it| it - self.steered(now) > FAR && !Bug::PacersIgnoreFollowers.is_planted());
        let guess = self.guess(hearing, self.mark.unexplained(cx), wall);
        self.clock.reach(now.monotonic, logged.max(told).max(guess).unwrap_or_default());
        if !self.has_met_member && self.steered(now) - before > FAR && !Bug::JoinRightAfterGuess.is_planted()
        {
            self.set_at = self.set_at.and(Some(cx.awake));
            self.guessed_at = self.guessed_at.or(self.set_at);
        }
        self.wake(hearing, &heard, followers_time, wall);
        if self.steered(now) - before > FAR && !Bug::JumpsCountAsTime.is_planted() {
            self.unbroken_since = now.monotonic;
        }
    }

    /// After a long pause: looks for a member among the clocks that are `heard` or `told`, or else goes by the mark.
    fn wake(&mut self, hearing: Hearing<'_>, heard: &[Vote], told: UnixTime, wall: Option<UnixTime>) {
        let (cx, now, own) = (hearing.cx, hearing.now.monotonic, self.steered(hearing.now));
        let Wakefulness::Waking(waking) = &mut self.wakefulness else { return };
        if waking.meets_member(hearing, own, heard, told) {
            // It has spent the first half of its listening on that.
            self.wakefulness = Wakefulness::Listening { until: cx.awake + cx.timing.settle / 2 };
            return;
        }
        match waking.review(hearing, wall, |used| self.clock.short_of(now, used)) {
            Verdict::Wait => {}
            Verdict::Jump(guess) => {
                self.clock.reach(now, guess);
                // A reading that had waited in the socket would draw the clock back.
                self.resumed_at = now;
            }
            Verdict::GoOn => self.wakefulness = Wakefulness::Listening { until: cx.awake + cx.timing.settle },
        }
    }

    /// Steers by the members among those that are `heard`, in their order, or else by the first of those that are furthest on.
    fn follow(&mut self, hearing: Hearing<'_>, heard: &[Vote]) {
        let Hearing { now, cx, is_member, .. } = hearing;
        let members = heard.iter().filter(|vote| vote.is_member).count();
        self.has_met_member |= is_member || members > 0;
        let own = self.steered(now);
        let shown = |vote: &Vote| vote.reading.estimate(now.monotonic).nearest(own);
        let furthest = heard.iter().map(shown).max().filter(|_| !Bug::FollowFirstGuess.is_planted());
        let heard = match heard.iter().position(|vote| furthest.unwrap_or_default() - shown(vote) <= FAR) {
            Some(first) if members == 0 && !is_member => &heard[first..=first],
            _ => &heard[..members],
        };
        let estimates: Vec<_> = heard.iter().map(|vote| vote.reading.estimate(now.monotonic)).collect();
        let (all, others) = estimates.split_at(heard.len().min(PACERS));
        let is_follower = heard[..all.len()].iter().all(|vote| vote.shard != cx.shard());
        let is_followed = is_member && !self.is_resetting(hearing);
        self.clock.steer(now.monotonic, cx.timing.slot, Pacers { all, others, is_follower, is_followed });
    }

    /// Where the clock must jump to, if it has met no member and is short of the slots that its log or this `mark` suggests.
    fn guess(
        &self,
        hearing: Hearing<'_>,
        mark: Option<SlotMark>,
        wall: Option<UnixTime>,
    ) -> Option<UnixTime> {
        let Hearing { now, cx, calendar, logged, .. } = hearing;
        let leaves_it_to_first = Bug::OnlyFirstShardGuesses.is_planted() && cx.shard().0 > 0;
        if self.has_met_member || cx.is_witness() || leaves_it_to_first {
            return None;
        }
        let lead = calendar
            .filter(|it| it.slot_time > UnixTime(0))
            .map_or(0, |it| difference(it.slot_time.0, it.wall.0));
        let own = Trace { lead, last: logged.filter(|_| cx.has_other_shards) };
        let traces = [own].into_iter().chain(mark.map(Trace::from));
        guess::beyond(traces, wall, |used| self.clock.short_of(now.monotonic, used))
    }
}
