# Voters with slow disks never finished a swap

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A staging of known bugs on real processes: `testing/regressions/known/slow_voters_never_fail_over.py`.

**How it showed.** Two of three voters took 700 ms for a sync. After one replica's crash, nothing was decided in 45 s.

**Cause.** A call and a connection each had a fixed 500 ms. Each new try had a new ballot, and so needed a new sync. Rivals also backed off for less than one sync, and so outbid each other.

**Fix.** The waits follow what the voters show (`register/src/proposer/pace.rs`). After a reply to a call that had timed out, calls get 4 s more for the next 10 s. After two slow writes in a row, rivals back off for a round's time.
The first reply on a fresh connection may also take 4 s more, as a voter that has just shaken hands is not gone.

**Options that were not taken.** A longer fixed timeout, or one that doubles after every failure, would also wait for dead voters and dead connections. Recovery from a short cut would then take seconds.

**Cost.** None while disks are quick. After a voter's pause, a call without a quorum may take 4.5 s to fail. Syncs of over about 2 s still finish no swap.

**Test.** `rivals_get_through_although_most_voters_syncs_outlast_a_call`, which failed before the fix.
