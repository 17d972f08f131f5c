# Invariants and overflow checks in release builds

The protocol and storage now assert their invariants in release builds, and the whole release profile checks for integer overflow.
Together they cost about 0.1 of the nodes' 10 cores at 3 million authorizations a second, and no change in latency showed above the noise.
Bad input must stay an error value, so every assertion is about a node's own state, and the arithmetic on outside numbers was reviewed.

## The problem

The protocol had 3 assertions in 6,000 lines, and a release build wrapped on overflow while every test ran with checks. A replica whose state had
gone wrong would have written that to its disk, or reported it to the nodes that plan the next epoch.

## What is asserted

The assertions stand where a mistake would leave the process: before a write to the log, a commit, a report, a proposal, and the publication of a checkpoint
or the removal of its parts. Each runs once for a turn, a frame or an entry, never for a request.

Some true statements are not asserted, because a peer or a disk could make them false. "A cut is no earlier than the last" rests on peers' reports, and the
order of a log's batches is read from the disk. One such case became an error value: a member's log must end at the cut, and not only be durable up to it.

## Overflow checks

| Option | Result |
| --- | --- |
| None | A wrapped number goes on into the log. |
| Only in `ledger`, `protocol` and `storage` | Not measured, as the next was affordable. |
| **The whole profile, libraries included** | Chosen. It is also how the tests, the simulator and the fuzzer have always been built. |

`clockwork bench --rate 3M --gateways 2000 --accounts 10M --seconds 20` ran on a 2x2 grid, on 32 cores that nothing else of ours used. The builds alternated,
each run had a fresh seed, and all 73.8 million answers of each were checked. "Before" is `d3619e5`. "After" is `0909620`, which has the assertions, with
`overflow-checks = true`. The last column is the time for which the machine's processors waited for their host's, summed over a run.

| Round | Build | Nodes' cores | Of them, user | p50, ms | p99, ms | Waiting for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 10.00 | 4.09 | 8.52 | 19.27 | 25 |
| 1 | After | 10.24 | 4.38 | 6.32 | 11.60 | 2 |
| 2 | Before | 10.21 | 4.12 | 6.32 | 11.01 | 1 |
| 2 | After | 10.24 | 4.19 | 6.29 | 10.81 | 1 |
| 3 | Before | 10.26 | 4.28 | 6.46 | 11.34 | 2 |
| 3 | After | 10.34 | 4.35 | 6.59 | 12.06 | 2 |
| 4 | Before | 9.49 | 4.01 | 17.56 | 34.08 | 99 |
| 4 | After | 9.46 | 4.13 | 16.71 | 36.70 | 107 |

The medians are 10.11 cores before and 10.24 after. User time rose in every round, by 2 to 7%. The host disturbed three runs. In the other five, p99 was
11.0 and 11.3 ms before, and 10.8 to 12.1 ms after, which is too few to show a difference of under a millisecond. Neither build kept p99 within 10 ms on this
machine. The runs were shorter, and had fewer accounts, than the peak's.

## Can outside input overflow anything?

With `panic = "abort"` that would be an outage, and in the ledger it would come back at every replay. We listed the arithmetic with
`cargo clippy -- -W clippy::arithmetic_side_effects`, read the lines in the crates that face gateways, peers and disks, and followed those with a number from
outside back to its bound. Amounts are at most 2^63 - 1 once parsed, an ID's time has 48 bits, and sequence numbers are checked against their windows first.
We found no overflow that a caller can cause. One counter that a node could drive up in its gateway, the strain of a datagram path, now saturates.

With the assertions in place, 4,000 fresh seeds of the simulator passed, every planted bug was still caught by its own check, and the fuzzer found nothing in
seven minutes on each of `frames`, `transfer`, `folder`, `calls`, `entries` and `to_node`.

## Prior work

TigerBeetle keeps its assertions and overflow checks on in production, on the ground that a replica which stops is safer than one that goes on wrongly.
