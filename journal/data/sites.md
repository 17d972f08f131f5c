# Raw results on sites

For [sites.md](../decisions/sites.md) and [sick-sites.md](../decisions/sick-sites.md). All are of 2027-01-08, on one machine of 32 cores that nine builds shared.

## Each change alone, in the simulator

At 2e0dc4d2 with [this patch](sites-each-alone.patch), which prints figures in place of failing. `OFF` names what is taken out. Times are in milliseconds.
The six lines of `sites-N-ms` are the loss and the return of each of three sites. The panics are the patch's own, as no request had been answered.

    OFF=distance SCENARIO_SEEDS=1 cargo test -p clockwork-sim --test scenarios sites-30-ms

```
distant-site OFF=distance
seed 0 fails at `recover`: Panic: panicked at testing/sim/src/script/player.rs:141:102:
distant-site OFF=none
FIGURES p50 73 p99 141 max 143 epochs 0 refused_at_nodes 0
on-the-way-out OFF=none
FIGURES p50 3 p99 5 max 7 epochs 0 refused_at_nodes 0
on-the-way-out OFF=paths
FIGURES p50 3 p99 6 max 10 epochs 0 refused_at_nodes 0
site-has-slow OFF=none
FIGURES p50 3 p99 5 max 5 epochs 0 refused_at_nodes 0
site-has-slow OFF=paths
FIGURES p50 4 p99 5 max 48 epochs 1 refused_at_nodes 0
site-link-flaps OFF=none
FIGURES p50 3 p99 5 max 5 epochs 0 refused_at_nodes 0
site-link-flaps OFF=paths
FIGURES p50 3 p99 154 max 186 epochs 9 refused_at_nodes 0
sites-10-ms OFF=distance
FIGURES p50 20 p99 113 max 121 epochs 2 refused_at_nodes 0
FIGURES p50 11 p99 52 max 77 epochs 2 refused_at_nodes 0
FIGURES p50 20 p99 115 max 124 epochs 2 refused_at_nodes 0
FIGURES p50 11 p99 65 max 99 epochs 2 refused_at_nodes 0
FIGURES p50 11 p99 12 max 13 epochs 0 refused_at_nodes 0
FIGURES p50 11 p99 12 max 12 epochs 0 refused_at_nodes 0
sites-10-ms OFF=none
FIGURES p50 20 p99 119 max 122 epochs 2 refused_at_nodes 0
FIGURES p50 11 p99 46 max 85 epochs 2 refused_at_nodes 0
FIGURES p50 20 p99 112 max 122 epochs 2 refused_at_nodes 0
FIGURES p50 11 p99 59 max 93 epochs 2 refused_at_nodes 0
FIGURES p50 11 p99 12 max 13 epochs 0 refused_at_nodes 0
FIGURES p50 11 p99 12 max 13 epochs 0 refused_at_nodes 0
sites-2-ms OFF=distance
FIGURES p50 4 p99 69 max 105 epochs 2 refused_at_nodes 0
FIGURES p50 3 p99 6 max 21 epochs 2 refused_at_nodes 0
FIGURES p50 4 p99 80 max 105 epochs 2 refused_at_nodes 0
FIGURES p50 3 p99 6 max 20 epochs 2 refused_at_nodes 0
FIGURES p50 3 p99 4 max 5 epochs 0 refused_at_nodes 0
FIGURES p50 3 p99 4 max 5 epochs 0 refused_at_nodes 0
sites-2-ms OFF=none
FIGURES p50 5 p99 94 max 106 epochs 2 refused_at_nodes 0
FIGURES p50 3 p99 6 max 22 epochs 2 refused_at_nodes 0
FIGURES p50 4 p99 104 max 105 epochs 2 refused_at_nodes 0
FIGURES p50 3 p99 6 max 21 epochs 2 refused_at_nodes 0
FIGURES p50 3 p99 4 max 5 epochs 0 refused_at_nodes 0
FIGURES p50 3 p99 4 max 4 epochs 0 refused_at_nodes 0
sites-30-ms OFF=distance
FIGURES p50 61 p99 292 max 303 epochs 2 refused_at_nodes 14
FIGURES p50 31 p99 374 max 409 epochs 3 refused_at_nodes 0
FIGURES p50 61 p99 294 max 308 epochs 2 refused_at_nodes 6
FIGURES p50 31 p99 429 max 483 epochs 5 refused_at_nodes 6
FIGURES p50 31 p99 32 max 33 epochs 0 refused_at_nodes 0
FIGURES p50 31 p99 32 max 33 epochs 0 refused_at_nodes 0
sites-30-ms OFF=none
FIGURES p50 60 p99 273 max 300 epochs 2 refused_at_nodes 0
FIGURES p50 31 p99 189 max 227 epochs 2 refused_at_nodes 0
FIGURES p50 60 p99 276 max 298 epochs 2 refused_at_nodes 0
FIGURES p50 31 p99 218 max 275 epochs 2 refused_at_nodes 0
FIGURES p50 31 p99 32 max 32 epochs 0 refused_at_nodes 0
FIGURES p50 31 p99 32 max 33 epochs 0 refused_at_nodes 0
sites-70-ms OFF=distance
seed 0 fails at `allow`: Panic: panicked at testing/sim/src/script/player.rs:141:102:
sites-70-ms OFF=none
FIGURES p50 141 p99 610 max 656 epochs 2 refused_at_nodes 0
FIGURES p50 71 p99 473 max 567 epochs 2 refused_at_nodes 0
FIGURES p50 141 p99 626 max 657 epochs 2 refused_at_nodes 0
FIGURES p50 71 p99 628 max 705 epochs 2 refused_at_nodes 0
FIGURES p50 71 p99 72 max 72 epochs 0 refused_at_nodes 0
FIGURES p50 71 p99 72 max 72 epochs 0 refused_at_nodes 0
```

