# An old disk beside an empty one was believed

Severity: lost data. Status: fixed.

One replica came back with a folder that was two seconds old, and the other with none. The shard served with no operator, and the same money was spent again.

**Cause.** A cold start looked only at the members' disks.

**Fix.** Every node reports the last commit that it has heard of, and a resting standby skips to it once a second, which puts it on its disk. A cold start that falls short of it waits for an operator.

**Tests.** The scenarios `rule-10-standby-refuses-old-disks` and `rule-10-evidence-outlasts-a-power-cut`, and `old_disk_beside_an_empty_one_is_believed.py`. The evidence hid the planted bug of `rule-19-wiped-witness-is-no-empty-stretch`, so that script now also restarts the witness.

**Cost.** A standby writes one manifest a second for each busy shard, and at most 50 a second in all. A cold start waits up to 0.3 s for a spare that is down.

**What is left.** The evidence lags by up to 0.1 s, or a second if the standby has restarted too. To close that, the standby would have to confirm each answer, which makes it a member. This is beyond f.
