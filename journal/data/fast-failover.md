# Raw results for [fast-failover.md](../decisions/fast-failover.md)

The builds were steps toward the commit "Give up a silent member after eight frames, if a standby is ready". `v1` has only the new count and the gateways' timing,
`v3` also dials in advance and picks the moment of a rejoin, and `v4` has nearly all. The machine was shared and very busy. Every run was

    clockwork bench --shards 1 --accounts 1M --seconds 3 --set log_bytes=512MiB --set witness_bytes=512MiB --set feed_bytes=512MiB \
        --set account_memory=1GiB --set id_memory=2GiB --scenario SCENARIO

with the options of its heading. The long runs had three cores between them, and the others twelve.

## `--gateways 1000 --rate 750k`, on the shared disk

    == v1kill
    rate      750k/s offered, 746k/s decided, 0 refused, 0 unknown; sent late p99 6.26 ms, max 16.26 ms
    latency   p50 18.87 ms, p99 67.11 ms, p99.9 102.76 ms, max 139.19 ms; worst p99 over 10 s 67.11 ms
    threads   router 0.48+1.31, core 0.55+0.26, disk-log 0.04+0.19, disk-bulk 0.06+0.08, warmer 0.00+0.08, admin-accept 0.02+0.01
    nodes     0 evictions, 1 new epochs (now 2), 1 checkpoints
    syncs     p50 1.15, p99 8.19, p99.9 13.31, max 13.31 ms
    fault     highest latency 139.19 ms; afterwards 744k/s at p99 64.23 ms
    check     clean: 4.31M answers, every one
    == v1freeze
    rate      750k/s offered, 747k/s decided, 0 refused, 0 unknown; sent late p99 5.11 ms, max 14.16 ms
    latency   p50 14.61 ms, p99 41.42 ms, p99.9 67.63 ms, max 87.61 ms; worst p99 over 10 s 41.42 ms
    threads   router 0.54+1.28, core 0.54+0.25, disk-log 0.06+0.18, warmer 0.00+0.15, disk-bulk 0.06+0.09, admin-accept 0.01+0.01
    nodes     0 evictions, 1 new epochs (now 2), 1 checkpoints
    syncs     p50 0.90, p99 5.63, p99.9 9.22, max 9.22 ms
    fault     highest latency 87.61 ms; afterwards 751k/s at p99 40.63 ms
    check     clean: 4.30M answers, every one
    == v1pause
    rate      750k/s offered, 752k/s decided, 0 refused, 0 unknown; sent late p99 12.06 ms, max 25.86 ms
    latency   p50 18.48 ms, p99 70.25 ms, p99.9 93.85 ms, max 113.16 ms; worst p99 over 10 s 70.25 ms
    threads   router 0.52+1.46, core 0.69+0.21, warmer 0.00+0.22, disk-bulk 0.11+0.11, disk-log 0.04+0.17, admin-accept 0.01+0.02
    nodes     1 evictions, 3 new epochs (now 4), 2 checkpoints
    syncs     p50 1.15, p99 9.22, p99.9 20.48, max 26.62 ms
    fault     paused for 43.37 ms; highest latency 113.16 ms; 1 evicted
    back in   236 ms from SIGCONT, with 0 B of state copied and 7.72 MB of log fetched
    check     clean: 4.30M answers, every one

