# One destroyed member and a restart of the other wait for an operator

**What is left of this is now [a stated limit](../decisions/remaining-stalls.md),** as it takes more than f failures.

Severity: stall. Status: open.

Both replicas lose power, and one never comes back. The other, the spare and the arbiter run with sound disks, but the shard waits for `clockwork recover accept-loss`, which then loses nothing.

**Test.** `testing/regressions/known/destroyed_replica_and_a_restart_stop_the_shard.py`, which is expected to fail.

## Why no safe fix exists

A shard of two replicas answers once both have synced, and nothing else is on the path of a request. Take two runs that are the same up to a moment T, at which both replicas have the log L.

- In run A, r1s0 is destroyed at T, and r0s0 restarts with its sound disk, which has L.
- In run B, one more payment is synced on both and acknowledged. Then r1s0 is paused, and r0s0 restarts with a disk that has gone back to L.

Each run has one bad disk, and otherwise only a restart or a pause, so both are within the promises. The payment takes a millisecond or two, and no message to the spare or the arbiter need have got through in that time, as the
answer waits for neither. So r0s0, the spare and the arbiter have the same disks and get the same messages in both runs, for as long as the pause lasts. Whatever they do after some time in A, they do in B with a longer pause. If they serve from L, B loses
an acknowledged payment. So they must wait in both, and waiting costs only time.

Evidence that a standby or the arbiter keeps does not help, since it lags: it can show that a disk is old, but never that it is not. Only a third disk that every answer waits for tells the runs apart, such as a witness in every epoch. That is
2f+1 copies of the log for every request, which is the design that this project exists to avoid. A clean shutdown could record its last slot at the arbiter, but a power cut does not.

## Why a voter's receipt is no fix here

A voter that restarts without a reboot [proves from the kernel's memory](voter-restarts-beside-a-dead-machine.md) that its disk is current. A power cut takes that memory, so the two runs above stay the same.
A receipt would help only a replica whose process alone crashes within the milliseconds of a failover, and it would have to be renewed before every answer. That was reasoned, and not built.
