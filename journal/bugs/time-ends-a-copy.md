# A long pause and one lost disk lost acknowledged payments

Severity: lost data. Status: fixed.

A replica was paused for longer than `replace_after_millis`, and the other then lost its disk before the recruit had its copy. All 6,000 payments of that time were lost. Separate short silences were added up to the same effect.

**Cause.** The silent replica was released at once, so the witness overwrote the log that it needed.

**Fix.** Time now only makes a replica overdue, which starts a replacement. Its disk counts until the shard is whole, until it is seen blank on the same host, or until an operator gives it up. A sealed shard whose witness is full may begin an epoch just to name a recruit, as it would otherwise wait for ever. The old behaviour is `give_up_silent_replicas`, for test clusters, and needs one unbroken silence.

**Tests.** The scenarios `rule-18-time-ends-no-copy`, `rule-18-new-host-ends-no-copy`, `rule-18-operator-gives-up-a-replica` and `witness-fills-before-a-recruit-is-named`, the chaos scenario `time_ends_no_copy`, and `long_pause_and_one_lost_disk_lose_answers.py`. The tests of the old rule keep running with the setting.

**Cost.** One crash can now stop a shard: if no spare has room, or the witness fills before the copy is done, it refuses requests.
