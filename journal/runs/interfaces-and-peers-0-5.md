# How fast are the interfaces of release 0.5, and how do the peers compare?

**Answer.** A light request through an edge is 1 to 4 ms quicker than in 0.4, and the binary feed takes a quarter less time. **An edge near its limit had a worse p99 in five of six pairs, and the JSON feed takes 14% longer.** We did not look for the causes.
etcd decided 75,000 requests a second, and PostgreSQL 435,000. **Raft did not run.** Measured on 2027-01-10, with bcd526af, on one virtual AMD EPYC with 32 cores. No check found a wrong result.

## The interfaces

[interfaces.py](../data/interfaces/interfaces.py) ran in the checkouts of 0.4 (68c2bb2c) and 0.5 in turn, three times each, with fresh inputs. These are all the runs. The third of 0.5 lost the most time to the host.

| p50/p99 in ms (the edge's cores), for 3 s | 0.4 | 0.5 |
| --- | --- | --- |
| HTTP, 300 a second | 4.2/5.2, 5.2/6.4, 5.1/6.4 | 3.2/4.3, 3.0/4.0, 3.3/5.7 |
| HTTP, 90,000 on 1,300 connections | 7.0/13 (2.9), 9.5/44 (3.3), 10.2/37 (3.4) | 8.0/48 (3.4), 6.5/35 (3.1), 15.7/213 (3.7) |
| HTTP, 350,000 in batches of 37 | 5.8/8.4 (2.1), 5.8/9.0 (2.1), 6.3/9.7 (2.4) | 4.3/7.7 (2.2), 4.4/8.0 (2.3), 4.9/11.6 (2.5) |
| ISO 8583, 300 a second | 7.8/9.2, 8.4/10.1, 8.2/9.6 | 4.4/6.0, 4.3/5.6, 4.4/6.0 |
| ISO 8583, 220,000 on 11 connections | 26/44 (3.2), 29/70 (3.3), 30/69 (3.3) | 47/123 (3.6), 25/71 (3.4), 47/119 (3.6) |

| Seconds | 0.4 | 0.5 |
| --- | --- | --- |
| `import`, 3 million accounts | 10.9, 8.8, 9.7 | 9.4, 9.0, 10.4 |
| `clear`, 1.5 million rows | 6.8, 7.1, 8.0 | 7.5, 7.5, 8.0 |
| The same file again | 6.5, 6.4, 6.2 | 6.1, 5.6, 5.7 |
| The binary feed, 4.5 million changes | 1.34, 1.41, 1.35 | 1.01, 1.06, 1.01 |
| The JSON feed | 6.8, 7.5, 7.0 | 7.4, 8.7, 7.9 |
| `archive` | 4.8, 5.3, 4.3 | 4.0, 4.3, 4.6 |
| `lookup` | 0.020, 0.017, 0.017 | 0.019, 0.020, 0.017 |
| Each of those on 70 to 200 records | 0.013 to 0.124 | 0.013 to 0.112 |
| Stolen by the host, in the whole run | 0.2, 0.2, 1.6 | 0.5, 0.3, 5.5 |

| Python, requests a second | 0.4 | 0.5 |
| --- | --- | --- |
| One task | 240, 242, 229 | 539, 517, 496 |
| 3,000 tasks | 66,000, 68,000, 64,000 | 59,000, 70,000, 69,000 |
| 30 tasks with batches of 170 | 194,000, 197,000, 124,000 | 190,000, 192,000, 182,000 |

## The peers

Each trial ran once, by `peers compare PEER --kills 0 --accounts N --rates R`, with [the earlier set-up](peers.md). The host took 1.9 s in all. A database's cores are its own and then its front's.

| Peer and accounts | Offered | Answered | p50 and p99 in ms | Sent late at p99 | Cores | Bytes to disk for each |
| --- | --- | --- | --- | --- | --- | --- |
| etcd, 100,000 | 5,000 | All | 9.6, 31.9 | 3.0 | 8.7 + 1.2 | 7,107 |
| | 100,000 | 75,295 | 242, missed | 1.0 | 7.1 + 2.0 | 901 |
| PostgreSQL, 100,000 | 10,000 | All | 3.9, 6.5 | 0.5 | 4.1 + 1.7 | 4,883 |
| | 700,000 | 434,595 | 158, missed | 0.4 | 9.3 + 2.9 | 1,189 |
| Clockwork 3x1, 100,000 | 10,000 | All | 2.0, 3.6 | 0.5 | 2.0 | 2,884 |
| Clockwork 3x1, 4 million | 500,000 | All | 3.5, 5.7 | 0.3 | 5.5 | 136 |
| | 2 million | All | 5.4, 10.2 | 0.5 | 8.9 | 183 |
| | 3 million | All | 6.1, 10.7 | 1.0 | 9.7 | 169 |
| Clockwork 2x2, 4 million | 500,000 | All | 3.5, 5.7 | 0.3 | 6.3 | 112 |
| | 2 million | All | 5.3, 10.0 | 1.7 | 10.1 | 128 |
| | 3 million | All | 5.9, 12.5 | 2.0 | 11.2 | 139 |

Raft's trial refused to start: "2000 gateways need 20128 open files, but the limit is 20000". That is the machine's hard limit. Fewer gateways would fit, and we did not try them.
