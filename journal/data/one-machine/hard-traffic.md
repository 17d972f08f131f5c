# 0.4 (68c2bb2c) beside main (16945ee0), and hard traffic: every run

Release builds on a 32-core AMD EPYC VM that ran nothing else. Three rounds, each 0.4 and then main, each beginning with `floor --rate 3000000 --seconds 8 --threads 3`. Nothing was dropped or rerun. Every `bench` exited 0, so every check was clean, and no run had an unknown. No evictions were counted, in the runs with faults too. Times are in ms, and "max" is that of decided answers. A refusal counts as infinite. Steal is in seconds over the measured span. Round 1 had a noisy host.

## 80M accounts, 3M/s, 30 s
| round | build | floor p50/p99, cores, steal | p50 | p99 | p99.9 | max | worst 10 s | cores | steal | refused |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4 | 4.2/13.2, 5.2, 0.78 | 9.9 | 187.7 | 341.8 | 391 | 289.4 | 10.9 | 16.9 | 0 |
| 1 | main | 3.9/6.5, 4.9, 0.10 | 7.0 | **354.4** | inf | 509 | inf | 10.8 | 22.4 | **593,229** |
| 2 | 0.4 | 4.0/60.4, 4.9, 0.07 | 9.4 | 120.6 | 247.5 | 303 | 181.4 | 11.3 | 7.5 | 0 |
| 2 | main | 4.0/6.4, 4.9, 0.07 | 5.4 | 10.7 | 16.3 | 34 | 11.9 | 9.6 | 1.5 | 0 |
| 3 | 0.4 | 3.9/6.3, 4.9, 0.07 | 8.2 | 20.8 | 34.1 | 48 | 26.6 | 10.5 | 0.6 | 0 |
| 3 | main | 4.1/6.5, 5.1, 0.18 | 5.4 | 9.7 | 12.8 | 20 | 10.0 | 9.6 | 0.6 | 0 |

Only round 3 compares the builds at equal steal. Main's slowest stage at p99 was the ledger in round 1 (31 ms), and sync in the others (3 ms).

## Main, 20M accounts, 10 s, 3M/s unless stated
Each cell is p50/p99/p99.9/max, cores, steal, and the stage with the highest p99. Nothing was refused.

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| `--pattern usual` | 7.4/26.7/44.8/63, 10.9, 5.4, sync 18 | 5.6/12.3/19.3/28, 9.6, 0.2, sync 6 | 5.7/11.9/15.7/27, 10.2, 0.4, sync 5 |
| `--pattern even` | 13.8/34.6/45.4/69, 11.0, 39.0, agreement 12 | 5.6/10.9/14.5/20, 9.8, 0.2, sync 4 | 5.6/11.1/17.4/30, 9.9, 0.2, sync 5 |
| `--pattern together` | 5.0/9.6/14.5/21, 9.3, 0.1, sync 3 | 5.6/12.0/17.6/24, 9.6, 0.4, sync 5 | 5.5/11.0/15.6/23, 9.5, 0.3, sync 5 |
| `--replicas 3` | 8.7/21.6/29.6/47, 13.4, 4.2, sync 6 | 7.3/17.6/23.1/35, 13.1, 0.2, sync 7 | 7.8/19.3/26.0/41, 13.3, 0.3, sync 8 |
| `--hot-share 0.5` | 5.4/9.9/13.3/22, 9.9, 0.5, sync 3 | 5.3/9.9/14.5/20, 9.3, 0.1, sync 3 | 5.4/10.5/14.7/21, 9.5, 0.1, sync 4 |
| `--on-every-account hold` | 5.3/21.8/41.4/97, 9.4, 0.4, sync 3 | 5.3/9.2/11.7/17, 9.3, 0.3, sync 3 | 5.2/9.4/14.9/24, 9.1, 0.2, sync 3 |
| `--rates`: 3M | 5.3/9.8/13.9/22, 9.7, 0.5, sync 3 | 6.0/12.8/21.4/33, 10.5, 1.7, sync 5 | 5.8/12.0/17.4/30, 10.1, 0.4, sync 5 |
| 4M | 6.6/26.5/62.4/96, 11.3, 1.7, sync 5 | 6.6/13.0/16.6/42, 11.5, 1.0, sync 4 | 5.7/11.2/15.0/26, 10.5, 0.2, sync 3 |
| 5M | 10.2/32.2/53.7/77, 13.0, 3.9, ledger 8 | 8.9/21.5/29.6/46, 12.9, 0.6, ledger 7 | 7.4/17.3/24.0/41, 12.3, 0.1, ledger 5 |
| `--scenario kill` | 5.7/11.2/25.8/65, 9.4, 1.2 | 5.6/11.7/42.7/84, 8.9, 0.5 | 5.4/10.2/24.9/59, 8.7, 0.3 |
| around the kill | 6.0/28.4/44.0/65 | 6.0/46.7/68.7/84 | 5.5/27.1/39.8/59 |
| after it | 5.4/9.6/13.8/23 | 5.6/10.5/13.2/17 | 5.4/9.4/12.3/41 |

## `--scenario overload --overload-rate 9M` (20M accounts, 10 s in thirds)
| | round 1 | round 2 | round 3 |
|---|---|---|---|
| before: p50/p99, cores, steal | 5.4/10.0, 9.6, 0.3 | 5.2/10.7, 9.3, 0.1 | 5.3/9.4, 9.2, 0.1 |
| during: answered a second | 6.80M | 6.95M | 6.95M |
| p50, max, cores, steal | 617, 889, 12.9, 0.2 | 298, 528, 13.1, 0.2 | 186, 386, 13.2, 0.2 |
| refused, and a refusal's p99 | 3,258,870, 35 | 5,620,342, 26 | 6,882,106, 27 |
| least of a fair share | 0.88 | 0.92 | 0.71 |
| after: p50/p99, max, steal | 6.6/inf, 805, 0.0 | 7.2/inf, 451, 0.2 | 7.3/160, 256, 0.2 |
| refused after | 358,743 | 358,134 | 45,312 |

`normal_after_s` was null in all three: latency was not normal again in the 3 s or so that remained. That span is too short to say when it would be.

## Rejoin (one run, round 2)
`--scenario wipe --accounts 20M --profile-bytes 750 --rate 1M --warm-seconds 15 --seconds 6 --history-share 0.002`

**Back after 56.3 s** (copying 36.4, catching up 23.3, each the slowest node's). `copied_bytes` was 12.9 GB, and the state's size was not measured. **20,221 refused** (about 0.03%), 0 unknown, 9.9 cores, steal 1.3 s. Release 0.3 took 74 to 94 s, and 0.4 was not run here.

| | p50/p99/p99.9/max |
|---|---|
| whole run | 8.7/274.7/625.0/688 |
| around the fault | 34.6/331.4/341.8/346 |
| while copying | 11.0/45.1/99.1/265 |
| while away | 9.7/44.3/95.9/265 |
| around admission | 5.0/12.7/25.8/33 |

None of those four spans had a refusal. So the refusals and the 688 ms fell outside them, probably after the admission, when the scenario leaves the rejoined set alone. That was not traced.
