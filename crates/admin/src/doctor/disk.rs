//! Syncs like the log's, through the same code: direct writes to space that has been written before.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use net::host::Priority;
use storage::{Access, Disk, DiskFile, FileDisk};

use crate::doctor::Spread;
use crate::doctor::findings::Samples;

const PAGE: usize = 4 << 10;
/// A slot's commands at about a million a second.
const BATCH_BYTES: usize = 16 << 10;
const LOG_BYTES: usize = 4 << 20;
/// A node may be using the disk too, so it is left free for most of the time.
const BETWEEN_SYNCS: Duration = Duration::from_millis(4);

/// A file with no name, so that nothing is left however the doctor ends.
pub struct TrialLog(<FileDisk as Disk>::File);

impl TrialLog {
    pub fn create(folder: &Path) -> anyhow::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let folder =
            folder.ancestors().find(|it| it.is_dir()).context("no part of the folder's path exists")?;
        let create = || {
            let scratch = tempfile::tempdir_in(folder)?;
            anyhow::Ok(Self(FileDisk::open(scratch.path())?.create(
                "trial",
                LOG_BYTES as u64,
                Access::Direct,
            )?))
        };
        create().with_context(|| format!("cannot write in {}; run this as the node's user", folder.display()))
    }

    pub fn sync_until(&self, is_over: &AtomicBool) -> anyhow::Result<Spread> {
        Priority::Urgent.adopt();
        let buffer = vec![0x5a; LOG_BYTES + PAGE];
        let whole = &buffer[buffer.as_ptr().align_offset(PAGE)..][..LOG_BYTES];
        let write = |offset: usize, bytes| {
            self.0.write_at(offset as u64, bytes).and_then(|()| self.0.sync()).context("the disk failed")
        };
        write(0, whole)?;
        let mut syncs = Samples::new();
        for offset in (0..LOG_BYTES).step_by(BATCH_BYTES).cycle() {
            let began = Instant::now();
            write(offset, &whole[..BATCH_BYTES])?;
            syncs.add(began.elapsed());
            if is_over.load(Ordering::Relaxed) {
                break;
            }
            thread::sleep(BETWEEN_SYNCS);
        }
        Ok(syncs.spread().expect("there was at least one sync"))
    }
}
