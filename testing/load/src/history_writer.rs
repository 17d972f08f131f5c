//! Writes a history without disturbing what it measures.
//!
//! At peak a history grows by 288 MB a second, often on the nodes' own disk. Left to the page cache, that would
//! be written back in gusts of gigabytes, with the nodes' syncs queued behind them. So it goes out steadily,
//! past the cache, in blocks that keep the disk for under a millisecond, from a thread of its own.
//!
//! Even that doubles what the disk is given. Records may come in any order, so a run can keep as many as it has
//! memory for, and write those last.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::mem;
use std::path::Path;
use std::thread::{self, JoinHandle};

use check::Packed;
use crossbeam_channel::{Receiver, Sender, bounded};
use memmap2::{Advice, MmapMut, MmapRaw};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

use crate::history::Exchange;
use crate::recorder::History;
use crate::traffic::sendings;

/// Whole records and whole pages.
const BLOCK_BYTES: usize = 8192 * Exchange::BYTES;
/// Enough to ride out a disk that stalls for over a second at peak.
const QUEUED_BLOCKS: usize = 512;

/// A mapping, because direct writes need memory that is aligned to a page.
struct Block {
    memory: MmapMut,
    filled: usize,
}

impl Block {
    fn new() -> io::Result<Self> {
        Ok(Self { memory: MmapMut::map_anon(BLOCK_BYTES)?, filled: 0 })
    }
}

/// Blocks that stay in memory until the run is over.
struct Kept {
    blocks: Vec<Block>,
    /// One touched block comes from here for each that may be kept.
    fresh: Receiver<Block>,
}

impl Kept {
    fn within(most_bytes: u64, expected_bytes: u64) -> io::Result<Self> {
        const LEAST_AHEAD: u64 = 16;
        let [most, expected] = [most_bytes, expected_bytes].map(|bytes| bytes / BLOCK_BYTES as u64);
        let (touched, fresh) = bounded(expected.max(LEAST_AHEAD).min(most) as usize);
        let touch = move |_| {
            let mut block = Block::new().ok()?;
            block.memory.fill(0);
            touched.send(block).ok()
        };
        thread::Builder::new().name("load-warmer".into()).spawn(move || (0..most).try_for_each(touch))?;
        Ok(Self { blocks: Vec::new(), fresh })
    }
}

pub(crate) struct HistoryWriter {
    block: Block,
    kept: Option<Kept>,
    full: Sender<Block>,
    spare: Receiver<Block>,
    writer: JoinHandle<io::Result<()>>,
}

impl HistoryWriter {
    /// Replaces whatever is at `path`, and takes `reserve` bytes for it at once.
    pub fn create(path: &Path, reserve: u64) -> io::Result<Self> {
        let file = File::create(path)?;
        if reserve > 0 {
            file.set_len(reserve)?;
            touch(&File::options().read(true).write(true).open(path)?)?;
        }
        let ((full, to_write), (written, spare)) = (bounded(QUEUED_BLOCKS), bounded(QUEUED_BLOCKS));
        let writer = thread::Builder::new()
            .name("load-history".into())
            .spawn(move || write(file, &to_write, &written))?;
        Ok(Self { block: Block::new()?, kept: None, full, spare, writer })
    }

    /// Keeps up to `most_bytes` in memory until `finish`, and starts to touch what is expected of that.
    pub fn keep_in_memory(&mut self, most_bytes: u64, expected_bytes: u64) -> io::Result<()> {
        self.kept = Some(Kept::within(most_bytes, expected_bytes)?);
        Ok(())
    }

    /// After an error, [`HistoryWriter::finish`] tells the cause.
    #[inline]
    pub fn append_record(&mut self, record: &[u8; Exchange::BYTES]) -> io::Result<()> {
        if self.block.filled == BLOCK_BYTES {
            self.begin_block()?;
        }
        let Block { memory, filled } = &mut self.block;
        memory[*filled..][..Exchange::BYTES].copy_from_slice(record);
        *filled += Exchange::BYTES;
        Ok(())
    }

