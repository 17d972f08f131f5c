//! What happens to a live cluster: some traffic, the meddling, and then whatever might expose its harm.

use arbitrary::Arbitrary;
use types::Grid;

use crate::cluster::{Ambush, Channel, Cluster, tuning};
use crate::edit::Edit;
use crate::folder::{self, File};

const GRIDS: [(u8, u16); 3] = [(2, 1), (3, 1), (2, 2)];
/// With longer scripts the fuzzer spends its time on new schedules, and hardly any on edits.
const MOST_STEPS: usize = 5;
/// Leaves a checkpoint with every kind of part, and some entries behind it.
const PRELUDE: Step = Step::Run { slots: 7, sequencer: 0, requests: 12 };
/// Long enough for a forgery to be logged, applied, and cut by a change of epoch.
const AFTERMATH: Step = Step::Run { slots: 12, sequencer: 1, requests: 1 };

#[derive(Arbitrary, Debug)]
pub struct Script {
    grid: u8,
    meddling: Meddling,
    steps: Vec<Step>,
}

#[derive(Arbitrary, Debug)]
enum Step {
    Run { slots: u8, sequencer: u8, requests: u8 },
    Kill(u8),
    Restart(u8),
    Meddle(Meddling),
}

#[derive(Arbitrary, Debug)]
struct Meddling {
    first: Edit,
    after: u8,
    sweep: u8,
    node: u8,
    wiped: bool,
    file: File,
    more: Vec<Edit>,
}

pub fn play(script: Script, channel: Channel) {
    let (replicas, shards) = GRIDS[usize::from(script.grid) % GRIDS.len()];
    let mut cluster = Cluster::serving(Grid::new(replicas, shards), tuning());
    let chosen = script.steps.into_iter().take(MOST_STEPS);
    for step in [PRELUDE, Step::Meddle(script.meddling)].into_iter().chain(chosen).chain([AFTERMATH]) {
        match step {
            Step::Run { slots, sequencer, requests } => {
                for _ in 0..=slots % 16 {
                    cluster.submit(cluster.pick(sequencer), requests % 16);
                    cluster.run_slot();
                }
            }
            Step::Kill(node) => _ = cluster.kill(cluster.pick(node)),
            Step::Restart(node) => cluster.restart(cluster.pick(node)),
            Step::Meddle(meddling) => meddle(&mut cluster, channel, meddling),
        }
    }
    cluster.survey();
}

/// Only frames flow all the time. The other channels are used when a node comes back.
fn meddle(cluster: &mut Cluster, channel: Channel, meddling: Meddling) {
    let Meddling { first, after, sweep, node, wiped, file, more } = meddling;
    let (node, edits) = (cluster.pick(node), [vec![first], more].concat());
    if channel == Channel::Folder {
        folder::forge(cluster.kill(node), file, &edits);
    } else {
        cluster.ambush = Some(Ambush { channel, after: after % 8, sweep: sweep.saturating_sub(128), edits });
    }
    if channel == Channel::Transfer && wiped {
        cluster.kill(node).wipe();
    }
    if channel != Channel::Frames {
        cluster.restart(node);
    }
}
