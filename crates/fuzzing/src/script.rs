//! What happens to a live cluster: traffic, deaths and returns, which set the scene, and edits.

use arbitrary::Arbitrary;
use wire::Grid;

use crate::cluster::{Ambush, Channel, Cluster};
use crate::edit::Edit;
use crate::folder::{self, File};

const GRIDS: [(u8, u8); 3] = [(2, 1), (3, 1), (2, 2)];
const MOST_STEPS: usize = 24;
/// Long enough for a forgery to be logged, applied, and cut by a change of epoch.
const AFTERMATH_SLOTS: u8 = 16;

#[derive(Arbitrary, Debug)]
pub struct Script {
    grid: u8,
    steps: Vec<Step>,
}

#[derive(Arbitrary, Debug)]
enum Step {
    Run {
        slots: u8,
        lane: u8,
        requests: u8,
    },
    Kill(u8),
    Restart {
        node: u8,
        wiped: bool,
    },
    /// Edits a file of node `which`, or else the message that follows `which` others.
    Meddle {
        which: u8,
        file: File,
        edits: Vec<Edit>,
    },
}

pub fn play(script: Script, channel: Channel) {
    let (replicas, shards) = GRIDS[usize::from(script.grid) % GRIDS.len()];
    let mut cluster = Cluster::serving(Grid { replicas, shards });
    let aftermath = Step::Run { slots: AFTERMATH_SLOTS, lane: 0, requests: 1 };
    for step in script.steps.into_iter().take(MOST_STEPS).chain([aftermath]) {
        match step {
            Step::Run { slots, lane, requests } => {
                for _ in 0..=slots % 32 {
                    cluster.submit(cluster.pick(lane), requests % 16);
                    cluster.run_slot();
                }
            }
            Step::Kill(node) => _ = cluster.kill(cluster.pick(node)),
            Step::Restart { node, wiped } => {
                let node = cluster.pick(node);
                if wiped {
                    cluster.kill(node).wipe();
                }
                cluster.restart(node);
            }
            Step::Meddle { which, file, edits } if channel == Channel::Folder => {
                let node = cluster.pick(which);
                folder::forge(cluster.kill(node), file, &edits);
                cluster.restart(node);
            }
            Step::Meddle { which, edits, .. } => {
                cluster.ambush = Some(Ambush { channel, after: which % 32, edits });
            }
        }
    }
    cluster.survey();
}
