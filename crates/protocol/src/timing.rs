//! The one table of timeouts, for replicas and routers alike.
//!
//! No answer depends on any of them: one that is too short or too long only costs time. The exception is `fence`, which
//! must outlast `lease`. The figures in brackets are those of the default settings.

use std::time::Duration;

use types::{Moment, Settings, Tuning};

use crate::transport::batches_for_a_replica;

/// The timeouts, worked out once from the settings.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The length of a slot (1 ms).
    pub slot: Duration,
    /// Sequencers fill one in so many slots (1, and up to 8 with a witness on a busy spare).
    pub pace: u8,
    /// A sequencer closes a slot this long before its end (0.25 ms). A command may not go into a slot that has ended
    /// (Rule 14), so a sequencer that aimed at the very end would always be too late for the newest requests.
    pub close_lead: Duration,
    /// A router's requests are to arrive this long before that (0.2 ms).
    pub send_lead: Duration,
    /// How far two slot clocks may differ. An answer waits this long after the end of its slot (Rule 14).
    pub skew_bound: Duration,
    /// A member whose clock stays further than this from the others' is unhealthy (2 ms). A smaller skew delays its shard
    /// less than a change of epoch would.
    pub intolerable_skew: Duration,
    /// While a reader waits, an idle shard commits an empty entry this often (Rule 15).
    pub empty_entry: Duration,
    /// Otherwise it logs one this often (4 s), as its ledger counts no step of over 5 s as time (Rule 5).
    pub idle_entry: Duration,
    /// The same while ledger time differs from the wall clocks (1 s).
    pub entry_in_gap: Duration,
    /// A member whose log has been idle for this long follows its last entries with an empty batch (10 ms).
    pub end_mark: Duration,
    /// An entry's write waits this long for its [pledge](crate::Pledges) (0.5 ms), and then until the member next wakes.
    pub pledge: Duration,

    /// A silence this long marks a replica as crashed, for its peers (50.5 ms).
    pub crash: Duration,
    /// The shortest silence that does so for a member whose shard can go on at once without it (8.5 ms). Jitter raises that
    /// limit, up to `crash`. The standbys are called half-way through it.
    pub suspect: Duration,
    /// A node tells the others that it misses a member after this long (4.25 ms), so that they know by the time of `suspect`.
    pub missed: Duration,
    /// A peer that has been heard within this time is in touch, so that its last word is taken for the present one (25 ms).
    pub in_touch: Duration,
    /// A peer that has drained is given up after this long (50 ms). Until then its next incarnation is not heard.
    pub drained: Duration,
    /// A resting witness is given up after this long (500 ms), and so is whoever it hears. That is five of its heartbeats.
    pub resting_crash: Duration,
    /// A standby takes a call for over when it has not been repeated for this long (50.5 ms).
    pub call: Duration,
    /// After a suspension, what arrives within this time may have waited in the socket since before it (50.5 ms).
    pub stale_after_waking: Duration,
    /// A member that is blamed for the end of two epochs within this time is left out, even if it is back (1.05 s).
    pub repeat_offence: Duration,
    /// A cold start waits this long to hear the standbys (300 ms), which is three of their heartbeats. A member that wakes from a pause of
    /// seconds waits no longer for machines to vouch for that.
    pub standbys_word: Duration,
    /// A proposer that may be cut off leaves the other side this long to go first, even behind a hung disk (1.1 s).
    pub give_way: Duration,
    /// One whose site loses a tie leaves the other site this long (550 ms), and so still goes before one that may be cut off.
    pub tie: Duration,
    /// Long enough for a report to reach every replica, and for the arbiter to reply (50 ms). Trouble that a member only
    /// hears of must last this long before it acts.
    pub settle: Duration,
    /// A disk, a call or a session that makes no progress for this long is hung (1 s).
    pub hung: Duration,
    /// The same for a disk's jobs that no answer waits for, and that give way to the log (5 s).
    pub stuck_job: Duration,
    /// A call for a range of the log is given up after this long (2 s).
    pub range_overdue: Duration,
    /// Any other call is given up after this long (5 s).
    pub call_overdue: Duration,
    /// The longest that a sequencer keeps a request waiting so that a joiner can catch up (250 ms). The request must still be
    /// decided within a deadline of twice that.
    pub delay_for_joiners: Duration,
    /// The same for a lone member, whose answers are on one disk until the joiner is in (1.5 s).
    pub lone_delay_for_joiners: Duration,
    /// A copy slows down when its source's commits take this much longer than they did before.
    pub late_for_copy: Duration,
    /// But never so far that it would take longer than this.
    pub longest_copy: Duration,
    /// After a request has waited that long, the sequencer ignores joiners' throttles for this long (15 s).
    pub ignore_joiners: Duration,
    /// A member that has lacked what it needs to commit for this long says that it does not serve (100 ms). One that lacks
    /// nothing but commits nothing first waits twice `hung`, in which a hung member is normally left out.
    pub stall: Duration,
    /// How long a proposer waits before it leaves out a replica that it hears (5 ms): K lost reports, and one that arrives.
    pub grace: Duration,
    /// How long it waits before it goes on with a minority (25 ms).
    pub head_start: Duration,
    /// How long sealed members wait for a joiner's last entries (20 ms), before any back-off.
    pub joiner: Duration,
    /// They seal for a replica once its disk is no further behind their commits than this (4 ms), which keeps that wait short.
    pub close_behind: Duration,
    /// If it has been ready for this long and has never come so close, they seal all the same (100 ms).
    pub closing_in: Duration,
    /// A member with a backlog to apply puts off a seal that is in no hurry for at most this long (1 s).
    pub working_off: Duration,
    /// A node stutters if it has three times been silent for `late` within this time (250 ms).
    pub stutter: Duration,
    /// How long a replica that was left out waits to be admitted again (30 ms), before any back-off. That leaves the
    /// shard time to work off the backlog of one change of epoch before the next.
    pub readmission: Duration,
    /// Each such time as a member takes back one doubling (250 ms).
    pub probation: Duration,
    /// A replica's back-off ends when it has not been left out for this long (10 s).
    pub forgiveness: Duration,
    /// A member is late in a slot if it alone has been awaited for this long, beyond the shortest round trip to it (12 ms).
    /// Healthy members on busy virtual machines are often 5 ms apart.
    pub late: Duration,
    /// The same while datagrams are being lost, since losses within the bound must evict nobody (21 ms). A frame, the request
    /// for it, its retransmission and its confirmation may each take K+1 slots to get through.
    pub late_amid_losses: Duration,
    /// It is slow if it is late in a quarter of the slots of this time (1 s).
    pub slow_window: Duration,
    /// A sequencer compares its answers with its routers' refusals this often (50 ms), well before a member could count as slow.
    pub overload_sample: Duration,
    /// A shard carries its load without trouble while a sequencer answers within this time on average (8 ms).
    pub prompt: Duration,
    /// How long a replica that was left out for being slow waits to be admitted again (5 s), before any back-off.
    pub slow_readmission: Duration,
    /// A node that has been away for this long is lost, and a lost replica is replaced (60 s).
    pub replace_after: Duration,
    /// For this long after it asked the voters, a member whose epoch needs a lease may close slots (5 s, Rule 20).
    pub lease: Duration,
    /// After an accepted loss the new members wait this long, which outlasts a lease on a clock that runs slow (6 s).
    pub fence: Duration,
    /// A witness that is not needed sends a heartbeat this often (100 ms).
    pub rest: Duration,
    /// It reads the configuration this often (5 s, and longer from 32 shards on), in case all the replicas that it knows of have been replaced.
    pub rest_between_reads: Duration,
    /// A path that has passed its [trial](crate::transport::Trial) is tried again after this long (1 s, and longer from 32 shards on).
    pub between_trials: Duration,
    /// The least time between two requests to an arbiter that does not reply (10 ms).
    pub arbiter_retry: Duration,
    /// A node that no gateway has called for this long is out of their reach (3 s). Each tests an idle connection every second.
    pub no_gateways: Duration,
    /// A replica wants a successor for this long after it was last asked to (15 s).
    pub successor: Duration,
    /// The replicas of a shard that comes from a split send a frame this often to each standby that they do not hear (500 ms).
    pub greeting: Duration,
    /// A recruit of a split is no copy. So it is replaced after this short a silence, if another spare is free (5 s).
    pub silent_recruit: Duration,
    /// What a replacement takes besides its copy: naming the recruit, starting it and admitting it (5 s).
    pub recruiting: Duration,
    /// However fast a witness fills, its replica has this long to return from a pause or a restart (5 s).
    pub least_absence: Duration,
    /// A parent seals for a split only while no recruit's disk is further behind its commits than this (50 ms).
    pub recruit_lag: Duration,
    /// Its requests then wait no longer than this for the recruits' last entries (80 ms).
    pub recruit_wait: Duration,
    /// An open replica reads the configuration this often (1 s), which renews its lease and shows it voters that are down.
    pub arbiter_watch: Duration,
    /// The same while it needs no lease and has had a reply (1 s, and longer from 32 shards on).
    pub idle_arbiter_watch: Duration,
    /// A member that wakes from a long pause and hears no other waits this long for the voters' mark (500 ms).
    pub mark_overdue: Duration,
    /// A node that only looks for news at the voters, or gets no reply from them, leaves at least this long between two reads (none,
    /// and up to 1 s with over 32 shards). When a zone is lost, the voters' time then goes to those that propose.
    pub arbiter_poll: Duration,
    /// A resting standby writes down the last commit that it has heard of this often (1 s, and longer with over 50 shards).
    pub evidence: Duration,
    /// A draining member waits this long for its routers to move, before its seal stalls the shard (10 ms).
    pub handover: Duration,

    /// A session that only waits sends a heartbeat at most once in this many slots (1, up to 16 shards).
    /// Several rounds fit in `no_reply`.
    pub slots_in_a_round: u32,
    /// A router gives a replica up when it has asked in vain for this long (60.5 ms). That leaves time for losses within the
    /// bound to hide the replica until the router insists, and for a pause within the bound to follow.
    pub no_reply: Duration,
    /// It insists when it has asked in vain for this long, beyond a round trip (6 ms). A question and its reply may each wait
    /// for a round.
    pub insist: Duration,
    /// A router refuses a shard's requests when no replica has served for this long (200 ms).
    pub give_up: Duration,
    /// A router prefers other replicas for this long after a session failed with requests in it (1 s).
    pub avoid: Duration,
    /// A router asks an idle replica for a sign of life, and for its clock, this often (100 ms).
    pub ping: Duration,
    /// In a large cluster it asks less often, so that it goes through the replicas at one in this time (5 ms).
    pub ping_spacing: Duration,
    /// It asks this often while a replica is silent, or while no replica of the shard serves (10 ms).
    pub ping_again: Duration,
    /// And this often while its own node sets its slot clock (2 ms), which that does for as long as `settle`.
    pub ping_for_clock: Duration,
    /// It listens at least for as long as it takes to time the way to its pacers, which it can ask only once in a round (12 ms).
    pub timing_pacers: Duration,

    /// A courier repeats the errands that have failed this often (5 ms).
    pub errand_again: Duration,
    /// While its shard has receipts, it asks their payers' shards about their debts this often (50 ms).
    pub ask_for_debts: Duration,
    /// A replica other than the first delivers the debts that have lasted this long (500 ms).
    pub lingering_debt: Duration,
}

