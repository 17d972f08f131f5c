# Raw results for [long syncs](../../decisions/long-syncs.md)

A line of the probe is `p50 p90 p99 longest|MB/s|logs feeds`. The times are the milliseconds from a slot until both replicas have it durably, and the last two figures are
hundredths of a core.

## `S=3 probe.sh FOLDER peak`, on a quiet machine, three times in turn with `top`

| Case | 1 | 2 | 3 |
| --- | --- | --- | --- |
| none | 0.36 0.45 0.6 1\|131\|14 0 | 0.35 0.45 0.5 2\|131\|14 0 | 0.37 0.46 0.5 1\|131\|15 0 |
| DEPTH=2 | 0.30 0.41 0.5 1\|131\|17 0 | 0.35 0.44 0.5 1\|131\|19 0 | 0.33 0.41 0.5 1\|131\|18 0 |
| DSYNC=1 | 0.36 0.45 0.6 1\|131\|14 0 | 0.29 0.39 0.5 1\|131\|12 0 | 0.35 0.42 0.5 4\|131\|13 0 |
| DSYNC=2 | 0.21 0.26 0.3 0\|131\|10 0 | 0.18 0.24 0.3 0\|131\|9 0 | 0.21 0.24 0.3 0\|131\|9 0 |
| SLOT=500 | 0.33 0.40 0.5 1\|131\|28 0 | 0.26 0.35 0.5 2\|131\|23 0 | 0.28 0.36 0.4 1\|131\|23 0 |
| SLOT=500 DEPTH=2 | 0.30 0.37 0.5 2\|131\|36 0 | 0.27 0.35 0.4 3\|131\|33 0 | 0.30 0.38 0.4 1\|131\|33 0 |
| LAP=1 | 0.37 0.80 1.0 2\|262\|18 0 | 0.38 0.81 0.9 1\|262\|19 0 | 0.35 0.79 0.9 1\|262\|17 0 |
| LAP=2 | 0.53 0.61 1.1 2\|131\|24 0 | 0.56 0.65 0.7 2\|131\|28 0 | 0.56 0.65 0.7 1\|131\|27 0 |
| BULK=30 | 0.34 0.45 0.6 1\|191\|14 0 | 0.38 0.50 0.6 1\|191\|18 0 | 0.36 0.48 0.6 1\|191\|16 0 |
| FEED=65 | 0.40 1.09 1.8 10\|261\|26 48 | 0.38 0.50 0.7 1\|261\|18 9 | 0.31 0.43 0.5 2\|261\|14 9 |
| FEED=65 OLD=1 | 0.36 0.49 3.0 4\|261\|17 10 | 0.33 0.46 2.8 4\|261\|14 9 | 0.32 0.44 2.4 6\|261\|15 9 |
| FEED=65 OLD=2 | 0.38 0.49 0.6 1\|261\|15 8 | 0.37 0.50 0.7 2\|261\|17 8 | 0.34 0.45 0.6 2\|261\|16 8 |
| FEED=65 DIRECT=1 FSYNC=8192 | 0.39 0.53 0.7 2\|261\|19 5 | 0.32 0.43 0.6 1\|261\|13 4 | 0.33 0.46 0.6 2\|261\|16 5 |
| The same with OLD=2 | 0.36 0.48 0.6 2\|261\|14 4 | 0.32 0.42 0.5 2\|261\|15 4 | 0.34 0.44 0.6 1\|261\|15 5 |
| With OLD=2 DEPTH=2 | 0.32 0.42 0.5 1\|261\|17 4 | 0.31 0.41 0.6 1\|261\|18 4 | 0.33 0.41 0.5 1\|261\|19 4 |
| With OLD=2 CHUNK=64 | 0.35 0.46 0.6 1\|261\|18 13 | 0.40 0.50 0.6 2\|261\|20 15 | 0.36 0.44 0.5 2\|261\|19 13 |
| LAP=1 FEED=65 OLD=1 BULK=30 | 0.55 0.87 3.9 6\|452\|22 10 | 0.50 0.90 4.8 10\|452\|20 10 | 0.48 0.75 3.0 5\|453\|20 9 |
| The same with DEPTH=2 | 0.54 0.86 3.5 5\|453\|26 10 | 0.56 0.88 4.2 10\|453\|26 10 | 0.41 0.79 2.6 5\|453\|25 10 |

## `S=3 probe.sh FOLDER top`