## The model, and random seeds

    cargo xtask model --only "a site of"

```
every run of Rule 20, files of 2+2, 3 epochs, 2 restarts, 2 lost disks, 0 old disks, a site of r1s0 spare0: 766573 states in 39.6 s; seen:
3000 walks of Rule 20, files of 2+2, 30 epochs, 12 restarts, 2 lost disks, 0 old disks, a site of r1s0 spare0, replacement: 391824 states in 1.6 s; seen: replaced
3000 walks of Rule 20, files of 3+2, 30 epochs, 12 restarts, 3 lost disks, 0 old disks, a site of r1s0 spare0 spare1, replacement: 385763 states in 2.6 s; seen: replaced
```

`cargo xtask sim --profile sites` failed at seed 4 before proposers followed the round trip. At 2e0dc4d2, 6 of 120 seeds failed: 43, 51, 52, 81, 85 and 114. With longer ranges and a longer window, those and all from 80 to 299 passed.

## Sick sites, with real packets

The dev build, just before 2e0dc4d2, with every process and the load on three cores, and `crash_after` 50. The fault lasts from second 5 to second 15.

    python3 journal/data/sites-rig.py target/debug/clockwork 30000 2 loss lost deaf mute flap disk

```
== loss at 16:45:05.576 30000 2
{'decided_per_s': 30006.936766161598, 'refused': 0, 'unknown': 0, 'p50_ms': 6.455295, 'max_ms': 192.312962}
p99_ms 18 20 22 12 16 34 38 36 16 18 47 15 13 17 15 12 15 11 16
max_ms 22 25 26 15 51 188 192 54 18 25 62 21 18 24 20 15 20 15 21
2027-01-08T16:45:07.626778Z  INFO sealed epoch 1: r0s0 held up too many slots event="sealed"
2027-01-08T16:45:07.649542Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
Every promise was kept.
== lost at 16:45:28.723 30000 2
{'decided_per_s': 29962.63202824225, 'refused': 0, 'unknown': 0, 'p50_ms': 6.029311, 'max_ms': 160.298235}
p99_ms 13 21 16 13 149 107 16 18 15 16 20 14 11 15 12 34 116 58 12
max_ms 20 30 22 17 160 118 21 26 21 21 25 20 14 20 15 41 134 74 18
2027-01-08T16:45:28.853948Z  INFO sealed epoch 1: no frames from r0s0 event="sealed"
2027-01-08T16:45:28.862104Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
2027-01-08T16:45:41.377275Z  INFO sealed epoch 2: r0s0 caught up event="sealed"
2027-01-08T16:45:41.388074Z  INFO serving in epoch 3 with r0s0, r1s0 event="began"
Every promise was kept.
== deaf at 16:45:50.513 30000 2
{'decided_per_s': 29996.356361441132, 'refused': 0, 'unknown': 0, 'p50_ms': 6.193151, 'max_ms': 246.027963}
p99_ms 21 15 26 27 233 192 14 14 13 12 14 12 23 19 17 35 15 15 12
max_ms 27 20 36 35 246 203 18 19 18 15 20 16 33 27 25 43 19 22 18
2027-01-08T16:45:50.682277Z  INFO sealed epoch 1: r0s0 cannot hear every member event="sealed"
2027-01-08T16:45:50.730473Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
2027-01-08T16:46:00.991899Z  INFO sealed epoch 2: r0s0 caught up event="sealed"
2027-01-08T16:46:01.007374Z  INFO serving in epoch 3 with r0s0, r1s0 event="began"
Every promise was kept.
== mute at 16:46:12.509 30000 2
{'decided_per_s': 29998.14225159814, 'refused': 0, 'unknown': 0, 'p50_ms': 7.733247, 'max_ms': 119.417317}
p99_ms 13 19 11 12 27 106 22 21 26 26 36 81 30 17 22 69 28 22 23
max_ms 17 23 15 17 35 119 29 26 34 32 47 89 38 21 27 80 39 26 32
2027-01-08T16:46:12.656780Z  INFO sealed epoch 1: no frames from r0s0 event="sealed"
2027-01-08T16:46:12.668590Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
2027-01-08T16:46:23.145310Z  INFO sealed epoch 2: r0s0 caught up event="sealed"
2027-01-08T16:46:23.172525Z  INFO serving in epoch 3 with r0s0, r1s0 event="began"
Every promise was kept.
== flap at 16:46:34.540 30000 2
{'decided_per_s': 29944.504799986677, 'refused': 0, 'unknown': 0, 'p50_ms': 7.897087, 'max_ms': 195.469127}
p99_ms 14 12 16 42 60 159 133 23 17 21 26 21 28 35 25 16 21 23 21
max_ms 21 16 20 54 91 173 195 33 23 29 32 25 40 41 30 19 24 29 27
2027-01-08T16:46:34.808126Z  INFO sealed epoch 1: no frames from r0s0 event="sealed"
2027-01-08T16:46:34.819123Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
2027-01-08T16:46:35.215493Z  INFO sealed epoch 2: r0s0 caught up event="sealed"
2027-01-08T16:46:35.236196Z  INFO serving in epoch 3 with r0s0, r1s0 event="began"
2027-01-08T16:46:35.992841Z  INFO sealed epoch 3: no frames from r0s0 event="sealed"
2027-01-08T16:46:35.999836Z  INFO serving in epoch 4 with r1s0, spare0 (witness) event="began"
Every promise was kept.
== disk at 16:46:56.356 30000 2
{'decided_per_s': 29911.907982028508, 'refused': 0, 'unknown': 0, 'p50_ms': 8.454143, 'max_ms': 110.156792}
p99_ms 15 24 20 35 63 99 23 25 27 20 22 25 39 25 29 33 15 18 14
max_ms 21 34 26 44 76 110 33 36 37 28 27 30 48 30 35 47 22 23 19
2027-01-08T16:46:56.947606Z  INFO sealed epoch 1: r0s0 held up too many slots event="sealed"
2027-01-08T16:46:56.985740Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
Every promise was kept.
```