## `--gateways 500 --rate 500k --dir /dev/shm`

    == v3kill
    rate      500k/s offered, 500k/s decided, 0 refused, 0 unknown; sent late p99 0.47 ms, max 3.89 ms
    latency   p50 3.85 ms, p99 6.98 ms, p99.9 13.50 ms, max 18.80 ms; worst p99 over 10 s 6.98 ms
    threads   router 0.03+0.81, core 0.53+0.17, disk-log 0.05+0.05, disk-bulk 0.07+0.01, warmer 0.00+0.02, admin-accept 0.01+0.00
    nodes     0 evictions, 1 new epochs (now 2), 3 checkpoints
    syncs     p50 0.02, p99 0.18, p99.9 0.22, max 0.45 ms
    fault     highest latency 18.80 ms; afterwards 499k/s at p99 7.11 ms
    check     clean: 2.95M answers, every one
    == v3freeze
    rate      500k/s offered, 500k/s decided, 0 refused, 0 unknown; sent late p99 0.37 ms, max 3.54 ms
    latency   p50 3.80 ms, p99 6.42 ms, p99.9 14.09 ms, max 20.49 ms; worst p99 over 10 s 6.42 ms
    threads   router 0.04+0.97, core 0.52+0.18, disk-log 0.06+0.06, disk-bulk 0.08+0.02, warmer 0.00+0.04, admin-accept 0.01+0.01
    nodes     0 evictions, 1 new epochs (now 2), 3 checkpoints
    syncs     p50 0.02, p99 0.19, p99.9 0.26, max 0.77 ms
    fault     highest latency 20.49 ms; afterwards 501k/s at p99 6.39 ms
    check     clean: 2.95M answers, every one
    == v3pause
    rate      500k/s offered, 500k/s decided, 0 refused, 0 unknown; sent late p99 1.16 ms, max 7.67 ms
    latency   p50 3.70 ms, p99 22.02 ms, p99.9 33.42 ms, max 42.25 ms; worst p99 over 10 s 22.02 ms
    threads   router 0.05+1.29, core 0.62+0.37, disk-bulk 0.10+0.04, disk-log 0.05+0.07, warmer 0.00+0.09, admin-accept 0.02+0.00
    nodes     1 evictions, 2 new epochs (now 3), 4 checkpoints
    syncs     p50 0.02, p99 0.18, p99.9 0.29, max 2.05 ms
    fault     paused for 40.38 ms; highest latency 42.25 ms; 1 evicted
    back in   28 ms from SIGCONT, with 0 B of state copied and 1.03 MB of log fetched
    check     clean: 2.94M answers, every one
    == v3pause
    rate      500k/s offered, 500k/s decided, 0 refused, 0 unknown; sent late p99 0.92 ms, max 4.92 ms
    latency   p50 3.75 ms, p99 8.91 ms, p99.9 18.61 ms, max 26.16 ms; worst p99 over 10 s 8.91 ms
    fault     paused for 40.40 ms; highest latency 26.16 ms; 1 evicted
    back in   28 ms from SIGCONT, with 0 B of state copied and 886 kB of log fetched
    check     clean: 2.94M answers, every one
    == v3pause
    rate      500k/s offered, 500k/s decided, 0 refused, 0 unknown; sent late p99 0.54 ms, max 3.38 ms
    latency   p50 3.65 ms, p99 6.39 ms, p99.9 13.63 ms, max 18.70 ms; worst p99 over 10 s 6.39 ms
    fault     paused for 40.53 ms; highest latency 18.70 ms; 1 evicted
    back in   16 ms from SIGCONT, with 0 B of state copied and 937 kB of log fetched
    check     clean: 2.95M answers, every one

## `--gateways 1000 --rate 1.5M --dir /dev/shm --set router_threads=4`

    == v4kill
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 2.70 ms, max 9.56 ms
    latency   p50 5.31 ms, p99 22.94 ms, p99.9 42.47 ms, max 60.53 ms; worst p99 over 10 s 22.94 ms
    threads   router 0.23+1.64, core 0.69+0.39, disk-bulk 0.10+0.07, disk-log 0.09+0.07, admin-accept 0.01+0.00
    nodes     0 evictions, 1 new epochs (now 2), 3 checkpoints
    syncs     p50 0.05, p99 0.35, p99.9 1.15, max 18.43 ms
    fault     highest latency 60.53 ms; afterwards 1.50M/s at p99 17.17 ms
    check     clean: 698k answers, of 5.0% of the accounts and the hottest; 1.00M balances audited, 0 wrong, 0 in doubt
    == v4freeze
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 2.04 ms, max 6.47 ms
    latency   p50 5.05 ms, p99 15.86 ms, p99.9 25.82 ms, max 35.67 ms; worst p99 over 10 s 15.86 ms
    threads   router 0.30+1.91, core 0.78+0.30, disk-bulk 0.13+0.09, disk-log 0.10+0.07, admin-accept 0.01+0.01
    nodes     0 evictions, 1 new epochs (now 2), 3 checkpoints
    syncs     p50 0.04, p99 0.35, p99.9 1.02, max 2.56 ms
    fault     highest latency 35.67 ms; afterwards 1.50M/s at p99 8.29 ms
    check     clean: 910k answers, of 5.0% of the accounts and the hottest; 1.00M balances audited, 0 wrong, 0 in doubt
    == v4pause
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 2.85 ms, max 9.97 ms
    latency   p50 5.87 ms, p99 20.58 ms, p99.9 26.87 ms, max 38.32 ms; worst p99 over 10 s 20.58 ms
    threads   router 0.40+2.02, core 1.06+0.34, disk-bulk 0.22+0.13, disk-log 0.10+0.08, admin-accept 0.02+0.01
    nodes     1 evictions, 2 new epochs (now 3), 6 checkpoints
    syncs     p50 0.05, p99 0.42, p99.9 1.54, max 15.36 ms
    fault     paused for 40.46 ms; highest latency 38.32 ms; 1 evicted
    back in   79 ms from SIGCONT, with 0 B of state copied and 5.77 MB of log fetched
    check     clean: 731k answers, of 5.0% of the accounts and the hottest; 1.00M balances audited, 0 wrong, 0 in doubt
    == v4drain
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 2.47 ms, max 14.52 ms
    latency   p50 5.37 ms, p99 15.60 ms, p99.9 22.41 ms, max 29.19 ms; worst p99 over 10 s 15.60 ms
    threads   router 0.28+1.61, core 0.81+0.33, disk-bulk 0.12+0.07, disk-log 0.08+0.07, admin-accept 0.01+0.00
    nodes     0 evictions, 1 new epochs (now 2), 4 checkpoints
    syncs     p50 0.05, p99 0.35, p99.9 0.90, max 1.02 ms
    fault     highest latency 29.19 ms; afterwards 1.50M/s at p99 15.34 ms
    check     clean: 729k answers, of 5.0% of the accounts and the hottest; 1.00M balances audited, 0 wrong, 0 in doubt

