# With three voters, a restart beside a dead machine ends the quorum

Severity: stall. Status: fixed in part. Date: 2027-01-09.

**Who found it.** An independent test of the stated limits.

**How it showed.** A replica and its voter were destroyed, and the shard went on. Seconds later another voter was restarted on its own folder. The shard refused
everything from 5 s on, and needed `recover rebuild-configuration` or the dead machine.

**Cause.** A voter that has restarted may have an old disk, so it [counts for less](../decisions/voters.md) until a record names its new life. The dead voter is
dropped only after `replace_after_millis`.

**Fix.** A process that restarts without a reboot now proves that its log is current (Rule V9). Each life keeps a digest of its log, a receipt, in `/dev/shm`. The next life that
reads a log with that digest is its heir, and counts like it. The rule about old disks is the same for every other voter.

| What could be put back | Why that makes no heir |
| --- | --- |
| The folder, from a copy or a disk's snapshot | Its digest is another. |
| The folder and a copy of the receipt | Each receipt states the boot, and the inode of a new file. |
| A copy of the folder, beside the running voter | A receipt is for one folder, which that voter has locked. |
| A whole machine with its memory | Nothing on that machine can tell, and the promises have always excluded it. A receipt expires after a minute by the wall clock, which narrows it. |

The last row is a little wider than it was. An image that was taken while the voter ran was always harmful. One from the first minute after the voter's end now is too, if the voter starts
before the clock is set. The model shows that stale read (`two_heirs_of_one_life_read_a_stale_record`). The other voters cannot prevent it, since the one that is misled has never heard of the first heir.

**Rejected.** The first design had the new process take the old incarnation, so that no message would change. But a folder and its receipt can be left behind while the voter runs on another
host or as release 0.3. That life would come back already named, and would escape Rule V2. Its steward would also use ballots twice. A new incarnation leaves all of that as it was.

**A wrong guess.** An heir first kept only its last forebear, and those that its own records name. A seeded run with quick restarts stalled for good at its second seed, and passes now that an heir keeps the last 32 as well.
Another steward can propose a record that names a life which dies before it stores that record.

**What is left, and why no safe fix exists.** The quorum still ends after a reboot, in a new container, or if the voter stays down for over a minute. Take two runs with the voters A, B and C.

- In the first, A dies, and B's machine reboots with its sound disk.
- In the second, A and B choose a record while C hears nothing. Then A is paused, and B's machine reboots with its disk from before.

Each has at most one old disk. B and C have the same disks, memory and messages in both, so they must act alike, and going on forks the second. Only something on B's machine that outlives a reboot and cannot go back would tell the runs apart,
such as a counter in hardware. If every choice waited for C, one paused voter would stop every failover. Dropping A sooner shortens the window, but cannot close it, and a dropped voter no longer helps when it returns. Five voters outlast all of this.

A full `/dev/shm` caused the same stall after a plain restart, which has [its own fix](voter-leaves-no-receipt-in-full-memory.md).

**Tests.** `a_voter_that_restarts_beside_a_dead_one_keeps_the_quorum_unless_its_folder_has_gone_back`, five tests of receipts in `arbiter/src/voter/log`, and two seeded tests of heirs in `register`.
The voters' model has five more searches, with heirs, old disks and folders that were left behind. They hold in 4,208,462 states. `known/voter_restart_beside_a_dead_machine_stops_the_shard.py` holds, and
`known/voter_reboot_beside_a_dead_machine_stops_the_shard.py` is expected to fail.

**Cost.** Two small files are made in memory for each sync of a voter. That is on a failover's path and on no request's, and was not timed. Older releases skip the new field, and count an heir as restarted.
