# A recruit whose replay differed stopped its shard

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to replays.

**How it showed.** After a bit had flipped in a lone replica's memory, the recruited spare found that its replay differed. The shard then began no epoch, and
the runbook's restart did not help.

**Cause.** A node whose replay differs ends its process. A spare must not, as it has other shards' witnesses, so it raised the alarm of members that disagree instead. That alarm is meant to stop the whole shard.

**Fix.** Such a replica sends its shard nothing more, so that its peers see what they would of a process that has ended. It raises an alarm of its own, and `status` points to the right part of the runbook.

**Rejected.** Having it report that it is not ready. A replay can also differ after the replica has been admitted, and a plan may name an unready replica in a cold start.

**Tests.** The scenario `rule-4-recruits-replay-differs`, and `replays/recruit_whose_replay_differs_stops_its_shard.py`.

**Cost.** None.
