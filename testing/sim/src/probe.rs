//! Proof that the rare paths were reached. A check that no run puts to the test shows nothing.

use std::fmt;

use protocol::{Counters, Drain, DrainBlocker, Event, Reason, Stuck, Unhealthy};
use strum::{EnumCount, EnumString, IntoStaticStr, VariantArray};
use types::{NodeId, NodeSet, Outcome};

use crate::fault::Fault;
use crate::world::Roles;

/// Something that some run must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumString, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Probe {
    SealedForSilence,
    SealedForRestart,
    SealedOnHearsay,
    SealedForOneWayPartition,
    SealedForAbsence,
    SealedForUnhealthiness,
    SealedForJoiner,
    SealedForDrain,
    SealedForUpgrade,
    FinalizedInStorm,
    OldReleaseRefused,
    Proposed,
    ProposedCold,
    Began,
    Evicted,
    Drained,
    Leaving,
    StayedAsLastReplica,
    ReplicasChanged,
    Trimmed,
    Undone,
    Recovered,
    RecoveredWithUndecidedEntries,
    FoundDamage,
    FoundCorruption,
    Copying,
    CopyingWithReuse,
    TooFarBehind,
    CaughtUp,
    Unpinned,
    Checkpointed,
    PageRestedOnLog,
    PageMadeWhole,
    RestartedOnRestingPages,
    StuckForMissingReplica,
    StuckWithNoGoodDisk,
    UnhealthyDisk,
    UnhealthyClock,
    HealthyAgain,
    ArbiterLost,
    ArbiterBack,
    LossAccepted,
    Diverged,
    Forked,

    ResentCommands,
    LateSlots,
    Retransmissions,
    LossesBeyondBound,
    CheckpointsCompared,
    Throttled,
    RouterResent,
    RouterLostSession,
    SessionLostLongDatagrams,
    RouterDrained,
    WentToNeighbour,
    NeighbourNoLongerServed,
    ExcusedBySkew,

    RefusedByAdmission,
    WaitedForSendWindow,
    GatewayDatagramsRetransmitted,
    FellBackToStream,
    GatewayStreamFull,

    SwapLost,
    SwapUnacknowledged,
    SameMembersAgain,
    LoneSurvivor,
    LedgerTimeJumped,
    ReceiveBufferOverflowed,
    StruckMidIteration,
    StoppedByDisk,
    Ambushed,

    Unknown,
    InsufficientFunds,
    UnknownAccount,
    AlreadyReversed,
    NothingToReverse,
    Overflow,
    AccountExists,
    Unavailable,
    Overloaded,
    TooOld,
    IdConflict,
    Invalid,
    Frozen,
    OverPaymentCap,
    OverDailyCap,
    UnknownHold,
    ExceedsHold,
    AlreadyExpired,
    BalanceBelowLimit,
    InArrears,
    WrongCurrency,
    AccountClosed,
    UnknownCard,
    CardExists,
    CardBlocked,
    ArchiveBehind,
    AnsweredFromArchive,
    ReversedLate,
    EventWasLate,
    EventBecameException,
    BackupCopiedCheckpoint,
    BackupReadEntries,
    BackupFellBehind,
    BackupOfferedMoment,

    WitnessStoodIn,
    AnsweredWithWitness,
    TwoWitnesses,
    WitnessOfSeveralShards,
    WitnessReplaced,
    /// No replica of the old epoch is in the new one.
    WitnessSuppliedCut,
    ColdStartWithWitness,
    BaseMoved,
    ReleasedAsLost,
    Recruited,
    Replaced,
    DisplacedNodeServed,
    WholeAgain,
    Displaced,
    SealedForSlowness,
    SealedForLoss,
    SealedForUpkeep,
    WitnessFull,
    StuckWithTooFewCopies,
    StuckWithNoReplica,
    RetiredReplicaCopied,
    SealedForSplitOrder,
    SplitPrepared,
    SplitGivenUp,
    SplitDecided,
    /// Only a run with spares has a `replace_after` that is short enough.
    VoterDropped,
}