With routers of their own and the quick failover, at f2abb5c5. The first three are the dev build on three cores, which other tests shared. We did not find the cause of the 498 ms at the end of the first, after its fault
had ended. In the third, the site had not rejoined when the load ended, 4 s after its start. The last is the release build on 12 cores.

    python3 journal/data/sites-rig.py target/debug/clockwork 30000 2 loss flap lost routers
    python3 journal/data/sites-rig.py target/release/clockwork 300000 2 loss routers

```
== loss at 17:24:18.381 30000 2
{'decided_per_s': 30024.77852018919, 'refused': 0, 'unknown': 0, 'p50_ms': 11.468799, 'max_ms': 498.291921}
p99_ms 59 25 28 22 27 31 71 81 36 25 18 28 25 23 31 21 44 436 438
max_ms 71 33 34 28 169 172 234 137 48 30 24 38 29 27 43 29 50 477 498
2027-01-08T17:24:20.564349Z  INFO sealed epoch 1: r0s0 held up too many slots event="sealed"
2027-01-08T17:24:20.585718Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
Every promise was kept.
== flap at 17:24:42.222 30000 2
{'decided_per_s': 29914.466319903564, 'refused': 0, 'unknown': 0, 'p50_ms': 7.372799, 'max_ms': 133.011261}
p99_ms 85 48 22 18 22 121 108 24 34 18 15 24 17 17 14 15 18 19 18
max_ms 108 68 31 25 28 133 124 29 40 19 22 32 20 24 20 21 21 22 23
2027-01-08T17:24:42.466463Z  INFO sealed epoch 1: no frames from r0s0 event="sealed"
2027-01-08T17:24:42.478879Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
2027-01-08T17:24:42.918411Z  INFO sealed epoch 2: r0s0 caught up event="sealed"
2027-01-08T17:24:42.937510Z  INFO serving in epoch 3 with r0s0, r1s0 event="began"
2027-01-08T17:24:43.658189Z  INFO sealed epoch 3: no frames from r0s0 event="sealed"
2027-01-08T17:24:43.665533Z  INFO serving in epoch 4 with r1s0, spare0 (witness) event="began"
Every promise was kept.
== lost at 17:25:06.357 30000 2
{'decided_per_s': 29968.07895486276, 'refused': 0, 'unknown': 0, 'p50_ms': 8.585215, 'max_ms': 128.872152}
p99_ms 15 14 25 16 96 52 16 15 17 23 21 20 21 23 25 111 77 32 54
max_ms 21 18 29 18 115 66 20 19 20 30 25 28 25 30 32 129 102 37 62
2027-01-08T17:25:06.433558Z  INFO sealed epoch 1: no frames from r0s0 event="sealed"
2027-01-08T17:25:06.441278Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
Every promise was kept.
== loss at 17:30:54.707 300000 2
{'decided_per_s': 299953.520043114, 'refused': 0, 'unknown': 0, 'p50_ms': 6.946815, 'max_ms': 175.352845}
p99_ms 13 11 13 11 14 22 42 18 16 14 12 8 8 9 8 8 8 8 8
max_ms 23 16 17 16 97 137 175 25 26 20 17 11 11 11 10 10 10 10 10
2027-01-08T17:30:56.578503Z  INFO sealed epoch 1: r0s0 held up too many slots event="sealed"
2027-01-08T17:30:56.596940Z  INFO serving in epoch 2 with r1s0, spare0 (witness) event="began"
Every promise was kept.
```

