# A replica vouched for the witness in its process

Severity: lost data. Status: fixed.

**How it showed.** Only in [the model](../decisions/model-check.md). A node is a recruit and also the member witness of its shard. It answers as that witness, and restarts before its replica has synced the epoch's configuration.
The replica is heard before the witness, and its word lets an old arbiter be caught up to the epoch before.

**Cause.** The replica and the witness of one process each have a configuration. A doubt did without the word of either if the other had the part that the newest configuration expected.

**Fix.** A process vouches only with all that it runs for the shard (Rule 21). A doubt that lasts asks the witness of any replica that says it has one.

**Test.** `a_process_vouches_only_with_both_its_replica_and_its_witness`. The simulator cannot hold up one folder of a process alone.

**Cost.** A doubt may last a second longer.