| Case | 1 | 2 | 3 |
| --- | --- | --- | --- |
| none | 0.52 0.66 0.8 2\|344\|40 0 | 0.47 0.61 0.8 1\|344\|36 0 | 0.50 0.62 0.7 1\|344\|41 0 |
| DEPTH=2 | 0.52 0.66 0.8 1\|344\|48 0 | 0.47 0.61 0.7 1\|344\|43 0 | 0.56 0.69 0.8 2\|344\|49 0 |
| LAP=1 | 0.78 1.42 1.7 3\|688\|53 0 | 0.54 1.20 1.5 4\|688\|49 0 | 0.78 1.32 1.9 5\|688\|52 0 |
| LAP=2 | 0.81 0.96 1.1 2\|344\|60 0 | 0.75 0.90 1.1 1\|344\|59 0 | 0.80 0.93 1.1 1\|344\|59 0 |
| FEED=90 | 0.59 1.27 2.1 7\|704\|45 101 | 0.50 0.67 0.8 1\|704\|40 26 | 0.52 0.69 0.9 1\|705\|39 26 |
| FEED=90 OLD=1 | 0.56 1.03 7.2 10\|704\|41 28 | 0.55 0.94 6.6 9\|704\|39 28 | 0.55 0.99 6.3 8\|704\|39 29 |
| FEED=90 OLD=2 | 0.47 0.61 0.9 2\|704\|38 21 | 0.47 0.61 0.8 1\|705\|38 21 | 0.49 0.65 0.8 2\|704\|38 21 |
| FEED=90 DIRECT=1 FSYNC=8192 | 0.48 0.62 0.8 1\|704\|38 15 | 0.48 0.65 0.9 1\|704\|39 16 | 0.44 0.56 0.8 2\|705\|36 14 |
| The same with OLD=2 | 0.51 0.65 0.9 4\|704\|39 14 | 0.50 0.67 1.0 3\|704\|42 15 | 0.46 0.60 0.8 1\|705\|36 12 |
| With OLD=2 DEPTH=2 | 0.50 0.65 0.9 2\|704\|46 13 | 0.48 0.61 0.8 1\|704\|45 14 | 0.50 0.64 0.9 2\|704\|45 14 |
| With OLD=2 BULK=25 | 0.49 0.68 1.1 2\|805\|40 13 | 0.46 0.62 1.0 4\|805\|39 13 | 0.49 0.64 0.9 1\|805\|38 14 |
| BULK=2000 | 1.11 1.73 2.4 4\|2857\|36 0 | 1.37 2.22 2.9 3\|2545\|34 0 | 1.33 2.08 2.8 4\|2692\|33 0 |
| FEED=2000 DIRECT=1 FSYNC=8192 | 1.65 2.57 3.5 6\|2310\|33 66 | 1.73 2.81 3.7 5\|2212\|31 62 | 2.09 3.03 3.8 4\|2118\|28 56 |

## `long.sh FOLDER CASE`, on another quiet machine, once each

    case 1
    2 GiB freed in steps of 2048 MiB: 0.16 s
    0.38 0.50 50.1 70|131|14 0
    2 GiB freed in steps of 1 MiB: 0.57 s
    0.39 0.84 1.2 4|131|16 0
    2 GiB freed in steps of 2048 MiB: 0.18 s
    0.36 0.48 63.9 74|131|13 0
    2 GiB freed in steps of 1 MiB: 0.82 s
    0.39 1.55 21.2 30|131|14 0
    case 2
    p50/p99 with 1 in flight: 0.72/2.2 0.67/1.3 0.68/1.3 0.63/1.1 0.58/1.1 0.58/1.0 0.61/1.2
    p50/p99 with 2 in flight: 0.72/1.8 0.67/1.3 0.68/1.3 0.63/1.1 0.58/1.1 0.58/1.0 0.60/1.1
    0.63 0.89 1.3 6|434|49 8
    case 3
    p50/p99 with 1 in flight: 0.74/3.0 0.69/2.9 0.64/2.5 0.69/3.5 0.68/2.6 0.65/2.5
    p50/p99 with 2 in flight: 0.73/2.5 0.68/2.7 0.64/2.9 0.68/2.4 0.66/2.3 0.64/2.5
    0.67 1.55 2.7 11|434|55 43
    case 4
    p50/p99 with 1 in flight: 0.72/1.5 0.69/1.6 0.71/1.5 0.88/2.8 0.78/2.1 0.89/2.1 0.76/1.5 0.90/2.3
    p50/p99 with 2 in flight: 0.70/1.6 0.66/1.6 0.68/1.8 0.84/2.0 0.75/1.9 0.87/2.0 0.76/1.7 0.86/1.9
    0.79 1.30 1.9 8|1148|53 19
    case 5
    p50/p99 with 1 in flight: 0.85/3.1 0.89/2.5 0.90/3.2 0.86/3.2 1.06/4.2
    p50/p99 with 2 in flight: 0.84/2.1 0.85/2.1 0.86/2.1 0.85/2.3 0.95/2.9
    0.89 1.58 2.8 10|1147|54 14

