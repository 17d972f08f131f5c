//! A history from which the records of one bucket of accounts can be read back without reading the rest.
//!
//! The file is an ordinary history, whose records may come in any order. Here they come in runs of one bucket,
//! and an index in memory says where each run is.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::history::Exchange;
use crate::history_writer::HistoryWriter;
use crate::recorder::History;

/// Of ten minutes at the peak, a bucket has two million records, which one small machine can check.
pub(super) const BUCKETS: u32 = 1024;
/// Long enough for a disk to read at its full speed.
const RUN_RECORDS: usize = 1024;
const RUNS_PER_PIECE: usize = 16;

#[derive(Default)]
struct Bucket {
    waiting: Vec<[u8; Exchange::BYTES]>,
    /// In records from the start of the file.
    runs: Vec<Range<u64>>,
}

pub(super) struct BucketWriter {
    writer: HistoryWriter,
    reader: File,
    buckets: Vec<Bucket>,
    written: u64,
}

impl BucketWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        let (writer, buckets) =
            (HistoryWriter::create(path, 0)?, (0..BUCKETS).map(|_| Bucket::default()).collect());
        Ok(Self { writer, reader: File::open(path)?, buckets, written: 0 })
    }

    fn write_run(&mut self, bucket: usize) -> io::Result<()> {
        let Bucket { waiting, runs } = &mut self.buckets[bucket];
        let first = self.written;
        self.written += waiting.len() as u64;
        runs.push(first..self.written);
        waiting.drain(..).try_for_each(|record| self.writer.append_record(&record))
    }

    pub fn finish(mut self) -> io::Result<Buckets> {
        // A failure is told by the writer.
        let _ = (0..self.buckets.len()).try_for_each(|bucket| self.write_run(bucket));
        self.writer.finish()?;
        let runs = self.buckets.into_iter().map(|bucket| bucket.runs).collect();
        Ok(Buckets { file: self.reader, runs, records: self.written })
    }
}

impl History for BucketWriter {
    /// Neighbours fall in different buckets, which keeps the hottest accounts apart.
    #[inline]
    fn append(&mut self, exchange: &Exchange) -> io::Result<()> {
        let index = (exchange.arrival.account.0 % u64::from(BUCKETS)) as usize;
        let Bucket { waiting, runs } = &mut self.buckets[index];
        waiting.push(exchange.encode());
        // The first runs differ in length, or all buckets would come to be written in one gust.
        let length = if runs.is_empty() { index % RUN_RECORDS + 1 } else { RUN_RECORDS };
        if waiting.len() < length { Ok(()) } else { self.write_run(index) }
    }
}

/// A finished history.
pub(super) struct Buckets {
    file: File,
    runs: Vec<Vec<Range<u64>>>,
    pub records: u64,
}

impl Buckets {
    /// The records in one piece of a bucket, and whether there is a further piece.
    pub fn read(&self, bucket: u32, piece: usize) -> io::Result<(Vec<u8>, bool)> {
        let runs = self.runs.get(bucket as usize).ok_or(io::ErrorKind::InvalidInput)?;
        let mut pieces = runs.chunks(RUNS_PER_PIECE).skip(piece);
        let mut bytes = Vec::new();
        for run in pieces.next().unwrap_or_default() {
            let filled = bytes.len();
            bytes.resize(filled + (run.end - run.start) as usize * Exchange::BYTES, 0);
            self.file.read_exact_at(&mut bytes[filled..], run.start * Exchange::BYTES as u64)?;
        }
        Ok((bytes, pieces.next().is_some()))
    }
}

#[cfg(test)]
mod tests {
    use types::{AccountId, Outcome};

    use super::*;
    use crate::history::tests::exchange;
    use crate::trace::Arrival;
    use crate::trace::tests::arrival;

    #[test]
    fn a_bucket_gives_back_its_own_records_in_pieces() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let on = |at: u64| Arrival { account: AccountId(5 + at % 3 * 512), ..arrival(at) };
        let exchanges: Vec<_> = (0..30_000).map(|at| exchange(on(at), 1, Outcome::OK)).collect();
        let mut writer = BucketWriter::create(file.path()).unwrap();
        exchanges.iter().try_for_each(|exchange| writer.append(exchange)).unwrap();
        let buckets = writer.finish().unwrap();

        let [(first, true), (second, false)] = [0, 1].map(|piece| buckets.read(5, piece).unwrap()) else {
            panic!("20,000 records make two pieces");
        };
        let expected = exchanges.iter().filter(|exchange| exchange.arrival.account.0 != 517);
        assert!([first, second].concat().into_iter().eq(expected.flat_map(Exchange::encode)));
        assert_eq!(buckets.read(6, 0).unwrap(), (Vec::new(), false));
    }
}
