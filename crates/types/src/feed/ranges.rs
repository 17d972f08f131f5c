//! Exactly which entries a replica's feed has, and what one replica lacks of another's.

use serde::{Deserialize, Serialize};

use crate::Slot;

/// An unbroken run of entries. Each end is the slot of an entry, or zero for the start of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The entry before its first.
    pub after: Slot,
    /// Its last entry, or `after` if it has none yet.
    pub through: Slot,
}

/// What a replica's files have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges {
    /// Oldest first, with a gap between every two.
    pub runs: Vec<Run>,
    /// `feed_bytes` leaves it no space for the entries up to this slot, or they are its parent's.
    pub dropped_through: Slot,
    /// The archiver has confirmed the entries up to this slot.
    pub archived: Slot,
    /// Whether some of those files are known to be damaged, so that it may have less.
    pub is_damaged: bool,
}

impl Ranges {
    /// Those of a replica that keeps no feed.
    pub fn without_space() -> Self {
        Self { dropped_through: Slot::NEVER, ..Self::default() }
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.runs.iter().all(|run| run.after == run.through)
    }

    /// What it lacks and has space for, oldest first. Whatever follows its newest run is no gap: its log has that.
    pub fn gaps(&self) -> impl Iterator<Item = Run> {
        let ends = std::iter::once(Slot(0)).chain(self.runs.iter().map(|run| run.through));
        let gaps = ends.zip(&self.runs).map(|(end, next)| Run { after: end, through: next.after });
        gaps.filter_map(|gap| gap.within(Run { after: self.dropped_through, through: Slot::NEVER }))
    }

    /// The parts of its gaps that `theirs` could fill, oldest first.
    pub fn lacking_of(&self, theirs: &Self) -> impl Iterator<Item = Run> {
        self.gaps().flat_map(|gap| theirs.runs.iter().filter_map(move |run| run.within(gap)))
    }

    /// Whether it has every entry of `theirs`, in files that are not known to be damaged, or has no space for it.
    pub fn covers(&self, theirs: &Self) -> bool {
        let has_begun = !self.runs.is_empty() || self.dropped_through == Slot::NEVER;
        theirs.is_empty() || has_begun && !self.is_damaged && self.lacking_of(theirs).next().is_none()
    }
}

impl Run {
    /// The entries that it shares with `other`, if there are any.
    pub fn within(self, other: Self) -> Option<Self> {
        let (after, through) = (self.after.max(other.after), self.through.min(other.through));
        (after < through).then_some(Self { after, through })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ranges(dropped_through: u64, runs: &[(u64, u64)]) -> Ranges {
        let runs = runs.iter().map(|&(after, through)| Run { after: Slot(after), through: Slot(through) });
        Ranges { runs: runs.collect(), dropped_through: Slot(dropped_through), ..Ranges::default() }
    }

    #[test]
    fn a_replica_lacks_just_what_another_has_of_its_gaps() {
        let (ours, theirs) = (ranges(0, &[(10, 20), (50, 60)]), ranges(0, &[(5, 30), (40, 45), (55, 90)]));
        let lacking: Vec<_> = ours.lacking_of(&theirs).collect();
        assert_eq!(lacking, ranges(0, &[(5, 10), (20, 30), (40, 45)]).runs);
    }

    #[test]
    fn one_entry_is_enough_to_be_short_unless_there_is_no_space_for_it() {
        let theirs = ranges(0, &[(9, 100)]);
        assert!(!ranges(0, &[(10, 100)]).covers(&theirs));
        assert!(ranges(10, &[(10, 100)]).covers(&theirs) && Ranges::without_space().covers(&theirs));
        assert!(!ranges(10, &[(10, 20), (21, 100)]).covers(&theirs));
        assert!(!Ranges { is_damaged: true, ..theirs.clone() }.covers(&theirs));
        assert!(!Ranges::default().covers(&theirs));
    }
}
