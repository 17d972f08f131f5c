//! All that a node keeps about time: whose slot clocks it follows, and what its frames say of the wall clocks.
//!
//! The slot clock is steered across shards, since all share one schedule (Rule 14). Members' clocks have the say. While no member
//! is heard, as when a cluster starts, each node's log and the voters' mark say how far the slots may have come. A clock that is short of that makes a
//! [`guess`], and all follow the first node among those that are furthest on. A process listens for a while after it has set its clock
//! or guessed, before it offers to be a member, so that shards keep one time from their first answers on.
//!
//! Steering goes on without a process that is paused, and a jump of its monotonic clock looks the same. So a member that wakes from
//! a long pause listens to the others again before it closes a slot or releases an answer, and nobody follows its clock meanwhile.
//! If it hears none, it goes by the mark ([`Waking`]).
//!
//! A suspended machine wakes with old readings of the other wall clocks, by which new IDs would look like the future's. So a member
//! whose own wall clock is far ahead of those is in *doubt*, and closes no slot until a fresh reading has borne them out.

use std::time::Duration;

use ledger::Calendar;
use types::planted::Bug;
use types::{Moment, ReplicaId, SlotMark, Steadiness, UnixTime, Version};

use super::dated::DatedSlots;
use super::guess::{self, HeardMark, Trace};
use super::hearing::{Hearing, RECENT_FOR};
use super::slot_clock::{FAR, Pacers, SlotClock, time_to_part};
use super::waking::{Errand, Verdict, Waking};
use super::wall_time::WallTime;
use super::{PACERS, Reading, Vote, difference, shifted};
use crate::context::Context;
use crate::transport::datagram::Clocks;
use crate::{Contradictor, Event, Now, Timing};

/// A node whose own wall clock is further than this ahead of the time that it would log is in doubt.
const MAX_LAG: Duration = Duration::from_secs(5);
/// However wrong the clock layer makes the slot clock, the schedule stays this close to it. Steering cannot see that
/// error, so a larger one would stop a lone survivor for good.
const MAX_ERROR_NANOS: i64 = 1_000_000_000;
/// A member need not listen after a pause of up to this length, since a cold start listens for longer before it uses a guess.
const SHORT_PAUSE: Duration = Duration::from_millis(250);
/// How often a node that needs the arbiter's clock asks, so that it has the next reading before the last runs out.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// What a node must do once it has looked at the clocks.
#[derive(Default)]
pub struct Findings {
    /// For the operator.
    pub event: Option<Event>,
    /// Whether the log should have an entry, even if no command comes.
    pub wants_entry: bool,
}

pub struct Timekeeper {
    slot_clock: SlotClock,
    /// When two machines' wall clocks were first heard, and so the slot clock could be set, or when that last jumped to a guess.
    set_at: Option<Moment>,
    /// When that first jumped to a guess.
    guessed_at: Option<Moment>,
    /// Whether it has been a member or heard one. Until then the slot clock is a guess.
    has_met_member: bool,
    mark: HeardMark,
    /// How far that mark will take the slot clock once it no longer tells the date.
    owed: Option<UnixTime>,
    /// When it last woke from a pause in which its slot clock may have parted from the other shards'.
    woke_at: Option<Moment>,
    /// Until it knows how far they have come since.
    waking: Option<Waking>,
    /// When its last long pause ended, or it guessed after one, by the monotonic clock. Earlier readings would be carried across a jump.
    resumed_at: Moment,
    /// Since when the slot clock has run with no jump or pause, by the monotonic clock.
    unbroken_since: Moment,
    /// The slot clocks of some nodes of other shards.
    other_clocks: Vec<Vote>,
    /// The furthest that a member of another shard has told in a question. Pacers do not ask those that follow them.
    followers_time: UnixTime,
    steadiness: Steadiness,
    /// As of the last tick.
    wall: Option<WallTime>,
    /// Since when it has been in doubt.
    doubted_at: Option<Moment>,
    /// When an operator said that the wall clocks are right, until a frame has carried that.
    accepted_at: Option<Moment>,
    /// Whether the log had a gap at the last tick.
    has_gap: bool,
    /// Whether its shard's slots still tell the date, as of the last `advance`.
    is_dated: bool,
    dated: DatedSlots,
    /// How far the slot clock will jump to meet the members' once it no longer tells the date, as of the last tick.
    jump_to_come: Duration,
}

