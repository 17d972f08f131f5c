# A batch was marked as done after a loss had taken its rows

Severity: wrong money. Status: fixed.

**How it showed.** `recover accept-loss` gave up a batch's rows after the run had confirmed them. The run marked the batch as done, and took that back a moment later. Had it been killed in between, or had the
shard stopped again, every later run would have called the lost rows `done_before`.

**Cause.** The mark did not depend on the history in which the rows had been confirmed.

**Fix.** The request says when that was, and under the fifth rules a shard refuses it if it has begun an epoch since. The run then checks the lineage again before it repeats the request (`Poster::finish`).

**Test.** `a_batch_whose_rows_are_lost_just_before_its_end_is_never_marked_as_done`, in `command_line/clear.rs`. A full pipe holds the run at that step.

**Cost.** One more round after a change of epoch. The shard goes by slots, so the run still checks afterwards, for a survivor whose clock is behind by more than the whole outage.
