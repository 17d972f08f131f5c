//! How a run goes wrong.

use std::fmt;

/// What a run is held to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// The answers keep every promise, as gateways saw them and as nodes gave them.
    History,
    /// Replicas apply one log, which no cut shortens, and reach one state.
    Replicas,
    /// Any f machines could be destroyed, and the other disks would have every answer (Rules 16 to 19).
    Copies,
    /// Ledger time never runs backward, and never jumps on one clock's word.
    LedgerTime,
    /// Every request is answered exactly once.
    AnsweredOnce,
    /// A router's in-flight limits count exactly the requests that it has admitted and not yet answered.
    Admission,
    /// Only an incarnation that the configuration names decides anything.
    Membership,
    /// An alarm is raised, or a process stops, exactly when there is cause.
    Alarms,
    /// Every message can be read by its receiver.
    Messages,
    /// The feed has every decided change once, in order, and sums to the balances.
    Feed,
    /// Transfers neither make nor lose money, and every one of them ends.
    Conservation,
    /// A data folder holds the log and a few checkpoints.
    DiskUse,
    /// Faults within the bounds cause no refusal and no change of epoch.
    Calm,
    /// A replica takes each of a router's attempts at most once.
    TakenOnce,
    /// While no fault is beyond its bound, the slot clocks of all shards stay within the skew bound.
    Skew,
    /// Faults within one shard cause no change of epoch, refusal or stall in another.
    Independence,
    /// The cluster serves whenever it can.
    Progress,
    /// Nothing happens that a script forbids.
    Forbidden,
    /// No assertion fails.
    Panic,
}

/// The first check that a run failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Which.
    pub check: Check,
    /// The evidence.
    pub what: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.check, self.what)
    }
}

/// Why a run ends before its scenario does.
#[derive(Debug)]
pub enum Halt {
    Failed(Failure),
    /// A race left a shard with no good disk in its last epoch, so nothing more is promised.
    BeyondAssumption,
}

impl Halt {
    /// For a run that has no excuse to end early.
    pub fn into_failure(self) -> Failure {
        match self {
            Self::Failed(failure) => failure,
            Self::BeyondAssumption => {
                Failure { check: Check::Progress, what: "no good disk is left".to_owned() }
            }
        }
    }
}

/// The result of anything that moves the world on, or checks it.
pub type Step<T = ()> = Result<T, Halt>;

/// Fails a check.
macro_rules! fail {
    ($check:ident, $($what:tt)+) => {
        return Err($crate::failure::Halt::Failed($crate::Failure {
            check: $crate::Check::$check,
            what: format!($($what)+),
        }))
    };
}

/// Fails a check unless the condition holds.
macro_rules! demand {
    ($holds:expr, $($failure:tt)+) => {
        if !$holds {
            $crate::failure::fail!($($failure)+);
        }
    };
}

pub(crate) use {demand, fail};
