# The doctor

## The problem

`crash_after` and the slot were chosen on our machines. An operator's may stall for longer, and would find out by evictions.

## How to measure links

| Option (reasoned only) | |
| --- | --- |
| Time TCP handshakes to the peers | Needs nobody at the other end, but says nothing of UDP, of the MTU or of silences. |
| Have nodes answer probes on the `frames` port | Useless before nodes run, and that port now never replies to a stranger. |
| Read the nodes' counters | Useless before nodes run, and needs the operator's key on every host. |
| **Doctors probe each other at the numbers of the `transfer` ports, which are free for UDP** | One way for both cases. It must be started on every host. |

The probes leave from the thread whose wake-ups are measured, so a link's longest silence includes the peer's stalls, as a node would see them.

Our first version showed a round trip of 0.61 ms on loopback. It sent its probes and then did its 0.3 ms of work, and the kernel woke the
other doctor on the same core. Working first gave 0.04 ms.

## Trying the advice

Two replicas of one shard at 30,000 requests a second for 15 s, with r1s0 handicapped just as the doctor had been. One run each, on a
machine that was busy with builds. The first rule was: a slot that holds the usual wake-up, and `crash_after` twice the longest stall.

| r1s0 has | The doctor saw it late by p50, max | Slot, crashed after | Epochs without r1s0 | Waits p50, p99 |
| --- | --- | --- | --- | --- |
| 20 ms of CPU in every 200 | 47, 158 ms | 1, 50 ms | 10 | 2, 1,141 ms |
| | | 1, 320 ms, as advised | 0 | 77, 186 ms |
| One core, with 12 busy loops at nice -20 | 15, 73 ms | 1, 50 ms | 4 | 3, 85 ms |
| | | 1, 152 ms, as advised | 6 | 3, 323 ms |
| The same again | 28, 83 ms | 1, 176 ms, as advised | 8 | 3, 98 ms |
| | | 8, 176 ms, as advised for a new cluster | 3 | 20, 1,720 ms |
| | | 1, 352 ms | 0, but 3 without the healthy r0s0 | 359 ms, and 7% unanswered |

So **the rule was wrong for a starved host**. On a shared core a node's many threads wait far longer than the doctor's one, and where
patience did end the evictions, it made every request wait for the sick node. The doctor also blamed the disk for syncs that had only waited for
the core. Now a host whose usual wake-up is over 5 ms late gets one warning, not to run a node there, and the usual timing.

The last row was a weakness of the protocol, since fixed ([bugs.md](../bugs/early-bugs.md)): the starved node's late frames looked like skew, and with only two nodes the
healthy one declared itself unfit. We saw it in that one run.

For a host that is healthy but stalls now and then, the rule holds, and a test keeps it so: a doctor is stopped for 400 ms three times, and a
node that is stopped likewise is evicted with the usual `crash_after` but not with the advised one.

Not tried: loss and a path that drops long packets on a real link, since this kernel has no `netem`. Unit tests cover the arithmetic. The
margin of two is a guess.
