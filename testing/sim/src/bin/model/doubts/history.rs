//! The epochs that a node or the arbiter has gone through. All states share one copy of each, so that they are small and quick to compare.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::{cmp, fmt, iter, ptr};

use dashmap::DashMap;
use types::{Configuration, Fingerprint};

/// A configuration, and all that it comes from. Its address stands for it.
#[derive(Clone, Copy)]
pub struct History(&'static Link);

struct Link {
    last: Configuration,
    fingerprint: Fingerprint,
    earlier: Option<History>,
}

#[derive(Default)]
pub struct Histories(DashMap<(Option<History>, Configuration), History>);

impl Histories {
    pub fn extend(&self, earlier: Option<History>, last: Configuration) -> History {
        let key = (earlier, last.clone());
        let link = || Link { fingerprint: last.fingerprint(), last, earlier };
        *self.0.entry(key).or_insert_with(|| History(Box::leak(Box::new(link()))))
    }
}

impl History {
    pub fn epochs(self) -> usize {
        self.epoch.0 as usize
    }

    pub fn fingerprint(self) -> Fingerprint {
        self.0.fingerprint
    }

    /// What is left without its last `lost` epochs, if anything is.
    pub fn without(self, lost: usize) -> Option<Self> {
        self.beginnings().nth(lost)
    }

    pub fn starts_with(self, beginning: Self) -> bool {
        self.beginnings().any(|it| it == beginning)
    }

    /// It and all its beginnings, longest first.
    pub fn beginnings(self) -> impl Iterator<Item = Self> {
        iter::successors(Some(self), |it| it.0.earlier)
    }
}

impl Deref for History {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        &self.0.last
    }
}

impl fmt::Debug for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut members: Vec<_> = self.beginnings().map(|it| it.member_set()).collect();
        members.reverse();
        members.fmt(f)
    }
}

impl PartialEq for History {
    fn eq(&self, other: &Self) -> bool {
        ptr::eq(self.0, other.0)
    }
}

impl Eq for History {}

impl Ord for History {
    fn cmp(&self, other: &Self) -> cmp::Ordering {
        ptr::from_ref(self.0).cmp(&ptr::from_ref(other.0))
    }
}

impl PartialOrd for History {
    fn partial_cmp(&self, other: &Self) -> Option<cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for History {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        ptr::hash(self.0, hasher);
    }
}
