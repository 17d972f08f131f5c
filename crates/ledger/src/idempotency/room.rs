//! How much space the table has left, if it forgets all that it may. Routers divide that among the senders.

use types::IdRoom;

use super::IdempotencyTable;

/// Measuring goes through every bucket of the retry window. It is done this often, and whenever a part may have been taken.
const MEASURE_EVERY_MILLIS: u64 = 50;

/// The last measurement.
#[derive(Default)]
pub struct Gauge {
    room: Option<IdRoom>,
    at_millis: u64,
    ids_since: u64,
}

impl Gauge {
    #[inline]
    pub fn count_ids(&mut self, count: usize) {
        self.ids_since += count as u64;
    }
}

impl IdempotencyTable {
    pub fn room(&mut self, now_millis: u64) -> Option<IdRoom> {
        let Gauge { at_millis, ids_since, .. } = self.gauge;
        let budget = (self.pages.budget() + self.buckets.budget()) as u64;
        if now_millis.abs_diff(at_millis) >= MEASURE_EVERY_MILLIS
            || ids_since * IdRoom::BYTES_FOR_AN_ID > budget / IdRoom::PARTS
        {
            let room = IdRoom::new(budget, self.free_parts(now_millis));
            self.gauge = Gauge { room, at_millis: now_millis, ids_since: 0 };
        }
        self.gauge.room
    }

    /// Of the pages or the buckets, whichever has fewer.
    fn free_parts(&self, now_millis: u64) -> u64 {
        let kept_from = self.buckets.start_of(now_millis.saturating_sub(self.retry_window_millis));
        let free = |budget: usize, taken| budget.saturating_sub(taken) as u64 * IdRoom::PARTS / budget as u64;
        let (mut pages, mut buckets) =
            (self.pages.bytes_from(kept_from), self.buckets.bytes_in(kept_from..u64::MAX));
        for spent in self.spent(now_millis) {
            pages -= self.pages.bytes_of_full(spent.clone());
            buckets -= self.buckets.bytes_in(spent);
        }
        free(self.pages.budget(), pages).min(free(self.buckets.budget(), buckets))
    }
}
