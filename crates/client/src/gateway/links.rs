//! A gateway's links, under small numbers of its own.
//!
//! A gateway knows only a few dozen of a cluster's routers, so that neither its memory nor the cost of a request
//! grows with the cluster. A set of links is then one word.

use std::ops::{BitAnd, BitOr, Index, IndexMut, Sub};
use std::time::Duration;

use types::NodeId;

use super::link::Link;

/// The most routers that a gateway ranks. As many links again may be left over from earlier grids.
pub const MAX_CANDIDATES: usize = u64::BITS as usize / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkSet(u64);

impl LinkSet {
    pub const EMPTY: Self = Self(0);

    pub fn contains(self, link: LinkId) -> bool {
        self.0 >> link.0 & 1 != 0
    }

    pub fn with(self, link: LinkId) -> Self {
        Self(self.0 | 1 << link.0)
    }

    pub fn without(self, link: LinkId) -> Self {
        Self(self.0 & !(1 << link.0))
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    pub fn iter(mut self) -> impl Iterator<Item = LinkId> {
        std::iter::from_fn(move || {
            let lowest = (!self.is_empty()).then(|| LinkId(self.0.trailing_zeros() as u8))?;
            self = self.without(lowest);
            Some(lowest)
        })
    }

    pub fn filter(self, mut keep: impl FnMut(LinkId) -> bool) -> Self {
        self.iter().filter(|&link| keep(link)).collect()
    }
}

impl FromIterator<LinkId> for LinkSet {
    fn from_iter<I: IntoIterator<Item = LinkId>>(links: I) -> Self {
        links.into_iter().fold(Self::EMPTY, Self::with)
    }
}

impl BitAnd for LinkSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for LinkSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for LinkSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

/// At most one link to each node.
#[derive(Debug, Default)]
pub struct Links(Vec<Link>);

impl Links {
    pub fn all(&self) -> LinkSet {
        (0..self.0.len() as u8).map(LinkId).collect()
    }

    /// The link to `node`, if it is one of `among`.
    pub fn find(&self, among: LinkSet, node: NodeId) -> Option<LinkId> {
        among.iter().find(|&link| self[link].node() == node)
    }

    /// The link to each of `nodes`. A new one takes the place of one that is no longer needed, but not of an `open` one.
    pub fn assign(&mut self, nodes: &[NodeId], open: LinkSet, patience: Duration) -> Vec<LinkId> {
        assert!(nodes.len().max(open.len()) <= MAX_CANDIDATES, "every link has a bit in a set");
        let mut unneeded = (self.all() - open).filter(|link| !nodes.contains(&self[link].node())).iter();
        // A node may get another link than it once had, and no name of a connection may come twice.
        let serial = self.0.iter().map(Link::serial).max().unwrap_or(0);
        let link_to = |&node| {
            self.find(self.all(), node).unwrap_or_else(|| {
                let link = Link::new(node, serial, patience);
                if let Some(place) = unneeded.next() {
                    self[place] = link;
                    return place;
                }
                self.0.push(link);
                LinkId(self.0.len() as u8 - 1)
            })
        };
        nodes.iter().map(link_to).collect()
    }
}

impl Index<LinkId> for Links {
    type Output = Link;

    fn index(&self, link: LinkId) -> &Link {
        &self.0[usize::from(link.0)]
    }
}

impl IndexMut<LinkId> for Links {
    fn index_mut(&mut self, link: LinkId) -> &mut Link {
        &mut self.0[usize::from(link.0)]
    }
}