impl Timing {
    /// The times marked "before any back-off" double each time that a replica is left out, at most this many times.
    pub const MAX_DOUBLINGS: u32 = 6;

    pub(crate) fn most_slots_in_a_round(tuning: &Tuning) -> u32 {
        (tuning.crash_after / 6).clamp(1, 8)
    }

    /// The table for these settings.
    pub fn new(settings: &Settings, tuning: &Tuning) -> Self {
        let (slot, millis) = (settings.slot(), Duration::from_millis);
        // After K losses the next frame is due K+1 slots after the last. The half slot lets it arrive.
        let crash = slot * tuning.crash_after + slot / 2;
        let suspect = crash.min(slot * tuning.suspect_after + slot / 2);
        let settle = crash.clamp(slot * 50, slot * 200);
        let (hung, stall, rest) = (slot * tuning.hung_after, settle * 2, millis(100).max(slot * 2));
        let grace = slot * (tuning.loss_bound + 2);
        let skew_bound = Duration::from_micros(tuning.skew_bound_micros.into());
        let rounds = u32::from(settings.shards.div_ceil(batches_for_a_replica(tuning)));
        let slots_in_a_round = rounds.clamp(1, Self::most_slots_in_a_round(tuning));
        let losses = slot * (tuning.loss_bound + 1);
        Self {
            slot,
            pace: 1,
            close_lead: (slot / 4).min(Duration::from_micros(250)),
            send_lead: (slot / 5).min(Duration::from_micros(200)),
            skew_bound,
            intolerable_skew: skew_bound.max(millis(2)),
            empty_entry: millis(100),
            idle_entry: millis(4_000),
            entry_in_gap: millis(1_000),
            end_mark: slot * 10,
            pledge: slot / 2,
            crash,
            suspect,
            missed: suspect / 2,
            in_touch: crash / 2,
            drained: crash.min(settle),
            resting_crash: crash.max(rest * 5),
            call: crash,
            stale_after_waking: crash,
            repeat_offence: crash + hung,
            standbys_word: rest * 3,
            give_way: hung + stall,
            tie: (hung + stall) / 2,
            settle,
            late_for_copy: slot.max(Duration::from_millis(3)),
            longest_copy: Duration::from_secs(60),
            hung,
            stuck_job: hung * 5,
            range_overdue: hung * 2,
            call_overdue: hung * 5,
            delay_for_joiners: slot * 250,
            lone_delay_for_joiners: slot * 1_500,
            ignore_joiners: slot * 15_000,
            stall,
            grace,
            head_start: millis(25).min(settle / 2).max(grace * 2),
            joiner: slot * 20,
            close_behind: slot * 4,
            closing_in: slot * 100,
            working_off: slot * 1_000,
            stutter: slot * 250,
            readmission: slot * 30,
            probation: slot * 250,
            forgiveness: slot * 10_000,
            late: slot * 12,
            late_amid_losses: (slot * (5 + 4 * (tuning.loss_bound + 1))).max(slot * 12),
            slow_window: slot * 1_000,
            overload_sample: slot * 50,
            prompt: slot * 8,
            slow_readmission: slot * 5_000,
            replace_after: millis(tuning.replace_after_millis.into()),
            lease: millis(5_000),
            fence: millis(6_000),
            rest,
            rest_between_reads: millis(5_000) * settings.idle_call_spacing(),
            between_trials: millis(1_000) * settings.idle_call_spacing(),
            arbiter_retry: slot * 10,
            no_gateways: millis(3_000),
            successor: millis(15_000),
            greeting: rest * 5,
            silent_recruit: hung * 5,
            recruiting: hung * 5,
            least_absence: millis(5_000),
            recruit_lag: slot * 50,
            recruit_wait: slot * 80,
            arbiter_watch: millis(1_000),
            idle_arbiter_watch: millis(1_000) * settings.idle_call_spacing(),
            mark_overdue: hung / 2,
            arbiter_poll: (millis(4) * settings.shards.saturating_sub(32).into()).min(millis(1_000)),
            evidence: millis(1_000).max(millis(20) * settings.shards.into()),
            handover: slot * 10,
            slots_in_a_round,
            no_reply: crash + losses + slot * 6,
            insist: losses + slot * 2 * slots_in_a_round,
            give_up: settle * 4,
            avoid: millis(1_000),
            ping: millis(100),
            ping_spacing: millis(5).max(slot * 5),
            ping_again: slot * 10,
            ping_for_clock: slot * 2,
            timing_pacers: slot * 12 * slots_in_a_round,
            errand_again: slot * 5,
            ask_for_debts: slot * 50,
            lingering_debt: slot * 500,
        }
    }
}

/// Counts the time for which a process was running. Timeouts count in it, so that a process that was paused does not blame
/// others for what it missed itself.
#[derive(Clone, Copy, Debug)]
pub struct AwakeClock {
    awake: Moment,
    last_seen: Moment,
}

impl AwakeClock {
    /// A clock that starts from zero at `now`.
    pub fn new(now: Moment) -> Self {
        Self { awake: Moment(0), last_seen: now }
    }

    /// The time that the process has run.
    pub fn awake(&self) -> Moment {
        self.awake
    }

    /// Counts the time since the last call. Returns whether that was so long that others' silence means nothing.
    pub fn observe(&mut self, now: Moment, timing: &Timing) -> bool {
        let gap = now - std::mem::replace(&mut self.last_seen, now);
        self.awake = self.awake + gap.min(timing.slot * 2);
        gap > timing.in_touch.max(timing.slot * 4)
    }
}
