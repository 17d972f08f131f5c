//! A replica's log: one thread that writes and syncs every slot whose frames have all arrived.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use memmap2::MmapMut;
use rustix::fs::{OFlags, fcntl_setfl};
use zerocopy::IntoBytes;

use crate::ledger::memory;
use crate::schedule::Schedule;
use crate::wire::Frame;
use crate::worker::Colleagues;

const RING_BYTES: usize = 256 << 20;
const BUFFER_BYTES: usize = 16 << 20;
/// What the product's log takes for a payment.
const COMMAND_BYTES: usize = 18;

/// Gathers frames into slots.
#[derive(Debug, Default)]
pub struct Merge {
    slots: BTreeMap<u64, Vec<Arc<Frame>>>,
    /// How many slots have come out.
    pub merged: u64,
}

impl Merge {
    pub fn add(&mut self, frame: Arc<Frame>) {
        self.slots.entry(frame.slot).or_default().push(frame);
    }

    /// The next slot's frames in their order, once those of all `sources` are there.
    pub fn take(&mut self, sources: usize) -> Option<Vec<Arc<Frame>>> {
        let mut frames = self.slots.first_entry().filter(|it| it.get().len() == sources)?.remove();
        frames.sort_unstable_by_key(|frame| frame.source);
        self.merged += 1;
        Some(frames)
    }
}

pub struct Log {
    file: File,
    buffer: MmapMut,
    position: usize,
}

impl Log {
    /// The ring is written once, so that no sync has to allocate.
    pub fn create(folder: &Path) -> io::Result<Self> {
        let (file, buffer) = (tempfile::tempfile_in(folder)?, memory(BUFFER_BYTES));
        // A file system without direct I/O is only slower.
        _ = fcntl_setfl(&file, OFlags::DIRECT);
        (0..RING_BYTES).step_by(BUFFER_BYTES).try_for_each(|at| file.write_all_at(&buffer, at as u64))?;
        file.sync_all()?;
        Ok(Self { file, buffer, position: 0 })
    }

    /// Returns how many cores it took.
    pub fn run(
        mut self,
        frames: &Receiver<Arc<Frame>>,
        workers: &Colleagues,
        schedule: &Schedule,
    ) -> io::Result<f64> {
        let (mut merge, mut result) = (Merge::default(), Ok(()));
        let cores = schedule.repeat(|now_ns| {
            let arrived =
                frames.recv_timeout(Duration::from_millis(100)).into_iter().chain(frames.try_iter());
            arrived.for_each(|frame| merge.add(frame));
            let whole = Vec::from_iter(std::iter::from_fn(|| merge.take(2 * workers.count())).flatten());
            if !whole.is_empty() {
                result = self.append(&whole).map(|()| workers.tell_durable(merge.merged));
            }
            result.is_ok().then_some(now_ns)
        });
        result.map(|()| cores)
    }

    fn append(&mut self, frames: &[Arc<Frame>]) -> io::Result<()> {
        let mut commands = frames.iter().flat_map(|frame| &frame.commands).peekable();
        while commands.peek().is_some() {
            let (checksum, body) = self.buffer.split_first_chunk_mut().expect("it is large");
            let places = body.as_chunks_mut::<COMMAND_BYTES>().0.iter_mut().zip(&mut commands);
            let length = places.fold(0, |length, (place, command)| {
                place.copy_from_slice(&command.as_bytes()[6..][..COMMAND_BYTES]);
                length + COMMAND_BYTES
            });
            *checksum = xxhash_rust::xxh3::xxh3_64(&body[..length]).to_le_bytes();
            let length = (checksum.len() + length).next_multiple_of(4096);
            let at = if self.position + length > RING_BYTES { 0 } else { self.position };
            self.file.write_all_at(&self.buffer[..length], at as u64)?;
            self.position = at + length;
        }
        self.file.sync_data()
    }
}