impl Timekeeper {
    pub fn new(now: Now) -> Self {
        Self {
            slot_clock: SlotClock::default(),
            set_at: None,
            guessed_at: None,
            has_met_member: false,
            mark: HeardMark::default(),
            owed: None,
            woke_at: None,
            waking: None,
            resumed_at: now.monotonic,
            unbroken_since: now.monotonic,
            other_clocks: Vec::new(),
            followers_time: UnixTime(0),
            steadiness: Steadiness::new(now.monotonic, now.slept, now.wall),
            wall: None,
            doubted_at: None,
            accepted_at: None,
            has_gap: false,
            is_dated: true,
            dated: DatedSlots::new(now.monotonic),
            jump_to_come: Duration::ZERO,
        }
    }

    fn dated(&self) -> Option<&DatedSlots> {
        self.is_dated.then_some(&self.dated)
    }

    /// Whether it has yet to hear enough of the other shards' clocks to become a member.
    pub fn is_new_to_other_clocks(&self, hearing: Hearing<'_>) -> bool {
        let cx = hearing.cx;
        let is_listening = |at| cx.since(at) < cx.timing.settle.max(cx.timing.timing_pacers);
        let may_hear_waker = |at| !self.has_met_member && cx.since(at) < SHORT_PAUSE + cx.timing.settle;
        cx.has_other_shards
            && !cx.is_witness()
            && !Bug::JoinBeforeClockIsSet.is_planted()
            && (self.set_at.is_none_or(is_listening)
                || (self.guessed_at.is_some_and(may_hear_waker) && !Bug::GuessWithinShortPause.is_planted())
                || (!self.is_dated && self.guess(hearing, self.mark.latest()).is_some()))
    }

    /// Whether it is a member that has just woken from a long pause.
    pub fn is_resetting(&self, Hearing { cx, is_member, .. }: Hearing<'_>) -> bool {
        is_member && self.woke_at.is_some_and(|at| cx.since(at) < cx.timing.settle || self.waking.is_some())
    }

    /// Notes that the process has not run for `span`. One that is starved must still get to the end of its listening.
    pub fn note_pause(&mut self, hearing: Hearing<'_>, span: Duration) {
        let Hearing { now, cx, .. } = hearing;
        if span > FAR && !Bug::JumpsCountAsTime.is_planted() {
            self.unbroken_since = now.monotonic;
        }
        let may_have_parted = span > time_to_part(cx.timing.skew_bound).min(SHORT_PAUSE).max(cx.timing.crash);
        if may_have_parted {
            self.resumed_at = now.monotonic;
        }
        let keeps_shared_time = cx.has_other_shards && !cx.is_witness();
        if !may_have_parted || !keeps_shared_time || Bug::TrustClockAfterPause.is_planted() {
            return;
        }
        if !self.is_resetting(hearing) {
            self.woke_at = Some(cx.awake);
        }
        // Dated slots leave no mark.
        if !self.is_dated && !Bug::WakerIgnoresMark.is_planted() {
            let paused_at = UnixTime(self.steered(now).0.saturating_sub(span.as_nanos() as u64));
            self.waking = Some(Waking::new(hearing, paused_at, self.waking));
        }
    }

    /// Returns true once, when it has listened for long enough after such a pause.
    pub fn end_listening(&mut self, cx: &Context) -> bool {
        self.woke_at.take_if(|at| cx.since(*at) >= cx.timing.settle && self.waking.is_none()).is_some()
    }

    /// What it needs of the voters until then.
    pub fn errand(&self) -> Option<Errand> {
        self.waking?.errand()
    }

    /// Nobody should steer by a clock that rests on one machine's word, or that has long gone without steering.
    pub fn time_for_others(&self, hearing: Hearing<'_>) -> Option<UnixTime> {
        self.set_at.filter(|_| !self.is_resetting(hearing)).map(|_| self.steered(hearing.now))
    }

