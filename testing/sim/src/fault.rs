//! Everything that can be done to a cluster.

use strum::{EnumCount, EnumString, IntoStaticStr, VariantArray};

/// A kind of fault. Its victim, its size and its length are drawn when it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumString, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    /// The process dies. Its unsynced writes stay in the page cache.
    Kill,
    /// The machine goes silent, and loses some of its unsynced writes.
    PowerCut,
    /// The power goes for all replicas of a shard, a whole replica set, or everything.
    Blackout,
    /// The process stands still.
    Pause,

    /// The process runs on, but its traffic is held.
    DelayedTraffic,
    Loss,
    /// Runs of K, K+1 or more losses on each link.
    Bursts,
    Delay,
    Duplication,
    Reordering,
    /// Some datagrams arrive again much later, perhaps in another epoch or incarnation. So do the first batches of recent sessions.
    Stragglers,
    /// Its full datagrams vanish and its short ones pass, as behind a wrong MTU.
    BlackHole,
    /// The node neither hears nor reaches any other.
    Isolation,
    /// It hears nobody, or reaches nobody.
    OneWay,
    /// Some of its links are cut, in one direction or both.
    PartialCut,
    /// Its replica set is cut from the others.
    Split,
    /// Its links go up and down.
    Flapping,
    /// It cannot reach the arbiter.
    CutFromArbiter,

    /// The slot clock jumps, and later jumps back.
    Skew,
    Drift,
    Jitter,
    /// Wall clocks are stepped, by up to hours.
    WallStep,
    /// The monotonic clock jumps forward by up to days, with or without the wall clock.
    MonotonicJump,
    /// It runs up to a fifth too fast or too slow, with or without the wall clock.
    MonotonicDrift,

    SlowDisk,
    HungDisk,
    /// The machine stops between two of a job's writes.
    CrashInJob,
    FailedSync,
    FullDisk,
    Wipe,
    /// The disk goes back to an earlier state.
    Rollback,
    /// One bit flips.
    Corruption,
    LostFile,

    /// Every voter stops, and later starts again.
    ArbiterDown,
    /// Every way to a voter and back takes long.
    ArbiterSlow,
    /// Messages to and from the voters go missing, come twice, or overtake each other.
    ArbiterLossy,
    /// Voters get proposals after their senders have given up.
    ArbiterLate,
    /// One voter stops, and loses some of its unsynced writes.
    VoterCrash,
    VoterPause,
    /// It is cut off from some processes and voters, or from all.
    VoterCut,
    /// It comes back with an old disk.
    VoterRollback,
    /// It comes back with an empty one.
    VoterWipe,

    /// A gateway's connections stall, and some are reset.
    GatewayStall,
    /// Many requests arrive at once.
    Surge,

    /// The node, all replicas of its shard, or its replica set are asked to leave. Each restarts once it has.
    Drain,
    /// The cluster files of some or all hosts lose their last replica set for a while, whatever that is doing.
    FewerReplicas,
}

impl Fault {
    /// Those that strike one of the arbiter's voters.
    pub const OF_ONE_VOTER: [Self; 5] =
        [Self::VoterCrash, Self::VoterPause, Self::VoterCut, Self::VoterRollback, Self::VoterWipe];

    /// Whether it destroys data that was synced.
    pub fn destroys_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::Corruption | Self::LostFile)
    }

    /// Whether it can strike a router that runs on its own, which has no disk.
    pub fn applies_to_routers(self) -> bool {
        let needs_disk = matches!(
            self,
            Self::SlowDisk | Self::HungDisk | Self::CrashInJob | Self::FailedSync | Self::FullDisk
        );
        !needs_disk && !self.destroys_data()
    }

    /// Whether it reaches every shard, whoever its victim is.
    pub fn is_cluster_wide(self) -> bool {
        let is_the_arbiters =
            matches!(self, Self::ArbiterDown | Self::ArbiterSlow | Self::ArbiterLossy | Self::ArbiterLate);
        is_the_arbiters
            || Self::OF_ONE_VOTER.contains(&self)
            || matches!(self, Self::Surge | Self::GatewayStall)
    }

    /// How often it strikes, compared with the other faults of a run.
    pub fn weight(self) -> u32 {
        match self {
            Self::Kill | Self::PowerCut | Self::Pause => 4,
            Self::Rollback | Self::Corruption | Self::Drain | Self::FewerReplicas => 2,
            Self::Isolation | Self::OneWay | Self::PartialCut | Self::CrashInJob | Self::Blackout => 2,
            Self::VoterCut | Self::VoterRollback | Self::VoterWipe => 2,
            _ => 1,
        }
    }
}
