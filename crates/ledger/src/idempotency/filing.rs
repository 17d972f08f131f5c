//! The table's part in a [run](crate::rules) of plain authorizations. It leaves the table just as claiming and remembering each would.

use std::ops::Range;

use super::buckets::{Buckets, Spot};
use super::pages::Appender;
use super::room::Gauge;
use super::{IdempotencyTable, RequestKey, StoredResponse};

/// Remembers timely IDs in the page that is being filled. It must be [finished](Self::finish).
pub struct Filing<'a> {
    /// The Unix milliseconds of the IDs that it takes.
    millis: Range<u64>,
    page: Appender<'a>,
    buckets: &'a mut Buckets,
    gauge: &'a mut Gauge,
    count: usize,
}

impl IdempotencyTable {
    /// For at `most` so many IDs from up to `newest_millis`. `None` if any of them might have to make space, or lie in a hole.
    #[inline(always)]
    pub fn begin_filing(&mut self, now_millis: u64, newest_millis: u64, most: usize) -> Option<Filing<'_>> {
        let timely = self.streams.timely(now_millis);
        let oldest = now_millis.saturating_sub(self.retry_window_millis).max(self.horizon_millis());
        let millis = timely.start().max(&oldest).to_owned()..timely.end().min(&newest_millis) + 1;
        if self.holes.meets(&millis) || !self.buckets.has_space_for_ids(most) {
            return None;
        }
        let Self { pages, buckets, gauge, .. } = self;
        Some(Filing { millis, page: pages.timely_appender()?, buckets, gauge, count: 0 })
    }

    /// Where the search for a key starts. That holds until the [layout](Self::layout) changes.
    #[inline(always)]
    pub fn spot_of(&self, key: &RequestKey) -> Spot {
        self.buckets.spot_of(key)
    }

    /// Brings these into the cache.
    #[inline(always)]
    pub fn fetch(&self, spots: &[Spot]) {
        self.buckets.fetch(spots);
    }

    /// A number that changes whenever a key may have got another [`Spot`].
    #[inline(always)]
    pub fn layout(&self) -> u64 {
        self.buckets.layout()
    }
}

impl Filing<'_> {
    /// False, and nothing has changed, unless the ID is timely, surely new, and fits as things are.
    #[inline(always)]
    pub fn remember_if_new(&mut self, key: &RequestKey, spot: Spot, response: &StoredResponse) -> bool {
        let is_filed = self.millis.contains(&key.id.millis())
            && self.page.has_space_for(response.kind)
            && self.buckets.insert_if_new(spot, key, self.page.next_block());
        if is_filed {
            self.page.append(response);
            self.count = self.count.wrapping_add(1);
        }
        is_filed
    }

    #[inline(always)]
    pub fn finish(self) {
        self.page.finish();
        self.buckets.count_inserted(self.count);
        self.gauge.count_ids(self.count);
    }
}