    /// What its router's questions tell the pacers. Only a member may move them.
    pub fn time_for_pacers(&self, hearing: Hearing<'_>) -> Option<UnixTime> {
        self.time_for_others(hearing).filter(|_| hearing.is_member && !self.is_dated)
    }

    /// Takes what such a question has told.
    pub fn hear_follower(&mut self, time: UnixTime) {
        self.followers_time = self.followers_time.max(time);
    }

    /// What the voters should keep for a cold start of another shard.
    pub fn mark(&self, hearing: Hearing<'_>) -> Option<SlotMark> {
        let is_needed = hearing.cx.has_other_shards && !hearing.cx.is_witness() && !self.is_dated;
        let guess = (self.errand() == Some(Errand::KeepGuess)).then(|| self.steered(hearing.now));
        let time = self.time_for_others(hearing).or(guess).filter(|_| is_needed)?;
        Some(SlotMark { time, wall: self.date(hearing.now) })
    }

    /// Takes the mark that a quorum of them has shown.
    pub fn hear_mark(&mut self, hearing: Hearing<'_>, mark: Option<SlotMark>) {
        if !Bug::GuessByOwnLogAlone.is_planted() {
            self.mark.hear(hearing.cx, self.steered(hearing.now), mark);
        }
        self.waking.iter_mut().for_each(|it| it.hear_mark(hearing, mark));
    }

    /// What a heartbeat tells `peer`.
    pub fn clocks_for(&self, hearing: Hearing<'_>, peer: ReplicaId) -> Clocks {
        let Hearing { now, peers, .. } = hearing;
        let clocks = Clocks {
            monotonic: now.monotonic,
            wall: now.wall,
            steered: self.time_for_others(hearing),
            reading: self.reading(now),
            steady_lag: None,
            lag: peers.lag_of(peer),
        };
        self.dated().map_or(clocks, |it| it.leaps.tell(hearing, peer, clocks))
    }

    /// For how long its wall clock has been steady, up to the reading that goes with it.
    pub fn steady_for(&self, now: Now) -> Duration {
        let mut steadiness = self.steadiness;
        steadiness.observe(now.monotonic, now.slept, now.wall);
        steadiness.steady_for()
    }

    /// What the slot clock shows in front of the clock layer.
    pub fn steered(&self, now: Now) -> UnixTime {
        self.slot_clock.time(now.monotonic)
    }

