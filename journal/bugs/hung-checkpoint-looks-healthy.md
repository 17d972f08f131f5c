# A replica with one hung file looked healthy, and stopped its shard

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of storage, with a preloaded library that hangs one call on a checkpoint's file.

**How it showed.** The replica's log filled, so it throttled the whole shard to 7% of its load. Once the log was full, it said that its disk was hung, sealed, was "healthy again", and was named again. That went on for 114 epochs beside a ready spare, while `status` exited with 0.

**Cause.** Three signs of health were renewed by something other than the work that was waiting.

| Sign | What renewed it | What it is now |
| --- | --- | --- |
| The disk gets on with its jobs. | Any call or job that ended, such as a sync of the log. | The age of the oldest call that has not ended. |
| The log waits for space. | A seal, or a new configuration. | The time since it first lacked space, until it takes an entry or the checkpoint ends. |
| The node serves. | Any new epoch. | The time for which something has waited for a commit, through any number of epochs. |

So the replica now makes way 5 s after its call hangs, which is usually long before it would throttle anything.

**Rejected.** Timing each job. Loading an old state or copying a log is one job of minutes, and on a busy host a job may wait long for a thread. Neither is the disk's fault.

**Tests.** `one_call_that_waits_is_no_progress_however_many_others_end`, `a_full_log_that_waits_for_its_own_disk_stays_hung_through_a_seal`, and the scenario `hung-checkpoint-beside-a-sound-log`.
In `testing/regressions/storage`: `hung_replica_is_healthy_again_at_each_seal.py` and `stuck_checkpoint_throttles_the_shard.py`. The third row has no test of its own, as no known fault still changes the epoch without end.

**Cost.** None on a request's path. One call that takes over 5 s now marks a disk as hung although others end meanwhile.

## A disk that was only slow for checkpoints

**How it showed.** With 1.5 s for each call, under half of the load was decided for 16 of 30 s, the replica stayed, and `status` named nothing.

**Cause.** A member was slow only if it was late for slots. One that throttles the shard is on time for the few that remain.

**Fix.** A member also counts as late once it has throttled the shard to 1/64 of its frames for `hung_after`, unless the replica that judges it has throttled meanwhile too. It then makes way like any slow replica.
An overload fills both logs, so it evicts nobody.

**Rejected.** A shorter limit for each call. Any limit leaves a disk that is just within it.

**Tests.** The scenarios `slow-checkpoint-throttles-alone` and `slow-checkpoints-on-both-replicas`, and `membership/slow_checkpoint_disk_throttles_the_shard.py`.

**Cost.** The shard is throttled for over a second before the replica makes way, and again whenever that is tried anew, at intervals that double from 5 s to 320 s.
