//! The clusters that have cleared a file: this one, and those that it was restored from.
//!
//! A backup may be taken after `recover accept-loss` and before the file is run again. Only the old shards' copies of a batch's
//! marker then show that rows are lost, so each cluster notes what the next needs to find and count those.

use types::ClusterId;

use super::marker::{Marker, Markers};

/// Each note is written so many times, which all but surely puts one on a shard that has lost nothing.
const COPIES: usize = 24;

/// Stands for a cluster, and says how many shards it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout(u64);

impl Layout {
    pub fn shards(self) -> usize {
        usize::from(self.0 as u16)
    }

    /// The names from which its shards take their copies of a batch's marker.
    pub fn names(self, batch: Marker) -> impl Iterator<Item = Marker> {
        let series = format!("copy in {:016x}", self.0);
        (0..).map(move |index| batch.word(&series, index))
    }
}

#[derive(Debug)]
pub struct Layouts {
    pub own: Layout,
    /// Oldest first.
    pub earlier: Vec<Layout>,
}

impl Layouts {
    pub fn new(cluster: ClusterId, shards: u16) -> Self {
        Self { own: Layout(cluster.0 << u16::BITS | u64::from(shards)), earlier: Vec::new() }
    }

    /// Finds the earlier ones of the file whose first batch has this marker.
    pub fn read(&mut self, file: Marker, ledger: &mut impl Markers) -> anyhow::Result<()> {
        while let Some(noted) = ledger.read_all(&self.next_note(file))?.into_iter().flatten().next()
            && Layout(noted.value) != self.own
        {
            self.earlier.push(Layout(noted.value));
        }
        Ok(())
    }

    /// Adds this cluster to those that were read.
    pub fn claim(&self, file: Marker, ledger: &mut impl Markers) -> anyhow::Result<()> {
        if self.needs_copies() {
            ledger.claim_all(&self.next_note(file).map(|marker| (marker, self.own.0)))?;
        }
        Ok(())
    }

    /// A lone shard loses a marker together with its rows. It needs copies only to take the place of an earlier cluster's.
    pub fn needs_copies(&self) -> bool {
        self.own.shards() > 1 || !self.earlier.is_empty()
    }

    fn next_note(&self, file: Marker) -> [Marker; COPIES] {
        std::array::from_fn(|index| file.word(&format!("cluster {}", self.earlier.len()), index))
    }
}
