//! Waiting for the archive, so that a caller who has an answer is not told that there was none.

use std::time::Duration;

use archive::{Coverage, TIME_TO_ARCHIVE, format_time};
use client::Reply;
use tokio::time::{Instant, sleep};
use types::{AccountId, Kind, Outcome, RequestId, Slot};

use super::Problem;
use crate::archived::Unanswered;
use crate::caller::Caller;
use crate::order::Order;

/// A request is usually decided within this long of the time in its key. Until the archive is past that, a lookup that
/// misses waits for the archive to catch up.
const USUAL_DELAY_MILLIS: u64 = 60_000;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// What one look has found, and how far the archive reached then.
type Seen<T> = Result<(T, Coverage), Unanswered>;

/// Whatever has been answered for this account has an earlier position than a read that is sent now.
pub async fn present_slot(caller: &Caller, account: AccountId) -> Result<Slot, Problem> {
    match caller.send(Order::read(Kind::READ, account).request()).await {
        Reply::Decided(read) => Ok(read.position.slot),
        _ => Err(Problem::of(Outcome::UNAVAILABLE)),
    }
}

/// Looks again and again, until `take` is content with what it is shown.
pub async fn look_until<T, U, F: Future<Output = Seen<T>>>(
    look: impl Fn() -> F,
    take: impl Fn(T, Coverage) -> Option<U>,
) -> Result<U, Problem> {
    let deadline = Instant::now() + TIME_TO_ARCHIVE;
    loop {
        let (found, coverage) = look().await?;
        if let Some(taken) = take(found, coverage) {
            return Ok(taken);
        } else if Instant::now() >= deadline {
            let detail =
                format!("the archive has only reached {}; try again", format_time(coverage.through.time));
            return Err(Problem::of(Outcome::ARCHIVE_BEHIND).saying(detail));
        }
        sleep(BETWEEN_LOOKS).await;
    }
}

/// What `look` finds once that `has_it`, or once the archive has got far enough to say that `account` had nothing under `id`.
pub async fn look_for_id<T, F: Future<Output = Seen<T>>>(
    caller: &Caller,
    account: AccountId,
    id: RequestId,
    look: impl Fn() -> F,
    has_it: impl Fn(&T) -> bool,
) -> Result<(T, Coverage), Problem> {
    let (found, coverage) = look().await?;
    if has_it(&found) || coverage.through.time.millis() > id.millis() + USUAL_DELAY_MILLIS {
        return Ok((found, coverage));
    }
    // While that shard is down, the archive can still come to have it from another.
    let present = present_slot(caller, account).await;
    let end = *present.as_ref().unwrap_or(&Slot::NEVER);
    let take = |found, coverage: Coverage| {
        (has_it(&found) || coverage.through.slot >= end).then_some((found, coverage))
    };
    look_until(look, take).await.map_err(|problem| present.err().unwrap_or(problem))
}