    fn begin_block(&mut self) -> io::Result<()> {
        if let Some(kept) = &mut self.kept
            && let Ok(next) = kept.fresh.try_recv()
        {
            kept.blocks.push(mem::replace(&mut self.block, next));
            return Ok(());
        }
        let next = self.spare.try_recv().or_else(|_| Block::new())?;
        self.full.send(mem::replace(&mut self.block, next)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    pub fn finish(self) -> io::Result<()> {
        let mut rest = std::iter::once(self.block).chain(self.kept.into_iter().flat_map(|kept| kept.blocks));
        // A send fails only if the writer has, and the writer knows why.
        let _ = rest.try_for_each(|block| self.full.send(block).ok());
        drop(self.full);
        self.writer.join().expect("the history's writer does not panic")
    }
}

/// A history, and beside it perhaps the plain requests of one account of generated traffic.
pub(crate) struct PackingHistory {
    pub file: HistoryWriter,
    pub packed: Option<Packed>,
}

impl History for PackingHistory {
    #[inline]
    fn append(&mut self, exchange: &Exchange) -> io::Result<()> {
        let record = exchange.encode();
        let is_packed = sendings(exchange.arrival.id) == 1
            && self.packed.as_mut().is_some_and(|packed| packed.take(&zerocopy::transmute!(record)));
        if is_packed { Ok(()) } else { self.file.append_record(&record) }
    }
}

/// Through a mapping, because writes to one file take turns, and page faults do not.
fn touch(file: &File) -> io::Result<()> {
    const THREADS: usize = 8;
    let map = &MmapRaw::map_raw(file)?;
    let share = map.len().div_ceil(THREADS);
    thread::scope(|scope| {
        let touch = |at| move || map.advise_range(Advice::PopulateWrite, at, share.min(map.len() - at));
        let threads: Vec<_> = (0..map.len()).step_by(share).map(|at| scope.spawn(touch(at))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("advice does not panic"))
    })
}

fn write(mut file: File, to_write: &Receiver<Block>, written: &Sender<Block>) -> io::Result<()> {
    let cached = fcntl_getfl(&file)?;
    // On a pipe the flag means something else, and some file systems refuse it. Those get ordinary writes.
    let is_file = file.metadata()?.is_file();
    let direct = is_file && fcntl_setfl(&file, cached | OFlags::DIRECT).is_ok();
    for mut block in to_write {
        if direct && block.filled < BLOCK_BYTES {
            fcntl_setfl(&file, cached)?;
        }
        file.write_all(&block.memory[..block.filled])?;
        block.filled = 0;
        let _ = written.try_send(block);
    }
    if is_file {
        let end = file.stream_position()?;
        file.set_len(end)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use types::Outcome;

    use super::*;
    use crate::history::tests::exchange;
    use crate::trace::tests::arrival;

    #[test]
    fn the_file_holds_exactly_the_records_whether_or_not_they_fill_a_block() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("history");
        for (count, reserve) in [(20_001, 0), (20_001, 1_000), (8192, 0), (1, 1 << 20), (0, 0)] {
            let exchanges: Vec<_> = (0..count).map(|at| exchange(arrival(at), 1, Outcome::OK)).collect();
            let mut file = HistoryWriter::create(&path, reserve).unwrap();
            exchanges.iter().try_for_each(|exchange| file.append_record(&exchange.encode())).unwrap();
            file.finish().unwrap();
            let expected: Vec<_> = exchanges.iter().flat_map(Exchange::encode).collect();
            assert!(std::fs::read(&path).unwrap() == expected, "{count} records");
        }
    }

    #[test]
    fn records_that_were_kept_in_memory_are_written_too_when_only_some_fit() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("history");
        let mut records: Vec<_> =
            (0..40_000).map(|at| exchange(arrival(at), 1, Outcome::OK).encode()).collect();
        let mut file = HistoryWriter::create(&path, 0).unwrap();
        file.keep_in_memory(2 * BLOCK_BYTES as u64, u64::MAX).unwrap();
        while !file.kept.as_ref().unwrap().fresh.is_full() {
            thread::yield_now();
        }
        records.iter().try_for_each(|record| file.append_record(record)).unwrap();
        assert_eq!(file.kept.as_ref().unwrap().blocks.len(), 2);
        file.finish().unwrap();

        let mut written = std::fs::read(&path).unwrap().as_chunks::<{ Exchange::BYTES }>().0.to_vec();
        written.sort_unstable();
        records.sort_unstable();
        assert!(written == records);
    }

    #[test]
    fn a_full_disk_is_reported() {
        let mut file = HistoryWriter::create(Path::new("/dev/full"), 0).unwrap();
        file.append_record(&exchange(arrival(0), 1, Outcome::OK).encode()).unwrap();
        assert_eq!(file.finish().unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
