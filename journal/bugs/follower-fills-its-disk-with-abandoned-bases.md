# The follower filled its disk with abandoned bases

Severity: a stop. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of disk faults, on real processes.

**How it showed.** The follower's disk filled while a base was due, and was then freed gradually. Dozens of unfinished bases took all the room, and the follower could not even start again.

**Cause.** Each failed write began a new base, and unfinished ones were swept only after a later one was whole. Packing, which writes, also came before expiry in each round.

**Fix.** A base keeps its parts and repeats only the write that failed. An earlier run's attempts are swept at once. Expiry writes nothing and runs by itself, and a new run takes the room of the old run's file if there is no other.

**Test.** `backup/follower_fills_its_disk_with_abandoned_bases.py` and `backup/follower_cannot_start_on_a_full_disk.py`.
