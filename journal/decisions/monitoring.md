# Seeing a cluster

A node had metrics, but none for latency, outcomes, copies, disk space or the arbiter, and each scrape woke the core thread.

## Reading must not reach the core thread

| Option | Result |
| --- | --- |
| Ask the core thread at each scrape, as before | Anybody who reaches the open port can wake it at will. See the table below. |
| Ask it, but keep the answer for a while | Reasoned only. It bounds the harm, but a watched node still works harder than an unwatched one. |
| **The core thread posts a report every 100 ms, with `try_lock`** | Chosen. Its work does not depend on readers. The report's age is also the health check. |

Measured on 2 x 2 nodes at 1M/s, with 2,000 gateways and 200,000 accounts, in runs of 8 s taken in turn, answers not checked. Before is `9b22d69`
and after is `20d8047`. Builds were held back, but the machine and its disk were shared. A flood is 1,100 to 1,800 scrapes a second of each node.

| | p50 of each run, ms | p99, ms | Cores of the four core threads |
| --- | --- | --- | --- |
| Before, unread | 3.1, 3.4, 3.2, 3.3, 4.3 | 15, 5.6, 5.1, 13, 11 | 1.28, 1.53, 1.34, 1.36, 1.56 |
| After, unread | 3.4, 3.4, 3.2, 5.2, 8.2 | 5.9, **93**, 4.9, **64**, **75** | 1.55, 1.43, 1.37, 1.39, 1.09 |
| After, page open | 3.2, 6.3 | 5.1, **61** | 1.34, 1.08 |
| Before, flood | 3.5 | 7.3 | 1.82 |
| After, page and flood | 3.7, 3.9 | 6.3, 7.1 | 1.72, 1.85 |

The calm runs show no cost, unread or with the page open, which takes 0.003 cores of the nodes. But four runs after the change had a bad tail, and
none before it had one as bad. Three of the four came in a row, which suggests the host, but their cause was not recorded.
A flood no longer wakes the core thread, yet it still slowed it by about a fifth here, probably through the cores that they shared.

## Where latency is measured

Timing each request in the core would cost a clock reading and a table at millions a second, and would miss the time in which the
core itself stands still. The door already groups a connection's requests, to answer them together. It now notes when each group
came, and records one wait, weighted by the group's size, when the last is answered. That leaves out the gateway's turn and the
network, so the page says "in a node". If 16 groups of one connection are waiting, later requests count from the 16th's arrival,
which overstates a long stall.

## The reason for an epoch

Only a node that sealed of its own accord knew why. Most logged "r0s0 sealed it", and the node that was left out knew nothing.

| Option | Result |
| --- | --- |
| Each node compares the two records | Reasoned only. It tells who left and not why, and nothing if a short silence leaves the members as they were. |
| **The first cause travels in heads, and the proposer writes it in the record** | Chosen. All nodes give the same words, even after a restart. |

It costs one byte in a head, and new formats for datagrams, data folders and the stored record. The largest head came to 440 bytes, over its
allowance of 432, which its test caught. The reason names the node that saw it, because a deaf node blames a healthy one.

## The arbiter

While writing the alerts it turned out that a dead arbiter showed nowhere: an open epoch never calls it. Polling it always would
end that property for everybody, and the arbiter's own metrics would not show a route or a certificate that is broken for one node. So a scrape sets off
one read, on another thread and connection, and the next scrape reports it.

## The format

`prometheus-client` writes OpenMetrics, in which a counter is described without its `_total`, while `promtool check metrics` takes the
older format, and made 31 complaints. We used the library only as a printer, through an adapter nearly as long as `meter`'s own.

## The page

| Option | Result |
| --- | --- |
| A node gathers the others' reports | Reasoned only. It works through one tunnel, but needs a new call between nodes, lets a stranger multiply requests, and dies with that node. |
| A `clockwork` command that serves the page | Reasoned only. It needs the operator's certificate and one more process. |
| **The browser reads every node's `/metrics`** | Chosen. It outlives any node, and cannot leak more than the metrics do. The browser must reach every node. |

Looking at it changed three things: 24 nodes needed two screens and now get small cards; totals that lack a node out of the
browser's reach now say so; and "gateways" became "connections", as standbys are counted too. The browser test first waited in vain for a
progress bar, since its rejoin was over in 0.3 s. It now has more to copy. All of this ran on loopback; nobody has yet opened the page on
separate machines.

## The alerts, with a real Prometheus

Prometheus 2.42 with `deploy/prometheus.yml`, a 2 x 2 `dev` cluster under light load, on a busy machine. A scrape had 310 series, and took 1 to 3 ms.

| Done | Fired after |
| --- | --- |
| `kill -9` of r0s0, and of the arbiter 2 s later | `NodeDown` 39 s; `ShardShortOfCopies` 69 s; `ArbiterDown` 73 s |
| Both started again | All had ended after 11 s |
| Every process killed | `NotServing` 21 s |

The other alerts have fired only in promtool's tests. By hand, with no Prometheus, we also followed the runbook for a renewed certificate, a skewed
clock, injected faults and a stuck epoch. That showed two mistakes: a restarted node counted itself in `shard_copies` while nothing
served, and the runbook looked for a skew on nodes that had already left the odd one out.