## `--gateways 10 --rate 2k --seconds 1200`, with no setting, `crash_after=50` and `crash_after=8`

    == long-adaptive
    rate      2.00k/s offered, 2.00k/s decided, 0 refused, 0 unknown; sent late p99 5.77 ms, max 78.82 ms
    latency   p50 3.28 ms, p99 189.79 ms, p99.9 578.81 ms, max 893.02 ms; worst p99 over 10 s 830.47 ms
    threads   core 0.27+0.10, disk-log 0.02+0.11, router 0.02+0.05, disk-bulk 0.02+0.02
    nodes     5 evictions, 17 new epochs (now 18), 26 checkpoints
    syncs     p50 0.35, p99 3.07, p99.9 7.68, max 720.90 ms
    check     clean: 3.16M answers, every one
    == long-fixed50
    rate      2.00k/s offered, 2.00k/s decided, 0 refused, 0 unknown; sent late p99 5.73 ms, max 62.24 ms
    latency   p50 3.28 ms, p99 183.50 ms, p99.9 557.84 ms, max 882.52 ms; worst p99 over 10 s 826.28 ms
    threads   core 0.27+0.10, disk-log 0.02+0.11, router 0.02+0.04, disk-bulk 0.02+0.02
    nodes     3 evictions, 6 new epochs (now 7), 26 checkpoints
    syncs     p50 0.35, p99 3.07, p99.9 7.68, max 720.90 ms
    check     clean: 3.16M answers, every one
    == long-fixed8
    rate      2.00k/s offered, 2.00k/s decided, 0 refused, 2797 unknown; sent late p99 6.13 ms, max 102.53 ms
    latency   p50 3.31 ms, p99 223.35 ms, p99.9 missed, max missed; worst p99 over 10 s missed
    threads   core 0.27+0.10, disk-log 0.02+0.11, router 0.02+0.05, disk-bulk 0.02+0.02
    nodes     5 evictions, 47 new epochs (now 48), 26 checkpoints
    syncs     p50 0.35, p99 3.07, p99.9 7.68, max 917.50 ms
    check     clean: 3.16M answers, every one

## The final build: `--gateways 1000 --rate 1.5M --dir /dev/shm`

