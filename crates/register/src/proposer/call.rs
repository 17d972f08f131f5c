//! What a proposer can be asked for, and the record that each call would put after the current one.

use std::collections::BTreeSet;

use bytes::Bytes;
use types::{Configuration, MachineTime, SlotMark, UnixTime};

use crate::quorum::most_tolerance;
use crate::record::{configuration_in, versions_in};
use crate::{DiskId, Record, Seat, VoterId, value_of};

/// Is given a new value and then the current one. No value may follow itself.
pub type Follows = fn(&[u8], &[u8]) -> bool;

/// One call. Each is safe to repeat, and ends with the record that is then current.
#[derive(Clone, Debug, Hash)]
pub enum Call {
    /// Changes nothing.
    Read,
    /// Changes nothing either, but gets the promises for a change that is about to be called for, unless it has them.
    Prepare,
    /// Stores `value`, if it follows the current one.
    Swap {
        /// The new value.
        value: Bytes,
        /// Whether it does.
        follows: Follows,
    },
    /// Begins the chain, if every voter of the cluster file replies and none has a record (V6).
    Begin {
        /// The first value.
        value: Bytes,
        /// As in [`Record::f`].
        f: u8,
    },
    /// Begins a new generation of it on every voter of the cluster file. It is for a quorum that is gone for good.
    Rebuild {
        /// The first value.
        value: Bytes,
        /// As in [`Record::f`].
        f: u8,
        /// The operator's wall clock.
        time: UnixTime,
        /// If the chain has a quorum after all, it is replaced only if `value` follows what it has.
        follows: Follows,
    },
    /// Drops a voter, unless that would leave too few.
    Remove {
        /// Which.
        voter: VoterId,
        /// The f of the operator's cluster file. The record's may be higher, from before a replica set was removed.
        f: u8,
    },
    /// Names a steward's own voter, and brings f up to date.
    Tend(Upkeep),
    /// Drops silent voters and names those that reply, as one survey has found them.
    Reseat {
        /// The seats that the survey judged. A record with any others is left alone.
        from: Vec<Seat>,
        /// What takes their place.
        to: Vec<Seat>,
    },
}

impl Call {
    /// The swap of a shard's configuration.
    pub fn swap(next: &Configuration) -> Self {
        Self::Swap {
            value: value_of(next),
            follows: |next, current| compare(next, current, Configuration::succeeds),
        }
    }

    /// The swap of the cluster's record. It succeeds only on the very revision from which `value` was made.
    pub fn swap_cluster(value: Bytes) -> Self {
        let follows: Follows = |next, current| matches!([next, current].map(versions_in), [Some(next), Some(current)] if current.revision.checked_add(1) == Some(next.revision));
        Self::Swap { value, follows }
    }

    /// The rebuilding of a shard's chain from the `newest` configuration that its processes know.
    pub fn rebuild(newest: &Configuration, f: u8, time: UnixTime) -> Self {
        let follows: Follows = |newest, current| {
            compare(newest, current, |newest, current| {
                newest.epoch > current.epoch || (newest.is_at_odds_with(current) && !newest.is_reservation())
            })
        };
        Self::Rebuild { value: value_of(newest), f, time, follows }
    }

    /// The rebuilding of the cluster's chain. One that has a quorum is replaced only if its version in use is earlier.
    pub fn rebuild_cluster(value: Bytes, f: u8, time: UnixTime) -> Self {
        let follows: Follows = |next, current| {
            let [next, current] = [next, current].map(|it| Some(versions_in(it)?.version_in_use));
            next > current
        };
        Self::Rebuild { value, f, time, follows }
    }

    /// What it wants in place of `current`, but for the rank.
    pub(super) fn change(&self, current: &Record) -> Option<Record> {
        let mut next = current.clone();
        match self {
            Self::Read | Self::Prepare | Self::Begin { .. } | Self::Rebuild { .. } => {}
            Self::Swap { value, follows } if follows(value, &current.value) => next.value = value.clone(),
            Self::Swap { .. } => {}
            Self::Remove { voter, f } => {
                next.f = next.f.min(*f);
                next.drop_seat(*voter);
            }
            Self::Reseat { from, to } if *from == current.seats && to.len() >= current.fewest_seats() => {
                next.seats.clone_from(to)
            }
            Self::Reseat { .. } => {}
            Self::Tend(upkeep) => upkeep.apply(&mut next),
        }
        (next != *current).then_some(next)
    }
}

fn compare(next: &[u8], current: &[u8], test: fn(&Configuration, &Configuration) -> bool) -> bool {
    matches!([next, current].map(configuration_in), [Ok(next), Ok(current)] if test(&next, &current))
}

/// What a voter wants of every record.
#[derive(Clone, Debug, Hash)]
pub struct Upkeep {
    /// That it is named in this life. So recovery, replacement and growth are one act.
    pub seat: Seat,
    /// The voters that survey it. It takes a new seat only if they have most of the others. So a voter that has been replaced or removed,
    /// or that nobody reaches, stays out, whatever its own cluster file says.
    pub surveyors: BTreeSet<DiskId>,
    /// The f of its cluster file. It lowers a record's only when the voter names itself, so that two files cannot take turns.
    pub f: u8,
}

impl Upkeep {
    /// Whether `record` is as the voter wants it.
    pub(crate) fn is_met_by(&self, record: &Record) -> bool {
        let mut wanted = record.clone();
        self.apply(&mut wanted);
        wanted == *record
    }

    fn apply(&self, record: &mut Record) {
        let Seat { peer, life } = &self.seat;
        let others = record.others(peer.id).count();
        let inviting = record.others(peer.id).filter(|it| self.surveyors.contains(&it.life.disk)).count();
        let has_moved = inviting > 0 && record.seat(peer.id).is_some_and(|it| it.life.disk == life.disk);
        if !(record.lists(peer) || 2 * inviting > others || others == 0 || has_moved) {
            return;
        }
        if !record.names(&self.seat) {
            record.put(self.seat.clone());
            record.f = record.f.min(self.f);
        }
        record.f = record.f.max(self.f.min(most_tolerance(record.seats.len())));
    }
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outcome {
    /// What it found.
    pub found: Found,
    /// The wall clocks of the voters that replied during the call, one for each machine.
    pub clocks: Vec<MachineTime>,
    /// The furthest of their marks.
    pub mark: Option<SlotMark>,
}

/// What a call found.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Found {
    /// This record was the latest at some instant during the call.
    Current(Record),
    /// Most voters replied, and none that did has a record. That never means a new cluster.
    Missing,
    /// Too few voters replied in time. A change may still have been made, or may be made later.
    NoQuorum,
}
