//! Where a reader stopped, together with the history that it had read.
//!
//! A position is only a slot and a place, and a history that was given up may have used the same ones. A reader gets a slot only once
//! every shard has shown an entry in it or after it. Two logs agree up to that entry if it is of the same [branch](types::Branch) in both. So
//! those branches, one for each shard, name all that the reader has read. A shard that was split off later has no part in that, so
//! a split changes no bookmark.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;
use std::str::FromStr;

use types::feed::FeedPosition;
use types::{Branch, Digest, Malformed, Slot};

use super::Followed;

/// A digest of what every shard had decided up to some slot. It changes only when a shard's epoch does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryId(pub [u8; HistoryId::BYTES]);

impl HistoryId {
    /// As many as a binary record has to spare.
    pub const BYTES: usize = 5;

    pub(super) fn of<'a>(branches: impl IntoIterator<Item = &'a Branch>) -> Self {
        let words = branches.into_iter().flat_map(|branch| [branch.first.slot.0, branch.first.digest.0]);
        let digest = Digest::default().then(&words.flat_map(u64::to_le_bytes).collect::<Vec<_>>());
        Self(*digest.0.to_le_bytes().first_chunk().expect("a digest is longer"))
    }
}

/// A position that says which history it is of, written `SLOT.PLACE@HISTORY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    /// Where it is.
    pub position: FeedPosition,
    /// What came up to the end of that slot.
    pub history: HistoryId,
}

impl Bookmark {
    /// Where a reader that has the change at this bookmark goes on.
    #[must_use]
    pub fn next(self) -> Self {
        Self { position: self.position.next(), ..self }
    }
}

impl Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.position, hex::encode(self.history.0))
    }
}

impl FromStr for Bookmark {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        const FORM: Malformed =
            Malformed("a bookmark is SLOT.PLACE@HISTORY, with ten hexadecimal digits at the end");
        let (position, digits) = text.split_once('@').filter(|(it, _)| it.contains('.')).ok_or(FORM)?;
        let mut history = [0; HistoryId::BYTES];
        hex::decode_to_slice(digits, &mut history).map_err(|_| FORM)?;
        let position = position.parse().ok().filter(|it: &FeedPosition| it.is_within_slot()).ok_or(FORM)?;
        Ok(Self { position, history: HistoryId(history) })
    }
}

/// Makes the bookmarks of the changes that one reader returns.
#[derive(Debug)]
pub struct Bookmarks {
    followed: Followed,
    /// The last that was worked out, and the slots for which it is known to hold.
    latest: Option<(HistoryId, RangeInclusive<Slot>)>,
}

impl Bookmarks {
    pub(super) fn new(followed: Followed) -> Self {
        Self { followed, latest: None }
    }

    /// The bookmark of a change that the reader has just returned.
    pub fn of(&mut self, position: FeedPosition) -> Bookmark {
        let slot = position.slot;
        self.latest.take_if(|(_, slots)| !slots.contains(&slot));
        let (history, _) = self.latest.get_or_insert_with(|| {
            let branches = self.followed.reaching(slot);
            let end = branches.iter().map(|branch| branch.through).min().unwrap_or(slot);
            (HistoryId::of(&branches), slot..=end)
        });
        Bookmark { position, history: *history }
    }
}

#[cfg(test)]
mod tests {
    use types::{Point, ShardId};

    use super::*;
    use crate::feed::merge::tests::request;

    fn branch(first: u64, digest: u64, through: u64) -> Branch {
        Branch { first: Point { slot: Slot(first), digest: Digest(digest) }, through: Slot(through) }
    }

    #[test]
    fn two_histories_give_a_position_the_same_bookmark_only_before_any_shard_parts() {
        let bookmarks = |later_branch| {
            let followed = Followed::default();
            followed.add(ShardId(0), Slot(0), Some(branch(1, 1, 99)));
            followed.add(ShardId(1), Slot(0), Some(branch(1, 2, 10)));
            followed.extend(ShardId(1), &[later_branch]);
            let mut bookmarks = Bookmarks::new(followed);
            [10, 11, 30].map(|slot| bookmarks.of(request(slot, 0, 0)))
        };
        let (one, other) = (bookmarks(branch(20, 3, 99)), bookmarks(branch(20, 4, 99)));
        assert_eq!([0, 1, 2].map(|index| one[index] == other[index]), [true, false, false]);
        assert_eq!(one.map(|it| it.to_string().parse()), one.map(Ok));
    }

    #[test]
    fn a_child_has_a_part_only_in_the_bookmarks_after_its_cut() {
        let bookmarks = |child: Option<Branch>| {
            let followed = Followed::default();
            followed.add(ShardId(0), Slot(0), None);
            followed.extend(ShardId(0), &[branch(1, 1, 10), branch(20, 2, 99)]);
            child.inspect(|_| _ = followed.add(ShardId(3), Slot(10), child));
            let mut bookmarks = Bookmarks::new(followed);
            [10, 11, 30].map(|slot| bookmarks.of(request(slot, 0, 0)))
        };
        let (without, with) = (bookmarks(None), bookmarks(Some(branch(20, 3, 99))));
        assert_eq!([0, 1, 2].map(|index| without[index] == with[index]), [true, false, false]);
    }
}
