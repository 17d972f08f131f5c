//! Gathers this part's buckets from every part's history, one at a time, and has each checked.

use std::sync::Mutex;

use anyhow::{bail, ensure};
use check::{Outline, Record, Report, Terms};
use zerocopy::FromBytes;

use super::buckets::BUCKETS;
use super::coordinator::{Call, Reply};
use super::part_group::{Directory, Line, MOST_LINES};
use crate::part::Part;
use crate::progress::{Control, Stage};
use crate::worker_pool::WorkerPool;

/// A record, and what the checker builds for it.
const BYTES_PER_RECORD: u64 = 300;

pub(super) fn examine(
    part: Part,
    directory: &Directory,
    terms: &Terms,
    control: &Control,
) -> anyhow::Result<(Report, Outline)> {
    control.begin(Stage::Checking, Some(part.among(BUCKETS).len() as u64));
    let (cores, most) = (net::host::usable_cores(), net::host::usable_memory() / 2 / BYTES_PER_RECORD);
    let found = Mutex::new((Report::default(), Outline::default()));
    // Twice the cores, because a worker spends half of its time waiting for the network.
    WorkerPool::of((2 * cores).min(MOST_LINES)).work(|hand| {
        let mut lines = directory.lines();
        let (mut records, mut report, mut outline) = (Vec::new(), Report::default(), Outline::default());
        for bucket in hand.share_of(part.among(BUCKETS)).take_while(|_| !hand.is_dismissed()) {
            records.clear();
            // Each bucket begins with another part, or all would call the same one at once.
            let (later, first) =
                lines.split_at_mut(((bucket + bucket / part.count()) % part.count()) as usize);
            first
                .iter_mut()
                .chain(later)
                .try_for_each(|line| fetch(line, bucket, &mut records, most, control))?;
            report = report.merge(check::check_bucket(&records, terms, &mut outline)?);
            control.progress().done += 1;
        }
        let mut found = found.lock().expect("no worker panics");
        found.0 = report.merge(std::mem::take(&mut found.0));
        found.1.merge(&outline);
        Ok(())
    })?;
    Ok(found.into_inner().expect("no worker panics"))
}

/// Adds one part's records of the bucket, unless that makes more than `most`.
fn fetch(
    line: &mut Line,
    bucket: u32,
    records: &mut Vec<Record>,
    most: u64,
    control: &Control,
) -> anyhow::Result<()> {
    for piece in 0.. {
        let Reply::Records { bytes, has_more } = line.call(&Call::Records { bucket, piece }, control)? else {
            bail!("a part did not send its records");
        };
        let read = |bytes| Record::read_from_bytes(bytes).expect("it has a record's length");
        records.extend(bytes.chunks_exact(size_of::<Record>()).map(read));
        ensure!(
            records.len() as u64 <= most,
            "bucket {bucket} has over {most} records, too many to check in this machine's memory; lower --seconds or \
             --hot-share"
        );
        if !has_more {
            break;
        }
    }
    Ok(())
}
