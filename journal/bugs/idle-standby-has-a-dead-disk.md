# `drain` trusted a standby whose disk had died

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent review of the design, on real processes.

**How it showed.** The only spare's disk failed while its shard had no requests. `wait` and `drain` exited with 0, and the shard then decided nothing.

**Cause.** A resting standby writes only when the log has moved, so it never used its disk.

**Fix.** A standby that has written nothing for three of its usual intervals, which is 3 s up to 50 shards, writes and syncs a scratch file. A failure or a hang
then shows as that of any other job. Publishing its manifest again would have needed no new job, but would have changed what it testifies in a cold start.

**Tests.** The scenario `idle-standby-has-a-hung-disk`, and `review/drain_trusts_a_standby_with_a_dead_disk.py`.

**Cost.** At most 17 small syncs a second on a spare, a third of what busy shards cost it. A disk that fails can go unseen for 3 s, and one that hangs for 8 s.
