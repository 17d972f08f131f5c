//! What a voter says of its wall clock (Rule 5).
//!
//! Its machine can vouch for an outage even if the process was restarted during it. So each life keeps a note of its count in the kernel's
//! memory, and the next one on that boot goes on from there.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use net::{since_boot, time_asleep};
use serde::{Deserialize, Serialize};
use types::{MachineTime, Moment, Steadiness, UnixTime};

use super::log::{boot_id, decode_half, encode_half};
use crate::timing::{now, wall_clock};

#[derive(Serialize, Deserialize)]
struct Note {
    boot: String,
    since_boot: Moment,
    wall: UnixTime,
    steady_for: Duration,
}

pub(super) struct Clock {
    machine: u32,
    steadiness: Steadiness,
    /// With the boot's ID. A voter can do without.
    note_file: Option<(File, String)>,
}

impl Clock {
    pub fn start(machine: u32, note_file: Option<File>) -> Self {
        let note_file = note_file.zip(boot_id().ok());
        let mut steadiness = Steadiness::new(now(), time_asleep(), wall_clock());
        let note = note_file.as_ref().and_then(|(file, boot)| {
            let (mut file, mut bytes) = (file, Vec::new());
            file.read_to_end(&mut bytes).ok()?;
            decode_half::<Note>(&bytes).filter(|it| it.boot == *boot)
        });
        if let Some(note) = note {
            steadiness.inherit(note.wall, note.steady_for, since_boot() - note.since_boot);
        }
        Self { machine, steadiness, note_file }
    }

    pub fn read(&mut self) -> MachineTime {
        let wall = wall_clock();
        self.steadiness.observe(now(), time_asleep(), wall);
        MachineTime { steady_for: self.steadiness.steady_for(), ..MachineTime::fresh(self.machine, wall) }
    }

    /// It must be called [often](Steadiness::LOOK_EVERY), whether or not anybody asks.
    pub fn watch(&mut self) {
        let MachineTime { time: wall, steady_for, .. } = self.read();
        if let Some((file, boot)) = &self.note_file {
            let note = Note { boot: boot.clone(), since_boot: since_boot(), wall, steady_for };
            _ = encode_half(&note).and_then(|bytes| file.write_all_at(&bytes, 0));
        }
    }
}