    /// What it shows behind that.
    pub fn reading(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error)
    }

    /// The time by which slots are closed.
    pub fn schedule_time(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error.clamp(-MAX_ERROR_NANOS, MAX_ERROR_NANOS))
    }

    /// The earliest time at which a request may be placed that arrives now. The first entry of a finalized shard must still have a
    /// dated slot. If other shards' slots have left the date by then, requests wait for the jump that follows it (Rule 14).
    pub fn time_for_requests(&self, now: Now, version: Version) -> UnixTime {
        let will_jump = version >= Version::RELEASE_0_5 && !Bug::PlaceByDatedClock.is_planted();
        self.schedule_time(now) + if will_jump { self.jump_to_come } else { Duration::ZERO }
    }

    /// The date that its next frame would give an entry.
    fn date(&self, now: Now) -> UnixTime {
        if self.is_dated { self.steered(now) } else { self.wall.map_or(now.wall, |it| it.time) }
    }

    /// How many nanoseconds a sound slot clock is ahead of a sound wall clock.
    pub fn lead_of_slots(&self, now: Now) -> i64 {
        difference(self.steered(now).0, self.date(now).0)
    }

    /// About ledger time. A node that is no member may have an old calendar, so it goes by the clocks.
    pub fn ledger_time(&self, Hearing { now, calendar, is_member, .. }: Hearing<'_>) -> UnixTime {
        match calendar.filter(|_| is_member) {
            // An idle shard has no entry to say how far it has come.
            Some(it) => it.time + (self.steered(now) - it.slot_time).min(Calendar::LONGEST_STEP),
            None => self.date(now),
        }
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

    /// Before anything is decided: follows the shard from dated slots to a calendar, and gives a new slot clock its first setting.
    pub fn hear_wall_clocks(&mut self, hearing: Hearing<'_>) {
        let has_switched = std::mem::replace(&mut self.is_dated, hearing.has_dated_slots) != self.is_dated;
        if has_switched {
            self.wall = WallTime::of(hearing, self.steady_for(hearing.now));
        }
        if self.is_dated || self.set_at.is_none() {
            self.dated.hear_wall_clocks(hearing);
        }
        if self.set_at.is_none() {
            self.slot_clock.set(hearing.now.monotonic, self.dated.walls(hearing.now).earliest);
            self.set_at = self.dated.hears_two_machines().then_some(hearing.cx.awake);
        }
    }

    /// Once a slot, and at each heartbeat of a resting witness.
    pub fn watch(&mut self, hearing: Hearing<'_>) -> Findings {
        let Hearing { now, cx, calendar, .. } = hearing;
        self.steadiness.observe(now.monotonic, now.slept, now.wall);
        self.wall = WallTime::of(hearing, self.steadiness.steady_for());
        self.accepted_at.take_if(|at| cx.since(*at) > cx.timing.hung);
        if self.is_dated {
            let findings = self.dated.watch(hearing, self.steered(now));
            // The first entry with clocks begins the calendar.
            return Findings { wants_entry: findings.wants_entry || hearing.logs_clocks(), ..findings };
        }
        let gap = calendar.and_then(|it| it.gap());
        let had_gap = std::mem::replace(&mut self.has_gap, gap.is_some() && hearing.is_member);
        let event = gap.filter(|_| self.has_gap && !had_gap).map(|it| Event::TimeGap {
            wall_ahead_seconds: it.wall_ahead_nanos / 1_000_000_000,
            closes_in: it.closes_in,
        });
        Findings { event, wants_entry: self.is_entry_due(hearing) }
    }

    /// The ledger counts only short steps as time, and sees the wall clocks only in entries. An empty log has no time to keep yet.
    fn is_entry_due(&self, hearing: Hearing<'_>) -> bool {
        let (Hearing { now, cx, .. }, Some(logged)) = (hearing, hearing.logged) else { return false };
        let gap = Duration::from_nanos(self.date(now).0.abs_diff(self.ledger_time(hearing).0));
        let every = if gap > Calendar::LEAST_GAP { cx.timing.entry_in_gap } else { cx.timing.idle_entry };
        self.accepted_at.is_some()
            || (self.steered(now) - logged > every && !Bug::IdleShardLogsNothing.is_planted())
    }

    /// What its frames say of the wall clocks in this slot, if it hears two machines.
    pub fn stamp(&self, now: Now) -> Option<types::Clocks> {
        let (WallTime { time: wall, vouched, .. }, ran) = (self.wall?, now.monotonic - self.unbroken_since);
        Some(types::Clocks { wall, ran, vouched, is_accepted: self.accepted_at.is_some() })
    }

    /// A frame has carried that. An operator's word is for the gap that was seen, and for no later one.
    pub fn note_frame(&mut self) {
        self.accepted_at = None;
    }

    /// Takes an operator's word that the wall clocks are right.
    pub fn accept_time(&mut self, cx: &Context) {
        match self.is_dated {
            true => self.dated.leaps.accept(),
            false => self.accepted_at = Some(cx.awake),
        }
    }

    /// The clock that holds dated slots back from a leap.
    pub fn contradictor(&self) -> Option<Contradictor> {
        self.dated()?.leaps.contradictor()
    }

    /// The latest time that a slot may have if it is to be confirmed. Only dated slots have one.
    pub fn limit(&self) -> UnixTime {
        self.dated().map_or(UnixTime(u64::MAX), |it| it.limit().unwrap_or_default())
    }

    /// Whether the wall clocks let it close the slots before `time`, unless it is in doubt.
    pub fn allows(&self, hearing: Hearing<'_>, time: UnixTime) -> bool {
        time <= self.limit() && (self.wall.is_some() || !hearing.logs_clocks())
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

    /// Corrects the slot clock, once a slot.
    pub fn steer(&mut self, hearing: Hearing<'_>) {
        let Hearing { now, cx, .. } = hearing;
        let mut heard: Vec<_> =
            cx.replicas().iter().filter_map(|replica| self.vote_of(hearing, replica)).collect();
        if !Bug::IgnoreOtherShardsClocks.is_planted() {
            heard.extend(&self.other_clocks);
        }
        heard.sort_unstable_by_key(|vote| (!vote.is_member, vote.shard, cx.grid().rank_of(vote.node)));
        let (before, followers_time) = (self.steered(now), std::mem::take(&mut self.followers_time));
        self.jump_to_come = Duration::ZERO;
        if self.is_dated {
            self.dated.steer(&mut self.slot_clock, hearing, &heard);
            if !self.has_met_member {
                let is_past = |mark: &SlotMark, vote: &Vote| {
                    vote.is_member && vote.shard != cx.shard() && mark.time - vote.reading.time <= FAR
                };
                let mark = self.mark.latest().filter(|mark| !heard.iter().any(|vote| is_past(mark, vote)));
                (self.owed, self.has_met_member) = (self.guess(hearing, mark), hearing.is_member);
            }
            let members = heard.iter().filter(|vote| vote.is_member);
            let leads = members.map(|vote| vote.reading.estimate(now.monotonic).earliest - self.steered(now));
            let leads = leads.chain(self.owed.map(|it| it - self.steered(now)));
            self.jump_to_come = leads.filter(|&it| it > FAR).max().unwrap_or_default();
        } else {
            let owed = self.owed.take().filter(|_| self.has_met_member);
            heard.retain(|vote| vote.reading.heard_at >= self.resumed_at);
            self.follow(hearing, &heard);
            // The clock layer's error is in the slots that were logged, and must not be added again and again.
            let logged = hearing
                .logged
                .filter(|&it| it - self.schedule_time(now) > FAR && !Bug::ClockStaysBehindLog.is_planted());
            let told = Some(followers_time)
                .filter(|&it| it - self.steered(now) > FAR && !Bug::PacersIgnoreFollowers.is_planted());
            let guess = self.guess(hearing, self.mark.unexplained(cx)).max(owed);
            self.slot_clock.reach(now.monotonic, logged.max(told).max(guess).unwrap_or_default());
            if !self.has_met_member
                && self.steered(now) - before > FAR
                && !Bug::JoinRightAfterGuess.is_planted()
            {
                self.set_at = self.set_at.and(Some(cx.awake));
                self.guessed_at = self.guessed_at.or(self.set_at);
            }
            self.wake(hearing, &heard, followers_time);
        }
        if self.steered(now) - before > FAR && !Bug::JumpsCountAsTime.is_planted() {
            self.unbroken_since = now.monotonic;
        }
    }

    /// After a long pause: looks for a member among the clocks that are `heard` or `told`, or else guesses and listens again.
    fn wake(&mut self, hearing: Hearing<'_>, heard: &[Vote], told: UnixTime) {
        let (now, own) = (hearing.now.monotonic, self.steered(hearing.now));
        self.waking.take_if(|it| it.meets_member(hearing, own, heard, told));
        let Some(waking) = &mut self.waking else { return };
        match waking.review(hearing, self.wall.map(|it| it.time), |used| self.slot_clock.short_of(now, used))
        {
            Verdict::Wait => {}
            Verdict::Jump(guess) => {
                self.slot_clock.reach(now, guess);
                // A reading that had waited in the socket would draw the clock back.
                (self.woke_at, self.resumed_at) = (Some(hearing.cx.awake), now);
            }
            Verdict::GoOn => self.waking = None,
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
        self.slot_clock.steer(
            now.monotonic,
            cx.timing.slot,
            Pacers { all, others, is_follower, is_followed },
        );
    }

    /// Where its clock must jump to, if it has met no member and is short of the slots that its log or this `mark` suggests.
    fn guess(
        &self,
        Hearing { now, cx, calendar, logged, .. }: Hearing<'_>,
        mark: Option<SlotMark>,
    ) -> Option<UnixTime> {
        let leaves_it_to_first = Bug::OnlyFirstShardGuesses.is_planted() && cx.shard().0 > 0;
        if self.has_met_member || cx.is_witness() || leaves_it_to_first {
            return None;
        }
        let lead = calendar
            .filter(|it| it.slot_time > UnixTime(0))
            .map_or(0, |it| difference(it.slot_time.0, it.wall.0));
        // Dated slots are near the date, whatever the log has.
        let own = Trace { lead, last: logged.filter(|_| cx.has_other_shards) };
        let traces = Some(own).filter(|_| !self.is_dated).into_iter().chain(mark.map(Trace::from));
        guess::beyond(traces, self.wall.map(|it| it.time), |used| {
            self.slot_clock.short_of(now.monotonic, used)
        })
    }

    /// Once a slot, for an open replica: returns whether its own wall clock is far ahead of the date that it would log.
    pub fn note_doubt(&mut self, Hearing { now, cx, .. }: Hearing<'_>) -> bool {
        let is_doubted = self.is_far_behind(now, now.wall) && !Bug::CloseSlotsInDoubt.is_planted();
        self.doubted_at = is_doubted.then(|| self.doubted_at.unwrap_or(cx.awake));
        is_doubted
    }

    /// Whether no other clock has yet spoken for that date.
    pub fn doubts_time(&self, hearing: Hearing<'_>) -> bool {
        self.doubted_at.is_some_and(|since| !self.is_overruled(hearing, since))
    }

    fn is_far_behind(&self, now: Now, wall: UnixTime) -> bool {
        wall - self.date(now) > MAX_LAG
    }

    /// Whether another clock has spoken against a doubt that arose at `since`. A recent reading of the arbiter's can do so at once.
    /// A peer's counts once each peer has either spoken again or been given up, and the arbiter has replied or failed to. Silence
    /// dismisses nothing.
    fn is_overruled(&self, hearing: Hearing<'_>, since: Moment) -> bool {
        let Hearing { now, cx, peers, arbiter, .. } = hearing;
        let agrees = |wall: Reading| {
            let is_near = !self.is_far_behind(now, wall.estimate(now.monotonic).earliest);
            is_near && self.dated().is_none_or(|it| it.leaps.has_say(wall.time))
        };
        let voters = arbiter.walls_within(cx, RECENT_FOR);
        let has_told_time = !voters.is_empty() && arbiter.has_told_time_within(now, RECENT_FOR);
        let mut fresh = voters.iter().filter(|&&(machine, _)| arbiter.has_read_in_call(machine));
        if has_told_time && fresh.any(|&(_, wall)| agrees(wall)) {
            return true;
        }
        let (waited, Timing { crash, stale_after_waking, .. }) = (cx.since(since), cx.timing);
        if waited <= stale_after_waking + crash || (!has_told_time && arbiter.is_in_touch()) {
            return false;
        }
        // What came at first may have waited in the socket since before the machine was suspended.
        let peers = peers.heard_within(cx, waited - stale_after_waking);
        hearing.walls_of(peers).any(|(_, wall)| agrees(wall)) || Bug::SilenceEndsDoubt.is_planted()
    }

    /// Whether an open member should ask the arbiter for the time now, as the members' clocks are not enough.
    pub fn needs_voters(&self, hearing: Hearing<'_>, is_in_doubt: bool) -> bool {
        let Hearing { now, cx, arbiter, .. } = hearing;
        let is_alone =
            hearing.walls_of(hearing.timekeepers()).all(|(machine, _)| machine == cx.config.place.machine);
        let all_agree = match self.dated() {
            Some(dated) => dated.members_agree(hearing, self.steered(now)),
            // A witness makes no frames.
            None if cx.is_witness() => return false,
            None => self.wall.is_some_and(|it| it.is_unanimous) && !self.has_gap,
        };
        (is_in_doubt || is_alone || !all_agree) && !arbiter.has_told_time_within(now, ASK_EVERY)
    }
}