impl Probe {
    /// Those at which a fault may lie in wait: all before those of holds, controls and clearing.
    pub const CUES: &[Self] = Self::VARIANTS.split_at(Self::Frozen as usize).0;
    /// Those that only a run with spares can reach. They are cues too.
    pub const OF_SPARES: &[Self] = Self::VARIANTS.split_at(Self::WitnessStoodIn as usize).1;
    /// Those that so few seeds reach that a campaign may miss them by chance. Scripts reach these, like every other.
    const RARE: &[Self] = &[
        Self::UnhealthyClock,
        Self::LedgerTimeJumped,
        Self::SealedForSlowness,
        Self::SplitGivenUp,
        Self::VoterDropped,
        Self::WentToNeighbour,
        Self::NeighbourNoLongerServed,
    ];

    /// What a change of roles shows, each with the processes that it is about. It shows nothing if there are none.
    pub fn of_roles(before: &Roles, after: &Roles) -> [(Self, NodeSet); 9] {
        let (called, only_if) =
            (after.witnesses - before.witnesses, |holds: bool, set: NodeSet| set.filter(|_| holds));
        let is_all_new = !before.witnesses.is_empty() && (before.replicas & after.replicas).is_empty();
        let was_short = !before.witnesses.is_empty();
        [
            (Self::WitnessStoodIn, called),
            (Self::TwoWitnesses, only_if(after.witnesses.len() > 1, called)),
            (Self::WitnessReplaced, only_if(!(before.witnesses - after.witnesses).is_empty(), called)),
            (Self::WitnessSuppliedCut, only_if(is_all_new, after.replicas)),
            (
                Self::ReleasedAsLost,
                only_if(!after.witnesses.is_empty(), before.retired - after.retired - after.members()),
            ),
            (Self::Recruited, after.recruits - before.recruits),
            (Self::Replaced, after.holders - before.holders),
            (Self::DisplacedNodeServed, called.filter(NodeId::is_node)),
            (Self::WholeAgain, only_if(was_short && after.is_whole(), after.replicas)),
        ]
    }

    pub fn of_event(event: &Event) -> Option<Self> {
        Some(match event {
            Event::Sealed { reason, .. } => Self::of_reason(reason),
            Event::Proposed { cold: false, .. } => Self::Proposed,
            Event::Proposed { cold: true, .. } => Self::ProposedCold,
            Event::Began { .. } => Self::Began,
            Event::Evicted { .. } => Self::Evicted,
            Event::Drained { .. } => Self::Drained,
            Event::Draining(Drain::Leaving) => Self::Leaving,
            Event::Draining(Drain::Staying(DrainBlocker::LastReplica { .. })) => Self::StayedAsLastReplica,
            Event::Replicas(_) => Self::ReplicasChanged,
            Event::Trimmed { undone: 0, .. } => Self::Trimmed,
            Event::Trimmed { .. } => Self::Undone,
            Event::Recovered { undecided: 0, .. } => Self::Recovered,
            Event::Recovered { .. } => Self::RecoveredWithUndecidedEntries,
            Event::Damaged { .. } => Self::FoundDamage,
            Event::Corruption { .. } | Event::Rewritten { .. } | Event::FeedDamaged { .. } => {
                Self::FoundCorruption
            }
            Event::Copying { reused: 0, .. } => Self::Copying,
            Event::Copying { .. } => Self::CopyingWithReuse,
            Event::TooFarBehind { .. } => Self::TooFarBehind,
            Event::CaughtUp { .. } => Self::CaughtUp,
            Event::Unpinned(_) => Self::Unpinned,
            Event::Checkpointed { .. } => Self::Checkpointed,
            Event::Stuck(Stuck::Missing { .. }) => Self::StuckForMissingReplica,
            Event::Stuck(Stuck::NoGoodDisk { .. }) => Self::StuckWithNoGoodDisk,
            Event::Stuck(Stuck::TooFewCopies { .. }) => Self::StuckWithTooFewCopies,
            Event::Stuck(Stuck::NoReplica { .. }) => Self::StuckWithNoReplica,
            Event::Splitting { .. } => Self::SplitPrepared,
            Event::SplitGivenUp { .. } => Self::SplitGivenUp,
            Event::Displaced { .. } => Self::Displaced,
            Event::Unhealthy(Unhealthy::Full) => Self::WitnessFull,
            Event::Unhealthy(Unhealthy::Disk) => Self::UnhealthyDisk,
            Event::Unhealthy(Unhealthy::Clock) => Self::UnhealthyClock,
            Event::Healthy => Self::HealthyAgain,
            Event::ArbiterLost => Self::ArbiterLost,
            Event::ArbiterBack => Self::ArbiterBack,
            Event::LossAccepted { .. } => Self::LossAccepted,
            Event::Diverged { .. } => Self::Diverged,
            _ => return None,
        })
    }

