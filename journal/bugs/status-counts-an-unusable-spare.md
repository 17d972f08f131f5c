# `status` and an alert counted a spare that one replica could not use

Severity: false report. Status: fixed.

The link between one replica and the only spare was cut. Nothing said so, and the failure of the other replica stopped the shard.

**Cause.** Both took what any replica heard.

**Fix.** Both take what every serving replica hears, and `status` names the replica that misses a spare.

**Test.** `a_spare_that_only_one_replica_hears_is_no_standby` in `crates/clockwork/tests/command_line/procedures.rs`. The alert has a case in `deploy/alerts.test.yml`.

**Cost.** The fix costs nothing.
