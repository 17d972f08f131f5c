//! Copying a shard's checkpoint whenever its log needs a base.

use std::collections::VecDeque;
use std::task::Poll;
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use config::Size;
use storage::{Checkpoint, PartId};
use types::{ShardId, Slot};
use volumes::survey::Need;

use super::source::Source;
use super::{BETWEEN_LOOKS, Pace, Run, Trouble};
use crate::backup::BackupError;
use crate::backup::continuous::keeper::Draft;
use crate::backup::files::IN_FLIGHT;
use crate::backup::take::Countdown;

/// While a base is due, the replicas are asked so often whether they have a newer checkpoint.
const BETWEEN_CHECKPOINTS: Duration = Duration::from_secs(2);

pub(super) fn keep_copying(run: &Run, shard: ShardId) -> Result<(), BackupError> {
    let mut source = Source::of(run, shard, run.bytes_per_s);
    while !run.is_over() {
        // What an earlier run wrote last may lie beyond a hole that this one is about to fill.
        let survey = run.survey();
        let has_resumed = survey.tip(shard).is_some_and(|tip| tip.volume.run == run.keeper.run);
        let need = survey.need_for_base(shard).filter(|_| has_resumed);
        if let Some(need) = need {
            copy(run, &mut source, need)?;
            run.survey_afresh();
        }
        thread::sleep(if need.is_some_and(|it| !it.is_first) { BETWEEN_CHECKPOINTS } else { BETWEEN_LOOKS });
    }
    Ok(())
}

/// Adds a base, unless the shard has no checkpoint that would do. It keeps the parts that it has through any outage of the place.
fn copy(run: &Run, source: &mut Source, need: Need) -> Result<(), BackupError> {
    let shard = source.replicas.shard();
    source.replicas.turn_to_oldest_checkpoint(if need.is_first { need.not_before } else { Slot(0) });
    let mut checkpoint = source.ask(|it| it.checkpoint())?;
    if checkpoint.image.applied.slot < need.not_before {
        return Ok(());
    }
    let (draft, mut trouble) = (run.insist(|| Draft::begin(&run.keeper, shard))?, Trouble::default());
    while !make_whole(run, source, &draft, &checkpoint)? {
        let advice = match run.pace {
            Pace::Fixed => "if this lasts, raise --rate".into(),
            Pace::Rising => {
                format!("its bases are now read at up to {} a second", Size(source.double_rate()))
            }
        };
        trouble.warn(&format_args!("a checkpoint of shard {} went while it was copied; {advice}", shard.0));
        checkpoint = source.ask(|it| it.checkpoint())?;
    }
    let (settings, has_archive) = (source.ask(|it| it.settings())?, source.has_archive());
    while !run.is_over() {
        match run.insist(|| draft.seal(&checkpoint, settings, has_archive))? {
            Poll::Pending => thread::sleep(BETWEEN_LOOKS),
            Poll::Ready(None) => break,
            Poll::Ready(Some((base, file))) => {
                run.insist(|| draft.finish(base, &file))?;
                let size = Size(base.bytes.next_multiple_of(1 << 20));
                tracing::info!("shard {} has a base at slot {}, of {size}", shard.0, base.slot);
                break;
            }
        }
    }
    Ok(())
}

/// False if the replica no longer has some part.
fn make_whole(
    run: &Run,
    source: &mut Source,
    draft: &Draft,
    checkpoint: &Checkpoint,
) -> Result<bool, BackupError> {
    loop {
        let lacking = run.insist(|| draft.lacking(checkpoint))?;
        if lacking.is_empty() {
            return Ok(true);
        }
        if !fetch_parts(run, source, draft, lacking)? {
            return Ok(false);
        }
    }
}

fn fetch_parts(
    run: &Run,
    source: &mut Source,
    draft: &Draft,
    mut lacking: Vec<PartId>,
) -> Result<bool, BackupError> {
    let wait = |write: ScopedJoinHandle<_>| write.join().expect("writing a file does not panic");
    thread::scope(|scope| {
        let (mut in_flight, mut countdown) = (VecDeque::new(), Countdown::from_now());
        while let Some(&id) = lacking.last()
            && let Some(part) = source.ask(|it| it.part(id))?
        {
            lacking.pop();
            if in_flight.len() == IN_FLIGHT {
                in_flight.pop_front().map_or(Ok(()), wait)?;
            }
            in_flight.push_back(scope.spawn(move || run.insist(|| draft.put(&part))));
            countdown.report(&lacking, format_args!("to copy from {}", source.replicas.name()));
        }
        in_flight.into_iter().try_for_each(wait).map(|()| lacking.is_empty())
    })
}
