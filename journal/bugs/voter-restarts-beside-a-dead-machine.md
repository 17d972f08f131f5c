# With three voters, a restart beside a dead machine ends the quorum

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of the stated limits.

**How it showed.** A replica and its voter were destroyed, and the shard went on. Seconds later another voter was restarted on its own folder. The shard refused
everything from 5 s on, and needed `recover rebuild-configuration` or the dead machine.

**Cause.** A voter that has restarted may have an old disk, so it [counts for less](../decisions/voters.md) until a record names its new life. The dead voter is
dropped only after `replace_after_millis`.

**Fix.** None has been tried. The rule about old disks must stay. A process that restarts without a reboot could perhaps prove that its disk is current, from a
count of its writes that the kernel's memory keeps. After a reboot nothing could. With five voters the shard goes on.

**Tests.** `known/voter_restart_beside_a_dead_machine_stops_the_shard.py` is expected to fail.

**Cost.** None.