## `S=60 KB=32 DEPTH=2 TURNS=1 ./probe FOLDER`, on a disk that nine builds shared

    p50/p99 with 1 in flight: 0.50/10.9 2.00/228.3 0.46/10.0 0.42/8.0 0.42/8.0 0.36/8.0
    p50/p99 with 2 in flight: 0.52/6.6 1.09/290.5 0.46/12.9 0.42/4.3 0.40/4.9 0.37/5.6
    0.45 5.25 182.0 333|66|18 0

## `storage_speed /dev/shm`, on two cores of a busy machine

    old
    open: log 46.4 B, append 1.9 ns, write 19.5 ns, read 7.0 ns; feed 40.8 B, encode 123.0 ns, decode 18.4 ns
    authorize: log 19.1 B, append 3.7 ns, write 14.8 ns, read 10.2 ns; feed 21.8 B, encode 25.2 ns, decode 11.5 ns
    new
    open: log 46.4 B, append 2.7 ns, write 14.7 ns, read 6.5 ns; feed 40.8 B, encode 126.1 ns, decode 17.5 ns
    authorize: log 19.1 B, append 4.2 ns, write 6.3 ns, read 6.9 ns; feed 21.8 B, encode 6.9 ns, decode 10.8 ns
    old
    open: log 46.4 B, append 1.9 ns, write 18.5 ns, read 6.5 ns; feed 40.8 B, encode 115.9 ns, decode 17.4 ns
    authorize: log 19.1 B, append 3.3 ns, write 13.1 ns, read 9.5 ns; feed 21.8 B, encode 22.7 ns, decode 9.8 ns
    new
    open: log 46.4 B, append 2.9 ns, write 13.9 ns, read 6.8 ns; feed 40.8 B, encode 131.6 ns, decode 17.9 ns
    authorize: log 19.1 B, append 4.1 ns, write 5.9 ns, read 6.9 ns; feed 21.8 B, encode 6.9 ns, decode 10.4 ns
    old
    open: log 46.4 B, append 1.8 ns, write 16.2 ns, read 5.8 ns; feed 40.8 B, encode 100.8 ns, decode 15.3 ns
    authorize: log 19.1 B, append 3.5 ns, write 13.4 ns, read 9.8 ns; feed 21.8 B, encode 23.2 ns, decode 10.4 ns
    new
    open: log 46.4 B, append 2.9 ns, write 18.1 ns, read 8.2 ns; feed 40.8 B, encode 140.9 ns, decode 19.8 ns
    authorize: log 19.1 B, append 4.6 ns, write 6.9 ns, read 7.9 ns; feed 21.8 B, encode 8.0 ns, decode 12.5 ns

## `bench` on a quiet machine, in the order of the runs

Threads are user + system cores. Every check was clean.

| Commit | p50, p99, p99.9 | Cores | Routers | Core | Bulk | Log | Bytes to disk | Sync p50, p99, p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9ffd6fe8` | 6.59, 15.60, 18.87 | 10.56 | 0.79+4.42 | 3.04+0.60 | 0.59+0.26 | 0.43+0.35 | 162 | 0.58, 2.82, 6.14 |
| `356dae5c` | 7.01, 22.94, 31.85 | 11.62 | 1.35+5.19 | 2.75+0.88 | 0.44+0.31 | 0.19+0.43 | 149 | 0.51, 2.82, 6.66 |
| The same, no feed | 6.62, 16.12, 20.58 | 11.25 | 1.43+5.12 | 2.68+0.92 | 0.27+0.15 | 0.19+0.42 | 106 | 0.45, 2.30, 3.58 |
| `9ffd6fe8` | 6.55, 16.32, 21.63 | 10.60 | 0.80+4.42 | 3.02+0.62 | 0.57+0.30 | 0.44+0.34 | 163 | 0.64, 3.07, 7.68 |
| `356dae5c` | 7.14, 19.01, 25.30 | 11.64 | 1.50+5.08 | 2.73+0.88 | 0.44+0.33 | 0.20+0.41 | 149 | 0.51, 2.56, 5.63 |
| The same, slots of 0.5 ms | 91.23, missed, missed | 13.59 | 1.76+6.43 | 2.60+1.28 | 0.22+0.26 | 0.27+0.69 | 127 | 0.51, 1.92, 4.61 |
| `9ffd6fe8` | 7.24, 18.61, 27.13 | 10.93 | 0.88+4.60 | 3.03+0.64 | 0.59+0.35 | 0.41+0.35 | 165 | 0.64, 3.58, 8.19 |
| `356dae5c` | 7.44, 21.63, 29.23 | 11.83 | 1.39+5.30 | 2.75+0.88 | 0.47+0.32 | 0.21+0.43 | 149 | 0.51, 3.07, 6.14 |
| The same, no feed | 8.65, 55.57, 61.08 | 11.77 | 1.52+5.39 | 2.74+0.90 | 0.26+0.23 | 0.20+0.44 | 106 | 0.48, 2.56, 3.84 |
