# `restart` waited for the standby that it was meant to cure

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the trials of idle paths](idle-paths-count-untried.md), which had caused it.

**How it showed.** The path to the only spare lost long datagrams. The runbook's cure is a lower `mtu` and a restart, but `restart` waited for a standby for ever, and gave no way out. An upgrade stopped after its first node, although that one had come back.

**Cause.** Having a standby was part of being whole, which `restart` waits for before and after each node.

**Fix.** `restart` gives the standbys 20 s, and then leaves it to the check that every drain gets. That refuses a replica only if its peer would have too few copies, and says so.

**What is left.** The first script demanded that `restart` take the first replica too. That would break CHG-3, as the other replica still sends long datagrams to the witness, and payments would stop. The runbook has that one restarted by its supervisor, and the script follows it.
We thought of having a replica adopt the length of its standby's padding, but a size that two ends copy from each other might never grow again. The `restart` of release 0.3 still waits for a standby, so going back beside such a path takes the supervisor too.

**Tests.** `found/restart_cannot_cure_a_wrong_mtu.py`.

**Cost.** Beside a shard without a standby, each node's restart waits for up to 40 s.