## Losing a site at half the peak

The release build on 12 cores. `restart` leaves the site's voter running.

    clockwork bench --shards 1 --accounts 4M --gateways 1000 --rate 1.5M --seconds 6 --dir /dev/shm --sites-apart-ms 2 \
        --set id_memory=2GiB --set log_bytes=1GiB --set reserve_disk=false --scenario restart    # or: kill --with-voter

With an early form of f76fd4ba on top of 3ca5c572:

```
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 2.70 ms, max 8.21 ms
fault     highest latency 78.84 ms; afterwards 1.50M/s at p99 15.27 ms
check     clean: 12.3M answers, every one
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 5.77 ms, max 26.74 ms
fault     highest latency 69.39 ms at the kill, 82.44 ms at admission; p99 53.48 ms until it was ready
check     clean: 18.5M answers, every one
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 5.64 ms, max 27.73 ms
fault     highest latency 72.92 ms at the kill, 64.79 ms at admission; p99 50.86 ms until it was ready
check     clean: 19.7M answers, every one
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 6.19 ms, max 33.07 ms
fault     highest latency 99.40 ms at the kill, 77.15 ms at admission; p99 49.28 ms until it was ready
check     clean: 19.2M answers, every one
```

At f2abb5c5:

```
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 3.41 ms, max 17.05 ms
fault     highest latency 90.37 ms; afterwards 1.50M/s at p99 14.48 ms
check     clean: 10.6M answers, every one
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 12.58 ms, max 39.43 ms
fault     highest latency 73.53 ms at the kill, 59.87 ms at admission; p99 111.67 ms until it was ready
check     clean: 19.0M answers, every one
rate      500k/s offered, 500k/s decided, 0 refused, 0 unknown; sent late p99 3.88 ms, max 22.27 ms
fault     highest latency 63.76 ms at the kill, 58.61 ms at admission; p99 35.39 ms until it was ready
check     clean: 6.61M answers, every one
```
