# Speed on one machine: every run

These are the runs behind [speed.md](../decisions/speed.md). Each series had a fresh virtual machine with 32 AMD EPYC cores, which ran nothing else, on a shared host. Unless a row says otherwise the load was 3 million authorizations a second
from 2,000 gateways on 2x2 nodes, with a fresh seed. Every answer of 2 to 10% of the accounts was checked and every balance audited, and all checks were clean. A cell is p50 / p99 in ms, then the nodes' cores, then in brackets the
*steal* if it was over 1 s: the seconds for which the machine's cores waited for the host during the whole run.

The short series also set `id_memory`, to 512 MiB in series 1 and 2, and to 1 GiB in series 4 and 5.

## Series 1: 2 million accounts, 3 s, switches on `e8aa19d` before its rebase

All rows but the first two have routers that send at once.

| | Runs |
| --- | --- |
| Release 0.1 (our filter lost its latencies) | 10.5 (9); 10.3; 11.0 |
| Unchanged | 8.9/17.7 11.0 (5); 6.1/11.1 10.8; 6.4/12.1 11.2 |
| Send at once | 9.1/17.4 11.1 (5); 7.1/14.6 11.2 (2); 6.6/14.6 11.5 |
| Ledger stops every 0.5 ms | 8.7/15.2 11.0 (4); 7.2/14.4 11.3; 7.5/14.4 11.5 |
| Zeros ahead of the log | 5.3/17.2 10.7; 5.5/10.7 11.0; 6.5/14.3 11.4 |
| Send windows of 4 ms | 11.2/23.9 10.4 (10); 5.9/10.2 10.2; 6.0/12.3 10.5 |
| TLS alone | 14.7/26.0 12.1 (3); 16.6/30.7 12.1 (5); 13.0/34.1 12.4; 12.0/20.5 12.3 |
| Two iterations of an I/O thread in a slot | 11.2/22.4 10.7 (8); 10.0/24.0 11.5 (3); 6.7/26.7 11.4 |
| Prefetching all that a connection points to | 7.9/16.3 11.5 (2); 6.0/12.5 11.3; 6.0/10.6 11.3 |
| A separate socket for sending | 9.4/18.0 11.1 (6); 5.5/11.5 10.5; 6.4/14.5 11.4 |
| Pinned threads | 9.3/17.4 11.1 (6); 5.8/12.3 10.5; 5.6/11.3 10.6 |
| Three shards | 8.7/41.4 13.1; 8.1/23.1 13.2; 7.6/21.2 13.3 |
| No bursts | 12.3/25.4 10.8 (13); 8.4/15.5 11.3 (4); 5.9/10.7 11.0 |
| The log in memory | 4.7/9.2 10.6; 4.7/9.2 10.3; 4.5/8.7 10.1 |
| 10,000 a second, unchanged | 2.42/4.8; 2.15/4.1; 2.11/4.0 |
| The same, sending at once, with zeros ahead | 2.09/4.6; 1.92/3.6; 1.99/3.6; 1.96/3.6 |

## Series 2: the same load, on a quiet host

The rows after "huge pages" have them too.

| | Runs |
| --- | --- |
| Release 0.1 | 6.3/10.8 10.4; 6.4/12.3 10.1; 6.5/11.2 10.4; 6.5/10.9 10.4 |
| `f3db976` | 7.5/15.2 10.6; 7.3/12.1 10.5; 6.9/11.5 10.4; 7.4/12.1 10.6 |
| `93faf8d` | 7.7/15.4 10.7; 7.3/13.1 10.6; 7.6/13.4 10.8; 7.6/12.9 10.7 |
| `37d828f` | 6.5/11.2 11.1; 6.3/11.1 11.0; 6.3/10.9 11.0; 6.1/10.6 11.0 |
| That, with fewer cache misses and zeros ahead | 5.8/30.8 10.7; 6.2/35.9 10.8; 5.5/9.6 10.4; 5.8/10.4 10.7 |
| And huge pages | 5.5/27.7 10.3; 5.2/8.5 10.3; 5.6/10.6 10.5; 5.1/9.4 10.3 |
| Send windows of 4 ms | 5.3/8.7 9.5; 5.2/8.8 9.0; 5.5/9.4 9.7; 5.4/9.2 9.4 |
| No zeros ahead | 5.7/9.9 10.5; 6.1/11.3 10.8; 6.0/9.9 10.7; 5.8/10.0 10.7 |
| No speculation | 6.0/11.5 10.1; 6.4/12.3 10.4; 6.1/10.6 10.3; 5.9/10.6 10.1 |
| Three I/O threads | 5.5/12.0 11.4; 5.6/18.0 11.4; 5.4/10.5 11.4; 5.7/10.1 11.7 |
| Eight iterations in a slot | 5.5/23.7 10.8; 5.7/39.9 10.9; 5.2/8.9 10.7; 5.2/11.4 10.6 |
| Closing 0.1 ms before the slot's end | 5.3/9.9 10.5; 5.0/9.3 10.4; 5.0/8.8 10.2; 5.1/9.3 10.4 |
| The load tool's rounds of 0.1 ms | 5.3/10.8 10.4; 5.5/16.9 10.7; 5.3/9.1 10.4; 5.1/9.7 10.3 |
| The log in memory, and no bursts | 4.8/9.3 10.6; 4.4/6.6 9.5; 4.4/6.8 9.5; 4.4/6.6 9.9 |
| 10,000 a second, without huge pages | 1.97/3.6; 1.96/3.6; 1.95/3.5; 1.93/3.5 |