    fn of_reason(reason: &Reason) -> Self {
        match reason {
            Reason::Silent(_) => Self::SealedForSilence,
            Reason::Restarted(_) => Self::SealedForRestart,
            Reason::Heard(_) => Self::SealedOnHearsay,
            Reason::OneWayPartition(_) | Reason::CutOff(_) => Self::SealedForOneWayPartition,
            Reason::Absent(_) => Self::SealedForAbsence,
            Reason::Unhealthy(..) => Self::SealedForUnhealthiness,
            Reason::Drained(_) => Self::SealedForDrain,
            Reason::Joiner(_) => Self::SealedForJoiner,
            Reason::Slow(_) => Self::SealedForSlowness,
            Reason::Overdue(_) | Reason::GivenUp(_) => Self::SealedForLoss,
            Reason::Upgrade => Self::SealedForUpgrade,
            Reason::Upkeep | Reason::ClockSetBack => Self::SealedForUpkeep,
            Reason::Split(_) => Self::SealedForSplitOrder,
        }
    }

    pub fn of_outcome(outcome: Outcome) -> Option<Self> {
        Some(match outcome {
            Outcome::UNKNOWN => Self::Unknown,
            Outcome::INSUFFICIENT_FUNDS => Self::InsufficientFunds,
            Outcome::UNKNOWN_ACCOUNT => Self::UnknownAccount,
            Outcome::ALREADY_REVERSED => Self::AlreadyReversed,
            Outcome::NOTHING_TO_REVERSE => Self::NothingToReverse,
            Outcome::OVERFLOW => Self::Overflow,
            Outcome::ACCOUNT_EXISTS => Self::AccountExists,
            Outcome::UNAVAILABLE => Self::Unavailable,
            Outcome::OVERLOADED => Self::Overloaded,
            Outcome::TOO_OLD => Self::TooOld,
            Outcome::ID_CONFLICT => Self::IdConflict,
            Outcome::INVALID => Self::Invalid,
            Outcome::FROZEN => Self::Frozen,
            Outcome::OVER_PAYMENT_CAP => Self::OverPaymentCap,
            Outcome::OVER_DAILY_CAP => Self::OverDailyCap,
            Outcome::UNKNOWN_HOLD => Self::UnknownHold,
            Outcome::EXCEEDS_HOLD => Self::ExceedsHold,
            Outcome::ALREADY_EXPIRED => Self::AlreadyExpired,
            Outcome::BALANCE_BELOW_LIMIT => Self::BalanceBelowLimit,
            Outcome::IN_ARREARS => Self::InArrears,
            Outcome::WRONG_CURRENCY => Self::WrongCurrency,
            Outcome::ACCOUNT_CLOSED => Self::AccountClosed,
            Outcome::UNKNOWN_CARD => Self::UnknownCard,
            Outcome::CARD_EXISTS => Self::CardExists,
            Outcome::CARD_BLOCKED => Self::CardBlocked,
            Outcome::ARCHIVE_BEHIND => Self::ArchiveBehind,
            _ => return None,
        })
    }
}

