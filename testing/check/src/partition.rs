//! Splits histories into buckets of whole accounts, which can be checked side by side.

use rayon::prelude::*;

use crate::Record;

/// An ordinary bucket is about this long, so that it is sorted and checked within a core's cache.
const BUCKET_RECORDS: usize = 1 << 15;
const MOST_BUCKETS: usize = 1 << 12;

/// A record with its sort key beside it, as comparing through the pointer would miss the cache.
#[derive(Clone, Copy)]
pub(crate) struct Filed<'a> {
    pub account: u64,
    /// The high half, then the low. `None` for reads, whose ID means nothing.
    pub id: Option<[u64; 2]>,
    pub record: &'a Record,
}

/// All records of some accounts, in the pieces in which the threads found them.
pub(crate) struct Bucket<'a>(Vec<Vec<&'a Record>>);

impl<'a> Bucket<'a> {
    pub fn len(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    /// The records by account and ID. One hot account can be half of a history, so this is parallel too.
    pub fn sorted(self) -> Vec<Filed<'a>> {
        let records = self.0.concat();
        let file = |&record: &&'a Record| {
            let id = (!record.kind.is_read()).then_some([record.id_high, record.id_low]);
            Filed { account: record.account, id, record }
        };
        let mut filed: Vec<_> = records.par_iter().with_min_len(BUCKET_RECORDS).map(file).collect();
        filed.par_sort_unstable_by_key(|filed| (filed.account, filed.id));
        filed
    }
}

/// Takes only the accounts that are `wanted`.
pub(crate) fn by_account<'a>(
    histories: &[&'a [Record]],
    wanted: impl Fn(u64) -> bool + Sync,
) -> Vec<Bucket<'a>> {
    let records: usize = histories.iter().map(|history| history.len()).sum();
    let count = (records / BUCKET_RECORDS).clamp(1, MOST_BUCKETS);
    let chunk = records.div_ceil(rayon::current_num_threads()).max(BUCKET_RECORDS);
    let scatter = |chunk: &'a [Record]| {
        let mut pieces = vec![Vec::new(); count];
        for record in chunk.iter().filter(|record| wanted(record.account)) {
            let hash = record.account.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            pieces[hash as usize % count].push(record);
        }
        pieces
    };
    let scattered: Vec<_> =
        histories.par_iter().flat_map(|history| history.par_chunks(chunk)).map(scatter).collect();

    let mut buckets: Vec<_> = (0..count).map(|_| Bucket(Vec::new())).collect();
    for pieces in scattered {
        for (bucket, piece) in buckets.iter_mut().zip(pieces) {
            bucket.0.push(piece);
        }
    }
    buckets
}
