# A 40 ms pause: wait it out, or evict at once

**Replaced by [fast-failover.md](fast-failover.md):** a pause of 40 ms now evicts, and gateways are as quick as nodes.

A node that is silent for `crash_after` slots is evicted. At 50 a 40 ms pause is waited out. At 4, which is K + 1,
the paused replica is evicted, and rejoins from the log. Eviction should be the quicker, as the others need not wait.

`bench --scenario pause`, 2x2 nodes, 4M accounts, 2,000 gateways, 3M/s, 3 ms turns, 4 s, on a shared 32-core VM that
ran nothing else meanwhile. Every check was clean, and nothing was refused.

| `crash_after` | Real pause | Longest wait | p99 of the run | Evicted | Serving after SIGCONT | Copied |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 41.0 ms | 73.8 ms | 26.5 ms | 0 | 9 ms | nothing |
| 50 | 40.7 ms | 77.3 ms | 30.7 ms | 0 | 6 ms | nothing |
| 4 | 42.8 ms | **106.3 ms** | 28.4 ms | 2 | 34 ms | no state, 4.1 MB of log |

Eviction was the slower, in its one run, and broke the limit of 100 ms. The reasons are argued, not traced. Half of
the gateways are at home on the paused replica, and have 60 ms of patience, so they wait for it anyway. It then wakes
to find itself evicted, and turns them away. So they fail over after the pause, and the readmission stalls everybody
once more. Eviction could win only if gateways were as quick to doubt a node as nodes are.

False evictions, in steady load with `crash_after = 4`: none in the measured 6 s of one run (p99 9.2 ms), nor in the
20 s of another (7.5 ms). But the second had reached epoch 4 before its measuring began, so it had changed members
three times while it started, opened its accounts or warmed up. Single turns of the core thread took up to 5.6 ms
under overload and 28 ms in a failover, and either would count as a crash. On separate machines even 50 has evicted
healthy nodes (separate-machines.md).

**The default stays at 50.** It costs a real crash 46 ms more between nodes, but the gateways of a silent node wait 60 ms
in any case. Both ways are values of one setting, so there was no loser to remove. The runs were recorded in `0e660d4`.

## The turns after a pause

Reading the door's pacer showed that a pause looks like a lull to it: one window with few messages ended the turns,
just as the backlog arrived. A period now shortens only after eight windows in a row. It made no measurable
difference: the first row is from before the change, and the second from after.
