//! What this machine has to give.

use std::path::Path;
use std::{fmt, fs};

use anyhow::Context;

use crate::bench::units::Bytes;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Machine {
    pub cores: usize,
    pub memory: u64,
    /// Free bytes where the cluster will be.
    pub disk: u64,
}

impl Machine {
    pub fn inspect(folder: &Path) -> anyhow::Result<Self> {
        let disk = fs::create_dir_all(folder).and_then(|()| net::host::free_disk(folder));
        Ok(Self {
            cores: net::host::usable_cores(),
            memory: net::host::usable_memory(),
            disk: disk.with_context(|| format!("cannot use {}; give another --dir", folder.display()))?,
        })
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [memory, disk] = [self.memory, self.disk].map(|bytes| Bytes(bytes as f64));
        write!(f, "{} cores, {memory} of memory and {disk} of free disk", self.cores)
    }
}
