//! A count that is kept for each bucket, so that a split knows each half's at once.

use types::{BucketId, Buckets};

use crate::undo::{Saved, UndoStep};

/// The accounts push the counts out of the cache. So changes are filed so many at a time, and take their misses together.
const FILED_TOGETHER: usize = 4_096;

pub struct Tally {
    /// It is empty until something is filed.
    by_bucket: Vec<u64>,
    unfiled: Vec<(BucketId, i32)>,
    buckets: Buckets,
    own: u64,
    changes: Saved<(BucketId, i32)>,
}

impl Tally {
    pub fn new() -> Self {
        Self {
            by_bucket: Vec::new(),
            unfiled: Vec::new(),
            buckets: Buckets::ALL,
            own: 0,
            changes: Saved::default(),
        }
    }

    /// The sum over the shard's own buckets.
    #[inline(always)]
    pub fn own(&self) -> u64 {
        self.own
    }

    #[inline]
    pub fn add(&mut self, bucket: BucketId, change: i32) {
        if self.buckets.contains(bucket) {
            self.changes.save(|| (bucket, change));
            self.apply(bucket, change);
        }
    }

    #[inline]
    fn apply(&mut self, bucket: BucketId, change: i32) {
        self.own = self.own.strict_add_signed(change.into());
        self.unfiled.push((bucket, change));
        if self.unfiled.len() == FILED_TOGETHER {
            self.file();
        }
    }

    #[inline(never)]
    fn file(&mut self) {
        if !self.unfiled.is_empty() {
            self.by_bucket.resize(BucketId::COUNT, 0);
        }
        for (bucket, change) in self.unfiled.drain(..) {
            let count = &mut self.by_bucket[usize::from(bucket.0)];
            *count = count.strict_add_signed(change.into());
        }
    }

    /// From now on it counts only these buckets. This cannot be undone.
    pub fn narrow(&mut self, buckets: Buckets) {
        self.file();
        self.buckets = buckets;
        self.own = self.by_bucket.iter().skip(buckets.first.0.into()).take(buckets.len()).sum();
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        for (bucket, change) in self.changes.undo_step(undo_step).into_iter().rev() {
            self.apply(bucket, -change);
        }
    }
}