The last run had `--gateways 500 --rate 500k --replicas 3 --replicas-lost 2`.

    == v5kill
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 2.85 ms, max 7.47 ms
    latency   p50 5.51 ms, p99 16.58 ms, p99.9 32.24 ms, max 47.45 ms; worst p99 over 10 s 16.58 ms
    threads   router 0.28+1.91, core 0.67+0.36, disk-bulk 0.09+0.15, disk-log 0.02+0.08, admin-accept 0.01+0.00
    nodes     0 evictions, 1 new epochs (now 2), 2 checkpoints
    syncs     p50 0.03, p99 0.18, p99.9 2.05, max 11.26 ms
    fault     highest latency 47.45 ms; afterwards 1.49M/s at p99 12.12 ms
    check     clean: 733k answers, of 5.0% of the accounts and the hottest; 1.00M balances audited, 0 wrong, 0 in doubt
    == v5freeze
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 3.24 ms, max 7.86 ms
    latency   p50 5.41 ms, p99 16.45 ms, p99.9 28.05 ms, max 42.07 ms; worst p99 over 10 s 16.45 ms
    threads   router 0.29+1.91, core 0.69+0.37, disk-bulk 0.13+0.12, disk-log 0.05+0.07, admin-accept 0.02+0.01
    nodes     0 evictions, 1 new epochs (now 2), 2 checkpoints
    syncs     p50 0.03, p99 0.22, p99.9 0.77, max 1.79 ms
    fault     highest latency 42.07 ms; afterwards 1.50M/s at p99 11.99 ms
    check     clean: 777k answers, of 5.0% of the accounts and the hottest; 1.00M balances audited, 0 wrong, 0 in doubt
    == v5pause
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 4.62 ms, max 15.47 ms
    latency   p50 6.36 ms, p99 60.56 ms, p99.9 74.97 ms, max 86.27 ms; worst p99 over 10 s 60.56 ms
    threads   router 0.34+1.99, core 0.98+0.32, disk-bulk 0.17+0.16, disk-log 0.03+0.06, admin-accept 0.02+0.01
    nodes     1 evictions, 2 new epochs (now 3), 4 checkpoints
    syncs     p50 0.03, p99 0.21, p99.9 1.54, max 6.14 ms
    fault     paused for 48.25 ms; highest latency 86.27 ms; 1 evicted
    back in   130 ms from SIGCONT, with 0 B of state copied and 8.92 MB of log fetched
    check     clean: 828k answers, of 5.0% of the accounts and the hottest; 1.00M balances audited, 0 wrong, 0 in doubt
    == v5two
    rate      501k/s offered, 501k/s decided, 0 refused, 0 unknown; sent late p99 1.86 ms, max 15.42 ms
    latency   p50 4.46 ms, p99 23.86 ms, p99.9 38.27 ms, max 46.83 ms; worst p99 over 10 s 23.86 ms
    threads   core 0.78+0.61, router 0.16+1.16, disk-bulk 0.09+0.11, disk-log 0.08+0.08, admin-accept 0.02+0.01
    nodes     0 evictions, 1 new epochs (now 2), 1 checkpoints
    syncs     p50 0.02, p99 0.12, p99.9 0.48, max 13.31 ms
    fault     highest latency 30.05 ms; afterwards 498k/s at p99 30.41 ms
    check     clean: 2.95M answers, every one

## The peak, on a quiet machine of 32 cores, with a build between `v3` and `v4`

    clockwork bench --accounts 4M --rate 3M --gateways 2000 --seconds 3 --warm-seconds 3 --history-share 0.02 \
        --set id_memory=4GiB --set log_bytes=2GiB --set witness_bytes=1GiB --json --scenario ...

The figures are the slowest request of each 100 ms, from 200 ms before the fault. An `x` marks one with refusals.

| Scenario | Refused | Slowest |
| --- | --- | --- |
| `kill` | 131,787 | 20 16 235 x x x x x x x x 62 67 |
| `kill` | 64,438 | 20 12 234 x x x x x 82 78 74 79 80 |
| `freeze` | 0 | 62 77 1046 558 548 72 77 577 90 84 72 67 68 |
| `freeze` | 58,441 | 17 13 151 206 x x x x x x 90 69 52 |
| `pause` | 776,051 | 12 15 327 355 352 612 x x x x x x x |
| `pause --pause-ms 300` | 411,272 | 144 506 538 454 332 350 355 344 292 249 418 525 516 |
| `pause --pause-ms 12` | 0 | 16 14 76 120 111 96 64 17 18 15 18 16 14 |
| `drain` | 154,763 | 28 23 207 340 329 x x x x x x x x |
| `kill --set crash_after=50` | 0 | 24 14 235 275 263 190 171 167 141 104 58 60 50 |
| `freeze --set crash_after=50` | 590,640 | 30 36 302 417 x x x x x x x x x |
| `pause --set crash_after=50` | 0 | 23 26 138 218 203 183 176 159 132 78 42 25 26 |
| `kill --set crash_after=8` | 8,804 | 29 36 213 216 x x x x 97 88 87 69 65 |
| `freeze --set crash_after=8` | 901,075 | 60 39 493 501 494 x x x x x x x x |
| `pause --set crash_after=8` | 626,181 | 31 17 176 324 541 601 661 697 716 x x x x |
| `freeze --replicas 3 --replicas-lost 2` | 1,405,024, and 28 unknown | 68 65 451 648 760 x x x x x x x x |
| `freeze --one-node` | 0 | 14 13 86 94 105 93 88 78 61 57 51 55 54 |
| `freeze --shards 4` | 0 | 43 31 209 205 223 219 188 108 86 83 102 97 63 |
| `pause --shards 4` | 0 | 28 21 91 212 166 97 31 41 26 21 29 33 19 |
| `freeze --routers 4` | 0 | 15 11 58 19 14 16 11 13 24 12 17 18 12 |

