# A hung ledger thread stalled its shard, and nobody was evicted

Severity: stall. Status: fixed. It was in no release.

**How it showed.** By reading. In the simulator, one replica's lent ledger did not come back. The shard answered nothing for the 30 s that
were watched, and stayed in its epoch, with a healthy replica and a spare at hand.

**Cause.** While the core thread applied every entry, a ledger that stood still silenced its node. Now that node goes on closing slots and
confirming entries, and late results never make a member slow. A loan did count as a job of the disk, but the disk is stuck only when *no* job
ends for 5 s, and the log went on taking the gateways' retries.

**Fix.** A loan that outlasts `hung_after` makes its replica unhealthy. It reports a hung disk, which release 0.2 understands, and logs `ledger_hung`.

**Test.** The scenario `hung-ledger-thread-stalls-its-shard`. `slow-loan-looks-like-a-crash` shows that an entry of 250 ms evicts nobody.

**Cost.** Such a hang stalls the shard for about 1.1 s, as a hung disk does. In release 0.2 it counted as a crash, after at most 50 ms.
