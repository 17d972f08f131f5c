# Draining, moving and changing replicas

## A drain is an ordinary change of epoch

A kill stalls payments for about 100 ms, half of it waiting out `crash_after`. A node that is stopped on purpose can say so.

Who decides that it may go? Options, both only reasoned about:

- *The node, before it seals.* Two copies that get SIGTERM in the same slot each see the other as healthy, and both go.
- *The plan.* It has the sealed reports, and one swap wins. Chosen. The node's own check only picks a good moment.

The draining nodes are dropped before the cuts are taken, so each plan is one that their silence would have given too. The model's
views now include draining nodes, and its ten bounds hold (up to 19.5 million states).

**What should the last copy do?** Leaving after a grace period would end a whole cluster's stop by itself, but then "never without a
copy" has an exception that nobody asked for. So it stays, and whoever wants it gone says so with a second signal. The unit's
`TimeoutStopSec=5` is that signal under systemd, which then shows the unit as timed out. SIGINT and `dev` do not drain.

**A node waits 1.5 s after any admission.** Gateways redial with a back-off of up to 0.5 s, and at leisure for up to 0.9 s. Without the
wait, a restart in turn would send them to a node to which they have no connection. This was reasoned, not measured.

### The stall

`clockwork bench --scenario drain --rate 1M --accounts 5M`, 2x2, a whole replica at once, on 32 cores with no other build or test,
on builds from `9deafc6` to `7c83825`. Sealing after 40 slots was never committed.
The figure is the longest wait of any request, so it includes the usual 3 to 4 ms. No request was refused or unknown.

| Run | Gateways | Longest wait at the drain | p99 of the run | |
| --- | --- | --- | --- | --- |
| Drain | 1,600 | **33.7 ms** | 9.6 ms | The nodes were still touching their memory, on 2.7 cores. |
| No fault | 1,600 | (31.6 ms anywhere) | 19.5 ms | Syncs took up to 22 ms. |
| Drain | 1,800 | 24.0 ms | 6.3 ms | |
| Drain | 2,000 | 20.4 ms | 6.4 ms | |
| Drain | 2,000 | **27.6 ms** | 6.9 ms | |
| Drain, sealing after 40 slots | 2,000 | 32.0 ms | 49 ms | Touching memory again, and syncs of up to 74 ms. |
| Drain, sealing after 40 slots | 2,000 | 30.9 ms | 7.1 ms | |

So the longest wait kept within 25 ms in two runs of four. The guess was that requests which had just been moved then met the seal, 10 slots
later. Waiting 40 slots did not help, so 10 stays, and where the time goes is not known. The next suspects are the burst as a thousand
gateways move at once, and the kernel freeing 22 GB as the processes end. At 10,000 a second on a busy machine, seal to next epoch took 3 to 28 ms in the logs of six drains.

## Restarting in place

A loop of `ssh` and `systemctl restart` needs a login everywhere, and kills a last copy after its timeout. `clockwork restart` has each
node drain and execute its program's path again, so it works the same under systemd, `dev` or nothing. The core thread's priority and
cores would pass to every thread of the new program, so they are put back first.

## The record does not count replicas

The first guess was that `replicas` is in the record and needs a new kind of epoch. It never was: the record names members, and a
node's number does not depend on how many replicas there are. Options, only reasoned about:

- *Put it in the record.* Every node would still need the new addresses from its file, so there would be two things to agree.
- *Edit the file and restart in turn.* That passes through a lone copy, and two replicas with `min_copies = 2` could never gain a third.
- *Follow the file, and let nodes disagree.* Chosen. An unknown node is an unheard one, which the protocol already survives.

One thing was not safe. Rule 10 looked for a shard's last copies in the proposer's own grid, so with a shrunken file a cold start could
overlook a copy that the record names. It now asks the record. The old way is the planted bug `OverlookRemovedCopies`, which the model
catches. The simulator shrinks some or all hosts' files in mid-storm; about 10,000 fresh seeds passed, and 20 of `random_with_drains`.

The built-in arbiter used to let only nodes of its own file's grid swap. It now takes any node's certificate, as etcd in effect does, so it
needs no new file. A removed node can plan nothing, and its certificate is revoked.

## By hand

Each procedure of the runbook but the upgrade between incompatible releases was followed under checked load, with a folder and a copy of the
files for each host, starting processes directly and not through systemd. None of 185,037 requests was refused or unknown. Starting the *old*
machine's process again at the moment of a move got it admitted just before its revocation was read. That was safe, but requests waited 230 ms, so
the runbook disables the old unit. The metrics and the status page kept the grid that a node had started with, which would have raised an alert for
ever after a removal; they follow the file now. So did a test's harness by accident: `tampered_frames` edited the shared file for a moment.