The same with the final build:

| Scenario | Refused | p99 afterwards | Slowest |
| --- | --- | --- | --- |
| `kill` | 0 | 18 | 17 17 94 71 60 57 25 16 14 16 11 16 24 |
| `kill` | 0 | 16 | 29 21 87 73 53 13 18 18 12 10 15 16 16 |
| `freeze` | 0 | 16 | 24 21 62 31 12 11 15 10 10 10 20 20 17 |
| `freeze` | 0 | 102 | 19 16 223 182 170 158 146 113 71 23 10 24 10 |
| `pause` | 1,057,090 | | 17 23 79 151 677 894 872 x x x x x x |
| `pause` | 757,813 | | 13 20 77 120 678 667 641 620 583 549 x x x |
| `kill --set crash_after=50` | 0 | 139 | 13 14 293 257 221 214 181 154 110 88 60 27 11 |
| `freeze --replicas 3 --replicas-lost 2` | 0 | 41 | 21 29 91 61 29 23 33 12 10 21 50 32 15 |
| `drain` | 0 | 15 | 14 27 118 84 45 17 17 14 11 12 11 16 12 |
| `freeze --rate 1.5M` | 0 | 8 | 11 12 70 30 9 10 9 10 10 10 10 9 9 |

## Before and after the wait for the backlog, on twelve cores of a very busy machine

    clockwork bench --scenario pause --shards 1 --accounts 1M --rate 1.5M --gateways 400 --seconds 3 --warm-seconds 1 \
        --history-share 0.02 --set id_memory=1GiB --set log_bytes=1GiB --set witness_bytes=512MiB --json --dir /dev/shm

The lines have the slowest decided request and the thousands answered a second, for each 100 ms from 300 ms before the fault.

    after 1 refused 0 epochs 2 back 0.080 s
     slowest 71 59 180 156 100 56 52 46 32 31 70 83 69 108 87 49 32 38 21 23 26 21 34
     answered 1419 1551 1420 1023 1835 1671 1503 1540 1391 1428 1557 1564 1500 1495 1526 1602 1469 1493 1564 1437 1529 1480 1533
    before 1 refused 0 epochs 2 back 0.164 s
     slowest 63 37 139 169 132 83 43 57 173 237 253 269 234 171 91 94 80 47 32 66 46 66 66
     answered 1556 1791 994 983 1063 2664 1729 1433 1513 1368 1261 1501 1285 1263 2078 1446 1791 1417 1638 1422 1476 1329 1687
    after 2 refused 0 epochs 2 back 0.242 s
     slowest 351 335 355 348 338 306 298 272 279 280 293 277 258 261 260 227 199 198 178 169 157 158 129
     answered 1375 1364 1123 1401 1201 1626 1638 1597 1594 1585 1629 1468 1805 1673 1567 1425 1538 1777 1823 1573 1600 1466 1358
    before 2 refused 1023256 epochs 2 back 0.729 s
     slowest 185 294 388 292 265 260 259 255 902 1175 1174 1110 1090 1080 984 942 844 744 604 0 0 327 246
     answered 1773 1594 1476 649 126 756 1591 1750 1636 1783 143 57 242 265 198 313 299 342 168 298 298 2382 2880
    after 3 refused 0 epochs 2 back 0.369 s
     slowest 71 71 112 176 142 118 124 90 83 58 63 63 84 57 50 97 140 117 73 47 55 71 56
     answered 1408 1381 1759 664 403 2418 1844 1973 1828 1593 976 1468 1645 1634 1490 1512 1204 1361 1955 1543 1362 1558 1596
    before 3 refused 0 epochs 2 back 0.195 s
     slowest 105 64 133 126 119 68 26 27 33 24 36 30 35 39 39 48 55 47 37 48 53 55 40
     answered 1479 2082 866 718 2155 2022 1547 1535 1607 1529 1293 1457 1404 1655 1493 1573 1507 1514 1378 1600 1447 1531 1487
    after 4 refused 0 epochs 3 back 0.552 s
     slowest 40 33 161 159 144 87 112 116 84 36 39 33 38 66 36 45 35 29 26 26 31 24 30
     answered 1507 1547 1263 618 523 2611 1471 1741 2008 1692 1424 1354 1630 1483 1596 1372 1481 1590 1453 1493 1530 1464 1612
    before 4 refused 0 epochs 2 back 0.358 s
     slowest 57 50 231 231 194 147 82 42 50 51 49 38 47 77 68 35 51 87 85 69 44 39 37
     answered 1306 1678 1227 876 330 1726 3163 1622 1524 1461 1563 1579 1331 1162 1928 1545 1252 1688 1183 1692 1625 1469 1320

