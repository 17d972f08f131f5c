//! Where the history goes, how much of it fits there, and its check.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use check::{HistoryFile, Packed, Record, Terms};

use crate::bench::Args;
use crate::bench::machine::Machine;
use crate::bench::setup::Setup;
use crate::bench::units::Bytes;

const MEMORY_FOLDER: &str = "/dev/shm";
const CONFIGURATION_BYTES: u64 = size_of::<Record>() as u64;
/// About what goes to the hottest accounts, which every history records.
const HOTTEST_SHARE: f64 = 0.07;
/// At least this much of generated authorizations is never retried, and so can be packed.
const PLAIN_SHARE: f64 = 0.95;

/// A file with no name, so that not even a crash leaves gigabytes behind.
pub(crate) struct History {
    file: File,
    /// The share of accounts that it records.
    pub share: f64,
    /// Whether it has space for the hottest accounts too.
    pub records_hottest: bool,
    /// How much of it should be touched before the load.
    pub reserve: u64,
    /// Whether the account that takes `--hot-share` is too large to be recorded in full.
    pub packs_hot_account: bool,
}

impl History {
    /// In memory, where it takes nothing from the nodes' disk, unless the disk would hold much more of it.
    pub fn create(args: &Args, setup: &Setup, machine: Machine) -> anyhow::Result<Self> {
        let bytes = |overtime| {
            let requests = setup.requests(overtime);
            (requests + requests.min(setup.accounts.into())) * CONFIGURATION_BYTES
        };
        let most = bytes(setup.likely_overtime());
        // The check takes as much memory again as the history, after the nodes have ended.
        let checkable = machine.memory / 10 * 3;
        let spare_memory = (machine.memory / 10 * 8).saturating_sub(setup.state_bytes());
        let is_sampled =
            most > spare_memory.min(checkable) || args.history_share.is_some_and(|share| share < 1.0);
        let packs_hot_account = setup.hot_share > 0.0 && is_sampled;
        let packed_share = if packs_hot_account { setup.hot_share * PLAIN_SHARE } else { 0.0 };
        let packed = (packed_share * (most / CONFIGURATION_BYTES) as f64) as u64 * Packed::BYTES as u64;
        ensure!(
            packed <= spare_memory,
            "the hot account's answers would take {}, and there is space for {}; lower --seconds, --rate or --hot-share",
            Bytes(packed as f64),
            Bytes(spare_memory as f64)
        );
        let in_memory = (spare_memory - packed)
            .min(net::host::free_disk(Path::new(MEMORY_FOLDER)).unwrap_or(0))
            .min(checkable);
        let on_disk = (machine.disk / 2).saturating_sub(setup.state_bytes()).min(checkable);

        let is_in_memory = in_memory >= most.min(on_disk / 2);
        let (folder, space) =
            if is_in_memory { (MEMORY_FOLDER.into(), in_memory) } else { (args.parent(), on_disk) };
        // These are shares of all requests.
        let others = (1.0 - setup.hot_share) * (1.0 - HOTTEST_SHARE);
        let (hottest, fitting) = (1.0 - others - packed_share, space as f64 / most as f64);
        let records_hottest = fitting >= hottest;
        let (hottest, others) = if records_hottest { (hottest, others) } else { (0.0, hottest + others) };
        let share = if fitting >= hottest + others { 1.0 } else { (fitting - hottest) / others };
        let share = args.history_share.map_or(share, |asked| asked.min(share));
        let reserve = bytes(Duration::ZERO) as f64 * (hottest + others * share);
        let file = tempfile::tempfile_in(&folder)
            .with_context(|| format!("cannot create the history in {}", folder.display()))?;
        Ok(Self {
            file,
            share,
            records_hottest,
            reserve: if is_in_memory { reserve as u64 } else { 0 },
            packs_hot_account,
        })
    }

    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    pub fn read(&self) -> anyhow::Result<HistoryFile> {
        Ok(HistoryFile::open(&self.path())?)
    }

    pub fn check(
        &self,
        setup: &Setup,
        retry_window: Duration,
        packed: Option<&Packed>,
    ) -> anyhow::Result<check::Report> {
        let terms = Terms { retry_window, ..setup.accounts().terms() };
        let history = self.read()?;
        Ok(match packed {
            Some(packed) => check::check_with_packed(history.records(), packed, &terms)?,
            None => check::check(history.records(), &terms)?,
        })
    }
}
