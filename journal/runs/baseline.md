# The baseline

The first whole version is commit `fff2825`, tagged `baseline`. It has slots, failover, checkpoints and rejoining, and
no encryption. Confirmations and results wait for the next slot's frame.

Later versions are timed against it, alternately and at least three times each, by one command that both have:

    cargo build --release && testing/harness/scripts/staircase

It gives each of several rates a fresh two-replica cluster, 2,000 gateways, 10 million accounts and a fresh seed,
checks every answer, and prints the highest rate whose p99 stayed within 10 ms.

## Its figures

A 32-core virtual machine (AMD EPYC) that ran nothing else, shared by both replicas, the arbiter and the load tool.
One shard, 4 million accounts, 6 s a run (`DURATION=6 ACCOUNTS=4000000`). Three runs of each, all checked clean.

| Gateways | Offered a second | p50, ms | p99, ms | Longest, ms | Cores of both nodes |
| --- | --- | --- | --- | --- | --- |
| 100 | 500,000 | 4.2, 4.1, 4.1 | **6.5, 6.3, 6.5** | 10, 11, 12 | 2.7 to 2.9 |
| 100 | 1,000,000 | 5.0, 4.9, 4.7 | **8.5, 8.5, 8.9** | 13, 13, 16 | 3.0 to 3.1 |
| 2,000 | 500,000 | 6.3, 6.6, 6.6 | 13.7, 14.7, 14.2 | 35, 34, 39 | 4.9 to 5.2 |
| 2,000 | 1,000,000 | 7.4, 7.6, 7.9 | 13.6, 13.8, 17.3 | 45, 35, 49 | 6.9 to 7.1 |

So the first target, 500,000 a second within 10 ms, is met twice over with 100 gateways. **With Kestrel's 2,000
gateways the baseline holds 10 ms at none of these rates.**

## What else we saw

- A few commits earlier (`e354328`, 10 million accounts), 3 million a second from 2,000 gateways was decided in full,
  at a p99 of 27, 54 and 188 ms with one shard and 56, 60 and 83 ms with four. Four shards cost 14 cores against 9.
- The cost follows messages, not requests. Doubling the rate at 100 gateways added 0.2 cores; going from 100 to 2,000
  gateways at the same rate added 2 to 4. Each message and its answer took about 17 µs of a door thread, nearly all
  in the kernel. The probes had promised 5 µs, but on one warm connection.
- The machines vary. On one whose host was short of processors, 10,000 requests a second had a p99 of 35 ms.

## A wrong guess

The load tool's own p99 lateness was over 5 ms in that noisy run, and its threads were all busy, so we took it for the
cause of the tail at 2,000 gateways. We spared the client a timer and a round for each request, and let the senders rest
between rounds. That cut the whole machine's processor time by 10% (median 335 s to 301 s), and p99 not at all
(13.2 to 17.3 ms before, 13.7 to 14.7 ms after). We kept it for the 10%.