The same, where a retry also skips other payments:

    after 5 refused 0 epochs 2 back 0.070 s
     slowest 7 8 34 27 11 10 10 31 17 27 23 15 48 24 16 21 21 18 14 23 20 18 14
     answered 1464 1438 1563 1609 1444 1606 1423 1413 1425 1650 1350 1432 1658 1578 1452 1452 1546 1475 1374 1679 1502 1454 1474
    before 5 refused 0 epochs 2 back 0.243 s
     slowest 25 26 90 61 85 73 26 12 18 27 83 85 87 69 77 68 25 81 111 138 134 117 117
     answered 1416 1481 1317 1661 1370 1335 1903 1491 1351 1456 1425 1381 1548 1569 1548 1561 1693 1264 1353 1350 1142 1593 1563
    after 6 refused 0 epochs 2 back 0.220 s
     slowest 39 26 95 77 30 31 39 56 106 101 96 64 26 44 57 54 22 38 79 98 33 24 43
     answered 1666 1517 1171 1453 1643 1641 1530 1332 1394 1192 1611 1869 1641 1374 1449 1610 1400 1591 1374 1243 1822 1470 1372
    before 6 refused 0 epochs 2 back 0.290 s
     slowest 84 82 237 194 297 279 182 144 127 70 44 33 23 37 77 68 59 29 59 26 98 65 86
     answered 1493 1420 1208 761 1314 1617 591 3117 1861 1693 1570 1590 1443 1608 1425 1424 1338 1643 1356 1591 1430 1708 1363
    after 7 refused 0 epochs 2 back 0.586 s
     slowest 592 672 614 561 469 418 400 372 403 362 402 463 502 608 698 774 771 729 697 655 614 563 480
     answered 1524 1753 2881 1038 672 801 1341 2595 2372 1609 2144 2087 1846 1164 1504 1093 1003 973 1149 793 862 1061 1438
    before 7 refused 0 epochs 2 back 1.202 s
     slowest 220 446 513 471 373 302 259 229 219 119 158 182 265 432 422 412 368 391 391 392 387 338 293
     answered 1231 1335 1260 483 520 536 1549 3495 2085 2345 1193 1155 1112 1198 990 610 257 1617 2275 2422 1403 1580 1571
    after 8 refused 0 epochs 3 back 0.692 s
     slowest 648 629 804 789 717 728 735 777 776 789 802 825 850 859 807 778 737 694 646 628 579 510 424
     answered 1440 1322 1325 400 1426 1573 1361 1358 743 282 2754 1251 1646 1357 1208 1466 1628 1530 1454 1344 1372 2823 1745
    before 8 refused 0 epochs 3 back 0.506 s
     slowest 55 76 224 321 256 183 167 138 95 90 82 66 71 57 68 89 279 383 424 465 462 430 417
     answered 1710 1338 1194 696 517 1583 2857 1264 2162 1679 1467 1712 1446 1447 1556 1486 1301 878 821 1372 797 1087 818
