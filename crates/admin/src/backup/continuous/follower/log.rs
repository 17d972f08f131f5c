//! Following one shard's log. One thread fetches and another writes, so that what has been fetched is saved even as the cluster dies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use types::{Entry, Point, ShardId, Slot};
use volumes::names::Name;
use volumes::tail::{File, Tail};

use super::Run;
use super::source::Source;
use crate::backup::BackupError;

const BETWEEN_SEGMENTS: Duration = Duration::from_millis(250);
const BETWEEN_FETCHES: Duration = Duration::from_millis(50);
/// A shard that has been idle for this long is asked for an entry (Rule 15), as only that shows how far it has got.
const LONGEST_SILENCE: Duration = Duration::from_millis(100);
/// A replica that brings none for this long may be cut off from the others, and not know it.
const STANDSTILL: Duration = Duration::from_millis(500);
const QUEUED_RANGES: usize = 8;
const SEGMENTS_IN_FLIGHT: usize = 8;

enum Fetched {
    /// The entries that follow go on from this one.
    Start(Tail),
    Entries(Vec<Entry>),
}

/// Returns the thread that writes, which ends with the run.
pub(super) fn start(run: &Arc<Run>, shard: ShardId) -> JoinHandle<()> {
    let (sender, receiver) = mpsc::sync_channel(QUEUED_RANGES);
    run.spawn(format!("fetch-{}", shard.0), move |run| keep_fetching(run, shard, &sender));
    run.spawn(format!("write-{}", shard.0), move |run| keep_writing(run, shard, &receiver))
}

/// Why a log is not fetched further.
enum Break {
    /// No replica's log goes on from it, for this reason.
    Gap(String),
    /// Some of what has been written is gone.
    Hole,
    WriterEnded,
}

fn keep_fetching(run: &Run, shard: ShardId, writer: &SyncSender<Fetched>) -> Result<(), BackupError> {
    let (mut source, age) = (Source::of(run, shard, u64::MAX), run.retention.volume_age());
    let resume = || run.insist(|| run.keeper.resume(shard, age));
    let mut resumed = resume()?;
    loop {
        let tail = match resumed.take() {
            Some(tail) => tail,
            None => {
                source.replicas.turn_to_oldest_checkpoint(Slot(0));
                Tail::at(age, source.ask(|it| it.checkpoint())?.image.applied)
            }
        };
        let (end, begun) = (tail.end(), run.keeper.new_id(shard));
        tracing::info!("following shard {} from slot {}", shard.0, end.slot);
        let has_hole = || run.survey().tip(shard).is_some_and(|tip| tip.volume > begun && tip.is_cut_off());
        if writer.send(Fetched::Start(tail)).is_err() {
            return Ok(());
        }
        match fetch_after(end, &mut source, writer, has_hole)? {
            Break::Gap(why) => {
                tracing::warn!(
                    "the backup has a gap in shard {}, until a new base is copied: {why}",
                    shard.0
                );
            }
            Break::Hole => resumed = resume()?,
            Break::WriterEnded => return Ok(()),
        }
    }
}

fn fetch_after(
    mut end: Point,
    source: &mut Source,
    writer: &SyncSender<Fetched>,
    has_hole: impl Fn() -> bool,
) -> Result<Break, BackupError> {
    let mut moved_at = Instant::now();
    while !has_hole() {
        let needed = if moved_at.elapsed() >= LONGEST_SILENCE { end.slot.next() } else { Slot(0) };
        let (range, mut seen) = (source.ask(|it| it.entries_after(end.slot, needed))?, end);
        let why = match range {
            None => "the nodes have overwritten their log",
            Some(range)
                if !range.entries.iter().all(|it| it.follows(std::mem::replace(&mut seen, it.point))) =>
            {
                "a loss was accepted, and the log has changed"
            }
            Some(range) => {
                if seen != end {
                    (end, moved_at) = (seen, Instant::now());
                } else if moved_at.elapsed() >= STANDSTILL {
                    source.replicas.turn_to_next();
                }
                if writer.send(Fetched::Entries(range.entries)).is_err() {
                    return Ok(Break::WriterEnded);
                }
                if range.is_level {
                    thread::sleep(BETWEEN_FETCHES);
                }
                continue;
            }
        };
        if !source.find_log_after(end) {
            return Ok(Break::Gap(format!("{why} after slot {}", end.slot)));
        }
    }
    Ok(Break::Hole)
}

fn keep_writing(run: &Run, shard: ShardId, fetched: &Receiver<Fetched>) -> Result<(), BackupError> {
    thread::scope(|scope| {
        let (mut tail, mut flushed_at) = (None::<Tail>, Instant::now());
        let (mut new_id, mut in_flight) = (|| run.keeper.new_id(shard), VecDeque::new());
        loop {
            let next = fetched.recv_timeout(if in_flight.is_empty() {
                BETWEEN_FETCHES
            } else {
                BETWEEN_FETCHES / 5
            });
            let is_over = run.is_over() || matches!(next, Err(RecvTimeoutError::Disconnected));
            let mut files: Vec<File> = Vec::new();
            match (next, &mut tail) {
                (Ok(Fetched::Start(new)), _) => {
                    files.extend(tail.replace(new).into_iter().flat_map(|mut old| old.flush(&mut new_id)));
                }
                (Ok(Fetched::Entries(entries)), Some(tail)) => {
                    files.extend(entries.into_iter().flat_map(|entry| tail.take(entry, &mut new_id)));
                }
                _ => {}
            }
            let is_due = is_over || flushed_at.elapsed() >= BETWEEN_SEGMENTS;
            if let Some(tail) = tail.as_mut().filter(|tail| is_due && tail.has_unwritten()) {
                files.extend(tail.flush(&mut new_id));
                flushed_at = Instant::now();
            }
            // The catalog learns of them in order, and so never sees a hole that is about to be filled.
            let settle = |in_flight: &mut VecDeque<(Name, thread::ScopedJoinHandle<_>)>, most: usize| {
                while in_flight.len() > most || in_flight.front().is_some_and(|(_, it)| it.is_finished()) {
                    let (name, write) = in_flight.pop_front().expect("it has one");
                    let written: Result<(), BackupError> =
                        write.join().expect("writing a file does not panic");
                    written.map(|()| run.keeper.catalog().add(name))?;
                }
                Ok::<_, BackupError>(())
            };
            for (name, bytes) in files {
                if matches!(name, Name::Segment(_)) {
                    settle(&mut in_flight, SEGMENTS_IN_FLIGHT - 1)?;
                    let write = move || run.insist(|| run.keeper.write(&name.to_string(), &bytes));
                    in_flight.push_back((name, scope.spawn(write)));
                } else {
                    settle(&mut in_flight, 0)?;
                    run.insist(|| run.keeper.add(name, &bytes))?;
                }
            }
            settle(&mut in_flight, if is_over { 0 } else { SEGMENTS_IN_FLIGHT })?;
            if is_over {
                return Ok(());
            }
        }
    })
}
