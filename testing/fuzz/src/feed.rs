//! A ledger's blocks of the feed, on their way to a reader.

use std::collections::BTreeMap;

use client::feed::{Change, Cursor, FeedPosition, Merge};
use ledger::{Ledger, Memory};
use types::feed::Page;
use types::{Entry, Kind, Malformed, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{HASH_KEY, settings};
use crate::edit::{Edit, edited};
use crate::ledgers::{Slot, log};

/// A block's length and checksum.
pub const PREFIX_BYTES: usize = 12;

/// Honest blocks sum to their balances, and a reader survives any others.
pub fn read((edits, slots): (Vec<Edit>, Vec<Slot>)) {
    read_forged(log(&slots), slots.iter().all(Slot::is_honest), &edits);
}

pub fn read_forged(log: impl Iterator<Item = Entry>, is_log_honest: bool, edits: &[Edit]) {
    let mut ledger =
        Ledger::new(ShardId(0), &settings(1), HASH_KEY, &Memory::default()).expect("the budgets are small");
    ledger.leave_trails();
    log.for_each(|entry| ledger.apply(&entry, |_, _| {}));
    let (mut honest, mut forged) = (Vec::new(), Vec::new());
    for trail in ledger.take_trails(usize::MAX) {
        let start = honest.len();
        trail.encode(&mut honest);
        let contents = edited(&honest[start + PREFIX_BYTES..], edits);
        forged.extend((contents.len() as u32).to_le_bytes());
        forged.extend(xxh3_64(&contents).to_le_bytes());
        forged.extend(contents);
    }
    _ = changes(forged);
    _ = changes(edited(&honest, edits));

    let changes = changes(honest).expect("honest blocks can be read");
    if is_log_honest {
        let mut sums = BTreeMap::<_, i64>::new();
        for change in changes {
            if (Kind::LINK_CARD.0..=Kind::UNBLOCK_CARD.0).contains(&change.kind.0) {
                // A card has no balance, even if an account has its key.
                continue;
            }
            let sum = sums.entry(change.account).or_default();
            *sum += change.available_change;
            assert_eq!(*sum, change.balance, "{change:?}");
        }
    }
}

fn changes(blocks: Vec<u8>) -> Result<Vec<Change>, Malformed> {
    let from = FeedPosition::start_of(types::Slot(0));
    let (mut merge, mut changes) = (Merge::new(1, from), Vec::new());
    let page = Page { blocks: blocks.into(), children: None };
    merge.handle(ShardId(0), Cursor::new(from).accept(page)?);
    while merge.poll_slot(&mut changes)? {}
    Ok(changes)
}