const ROWS: usize = Probe::COUNT + Fault::COUNT;

/// How often each probe was reached and each fault struck, and in how many runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    times: [u64; ROWS],
    runs: [u64; ROWS],
}

impl Default for Tally {
    fn default() -> Self {
        Self { times: [0; ROWS], runs: [0; ROWS] }
    }
}

impl Tally {
    pub(crate) fn reach(&mut self, probe: Probe) {
        self.count(probe as usize, 1);
    }

    pub(crate) fn strike(&mut self, fault: Fault) {
        self.count(Probe::COUNT + fault as usize, 1);
    }

    pub(crate) fn has_reached(&self, probe: Probe) -> bool {
        self.times[probe as usize] > 0
    }

    /// Takes the totals of a process that ends.
    pub(crate) fn add_counters(&mut self, counters: &Counters) {
        self.count(Probe::ResentCommands as usize, counters.resent);
        self.count(Probe::LateSlots as usize, counters.slots_late);
        self.count(Probe::Retransmissions as usize, counters.retransmissions_sent);
        self.count(Probe::LossesBeyondBound as usize, counters.losses_beyond_bound);
        self.count(Probe::CheckpointsCompared as usize, counters.checkpoints_compared);
    }

    /// The same for its router.
    pub(crate) fn add_router_counters(&mut self, counters: &router::ForwarderCounters) {
        self.count(Probe::RouterResent as usize, counters.resent);
        self.count(Probe::RouterLostSession as usize, counters.sessions_lost);
    }

    /// The same for its sessions.
    pub(crate) fn add_session_counters(&mut self, stats: &router::RouterStats) {
        self.count(Probe::GatewayDatagramsRetransmitted as usize, stats.retransmissions);
        self.count(Probe::FellBackToStream as usize, stats.fallbacks);
    }

    fn count(&mut self, row: usize, times: u64) {
        self.times[row] += times;
        self.runs[row] = self.times[row].min(1);
    }

    /// Adds the tally of other runs.
    pub(crate) fn merge(&mut self, other: &Self) {
        for row in 0..ROWS {
            self.times[row] += other.times[row];
            self.runs[row] += other.runs[row];
        }
    }

    /// The names of the faults that never struck, and of the probes that were never reached, except for the rare ones and
    /// those that need spares.
    pub fn unreached(&self) -> Vec<&'static str> {
        let probes = Probe::VARIANTS.iter().filter(|it| !Probe::OF_SPARES.contains(it));
        let faults = Fault::VARIANTS.iter().filter(|&&it| self.times[Probe::COUNT + it as usize] == 0);
        self.unreached_among(probes).chain(faults.map(Into::into)).collect()
    }

    /// The names of the probes that need spares and were never reached, except for the rare ones.
    pub fn unreached_with_spares(&self) -> Vec<&'static str> {
        self.unreached_among(Probe::OF_SPARES.iter()).collect()
    }

    fn unreached_among<'a>(
        &self,
        probes: impl Iterator<Item = &'a Probe>,
    ) -> impl Iterator<Item = &'static str> {
        probes.filter(|&&it| !Probe::RARE.contains(&it) && !self.has_reached(it)).map(Into::into)
    }
}

fn names() -> impl Iterator<Item = &'static str> {
    Probe::VARIANTS.iter().map(Into::into).chain(Fault::VARIANTS.iter().map(Into::into))
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (row, name) in names().enumerate() {
            if row == 0 || row == Probe::COUNT {
                let heading = if row == 0 { "PROBE" } else { "FAULT" };
                writeln!(f, "\n{heading:34} {:>9} {:>12}", "RUNS", "TIMES")?;
            }
            writeln!(f, "{name:34} {:>9} {:>12}", self.runs[row], self.times[row])?;
        }
        Ok(())
    }
}