## Series 3: 80 million accounts, with every change but witnesses

Opening the accounts took 55 s against 0.1's 22 s, which `fe7e563` has since mostly mended.

| | Run | | p99 of each 10 s | Bytes to disk |
| --- | --- | --- | --- | --- |
| No rest after opening | 90 s | 6.7/20.8 10.5 (19) | 14 to 28 | 153 |
| Release 0.1 | 30 s | 16.3/101 10.5 (27) | 22 to 173 | 85 |
| With the rest | 30 s | 7.5/19.8 10.7 (17) | 14 to 23 | 170 |
| No rest, and no zeros ahead | 90 s | 7.5/23.6 10.7 (46) | 14 to 45 | 106 |

## Series 4: 10 million accounts, 4 s, with every change and no spare

| | Runs |
| --- | --- |
| Release 0.1 | 9.0/17.7 10.7 (4); 6.4/12.0 10.6; 7.0/13.0 10.8 |
| `f3db976` | 12.3/24.0 10.7 (11); 7.6/13.1 10.8; 7.3/12.7 10.8 |
| `93faf8d` with `fe7e563` | 8.1/14.0 10.9; 7.7/13.4 10.9; 7.5/13.1 10.7 |
| Unchanged | 6.2/11.7 10.1; 6.2/11.9 10.1; 6.2/10.4 10.1 |
| No speculation | 7.5/14.2 10.1 (2); 7.1/12.4 10.0; 6.6/10.7 9.6 |
| Ledger stops every 0.25 ms | 6.3/11.0 9.8; 6.5/10.9 10.1; 6.2/11.4 9.7 |
| Fat link-time optimization | 10.9/25.3 10.3 (15); 6.1/12.7 10.2; 5.9/11.4 9.9; 6.1/30.3 10.1 |
| Three shards | 9.9/21.0 12.3 (7); 7.6/15.4 12.5; 7.3/14.4 12.5 |
| One spare | 7.1/113 10.5 (2), with 33,120 refused; 11.2/26.0 10.0; 6.3/52.2 10.0 |

## Series 5: the same for 5 s, with one spare

| | Runs | Runs with evictions |
| --- | --- | --- |
| Late results count as slowness | 8.9/45.9 10.4 (10); 11.3/20.1 10.2 (22); 6.3/12.2 10.4; 6.3/87.6 10.0 | 4 |
| They do not | 12.6/27.3 10.0 (25); 9.3/19.9 10.2 (12); 6.5/15.0 10.3 (1); 6.0/10.9 10.1 | 0 |
| `evict_slow_replicas = false` | 12.1/21.5 10.2 (28); 6.1/12.3 10.1; 6.0/12.3 10.0; 6.8/14.7 10.5 (2) | 0 |

## Series 6: the committed code, alternating with 0.1

    clockwork bench --accounts 80M --gateways 2000 --rate 3M --seconds 20 --history-share 0.02

This is `783a629` before its rebase, with its default spare, whose cores count. Release 0.1's load tool rests for 32 s after the opening. Nothing was refused or evicted.

| | Seed | | p99.9 | p99 of each 10 s | Opening, s | At 10,000 a second |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1 | 1943527085 | 8.5/17.0 11.1 (13) | 21 | 17, 17 | 23 | 2.1/3.2 2.7 |
| Now | 4172330438 | 10.0/48.8 10.5 (61) | 90 | 17, 66 | 32 | 2.0/3.9 3.0 |
| 0.1 | 4099691707 | 14.2/99.6 10.4 (72) | 142 | 26, 115 | 23 | 2.1/4.1 2.7 |
| Now | 255781905 | 8.8/30.1 10.4 (38) | 50 | 17, 39 | 33 | 2.1/4.3 3.1 |
| 0.1 | 3591241680 | 7.3/14.4 10.9 (4) | 17 | 14, 14 | 24 | 1.8/3.0 2.3 |
| Now | 2504867423 | 7.4/17.0 10.4 (28) | 25 | 18, 16 | 28 | 2.0/3.8 3.1 |

The p99 rises with the steal in both builds. We cannot rule out that our own writes, with no rest after the opening, cause some of that steal.
