//! Those who read a live cluster, backups and readers of the feed, and the files that the feed is served from.

use arbitrary::Arbitrary;
use protocol::BackupReadRequest;
use storage::PartId;
use types::feed::{Block, Call, Reply};
use types::{Grid, Slot, Tuning};

use crate::cluster::{Ambush, Channel, Cluster, tuning};
use crate::edit::{Edge, Edit};
use crate::folder;

/// A few dozen slots fill several segments, and push out the oldest.
const FEED_BYTES: u64 = 16 << 10;
const MOST_STEPS: usize = 8;
const PRELUDE: Step = Step::Run { slots: 11 };
/// Long enough for a node to come back, and to fill its gaps from the other.
const AFTERMATH: Step = Step::Run { slots: 15 };

/// Each but the first happens to the node with that number.
#[derive(Arbitrary, Debug)]
pub enum Step {
    Run {
        slots: u8,
    },
    Reach(u8),
    Read(u8, Edge),
    BackupCheckpoint(u8),
    BackupPart(u8, u8),
    BackupEntries(u8, Edge),
    /// It restarts with one block of one segment edited.
    Forge {
        node: u8,
        segment: u8,
        block: u8,
        edits: Vec<Edit>,
    },
    /// It restarts with an empty disk, and a message of its transfer is edited.
    Refill {
        node: u8,
        after: u8,
        edits: Vec<Edit>,
    },
}

pub fn call(steps: Vec<Step>) {
    let tuning = Tuning { feed_bytes: FEED_BYTES, ..tuning() };
    let mut cluster = Cluster::serving(Grid::new(2, 1), tuning);
    let chosen = steps.into_iter().take(MOST_STEPS);
    let last_reads = (0..2).map(Step::Reach);
    [PRELUDE]
        .into_iter()
        .chain(chosen)
        .chain([AFTERMATH])
        .chain(last_reads)
        .for_each(|step| take(&mut cluster, step));
}

fn take(cluster: &mut Cluster, step: Step) {
    match step {
        Step::Run { slots } => {
            for sequencer in 0..=slots % 16 {
                cluster.submit(cluster.pick(sequencer), 12);
                cluster.run_slot();
            }
        }
        Step::Reach(node) => {
            if let Some(Reply::Reach(reach)) = cluster.ask_feed(cluster.pick(node), Call::Reach) {
                read(cluster, node, Slot(reach.oldest.0.saturating_sub(1)));
            }
        }
        Step::Read(node, after) => read(cluster, node, Slot(after.value())),
        Step::BackupCheckpoint(node) => cluster.borrow(cluster.pick(node), BackupReadRequest::Checkpoint),
        Step::BackupPart(node, name) => {
            cluster.borrow(cluster.pick(node), BackupReadRequest::Part(PartId::of(&[name])))
        }
        Step::BackupEntries(node, after) => {
            let after = Slot(after.value());
            cluster.borrow(cluster.pick(node), BackupReadRequest::Committed { after, needed: after });
        }
        Step::Forge { node, segment, block, edits } => {
            let node = cluster.pick(node);
            folder::forge_feed(cluster.kill(node), segment, block, &edits);
            cluster.restart(node);
        }
        Step::Refill { node, after, edits } => {
            let node = cluster.pick(node);
            cluster.ambush = Some(Ambush { channel: Channel::Transfer, after: after % 32, sweep: 0, edits });
            cluster.kill(node).wipe();
            cluster.restart(node);
        }
    }
}

/// Whatever its files hold, a node serves only whole blocks, each beginning where the one before it ended.
fn read(cluster: &Cluster, node: u8, after: Slot) {
    let Some(Reply::Page(mut page)) =
        cluster.ask_feed(cluster.pick(node), Call::Read { after, needed: after })
    else {
        return;
    };
    let mut end = None;
    while !page.blocks.is_empty() {
        let Block { head, .. } = Block::take(&mut page.blocks).expect("a page holds whole blocks");
        assert!(end.is_none_or(|end| head.after.slot == end), "a page has a gap");
        end = Some(head.point.slot);
    }
}
