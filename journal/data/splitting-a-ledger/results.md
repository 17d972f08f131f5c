# Raw results of [splitting-a-ledger.md](../../decisions/splitting-a-ledger.md)

`ledger_speed` is `cargo run --release -p clockwork-ledger --example ledger_speed --`. `old` has `crates/ledger` of commit 084a165d. The machine was shared and busy.

## Tidying

`ledger_speed OPTIONS --slots 10 --id-gib 2 --warmers 1 --split`

    == --millions 20
    8.2 bytes on disk for each account; 163 MB of accounts, 747 MB in all
    narrowing          96825.0 ns for each entry, 96.82µs; a call: p50 97µs p99 97µs p99.9 97µs worst 96.8µs
    2883 steps; resident before: 2405024 kB, after: 1751712 kB
    tidying              11.4 ns for each foreign account, 113.64ms; a call: p50 38µs p99 86µs p99.9 558µs worst 885.6µs
    8.2 bytes on disk for each account; 81 MB of accounts, 148 MB in all
    == --millions 2 --profile-bytes 600
    8.0 bytes on disk for each account; 15 MB of accounts, 1304 MB in all
    narrowing          152329.0 ns for each entry, 152.33µs; a call: p50 152µs p99 152µs p99.9 152µs worst 152.3µs
    16376 steps; resident before: 1915100 kB, after: 1206492 kB
    tidying             923.7 ns for each foreign account, 923.95ms; a call: p50 53µs p99 111µs p99.9 173µs worst 900.5µs
    8.0 bytes on disk for each account; 7 MB of accounts, 685 MB in all
    == --millions 4 --with hold --with daily-cap
    69.1 bytes on disk for each account; 276 MB of accounts, 676 MB in all
    narrowing          276204.0 ns for each entry, 276.20µs; a call: p50 276µs p99 276µs p99.9 276µs worst 276.2µs
    64212 steps; resident before: 2271016 kB, after: 1861416 kB
    tidying            3474.2 ns for each foreign account, 6.95s; a call: p50 56µs p99 303µs p99.9 444µs worst 758.1µs
    69.6 bytes on disk for each account; 139 MB of accounts, 230 MB in all

## The check

Each pair ran at the same time on one core: `ledger_speed --millions 2 --slots 2000 --id-gib 1 --warmers 1`. A branch for each command:

    old: opening 247.2 ns;Even 105.3 ns;Zipf 106.0 ns;
    new: opening 259.4 ns;Even 110.6 ns;Zipf 108.6 ns;
    old: opening 193.2 ns;Even 64.9 ns;Zipf 63.0 ns;
    new: opening 197.5 ns;Even 67.6 ns;Zipf 65.2 ns;
    old: opening 245.7 ns;Even 83.0 ns;Zipf 87.2 ns;
    new: opening 255.2 ns;Even 85.6 ns;Zipf 89.3 ns;
    old: opening 337.2 ns;Even 107.5 ns;Zipf 101.1 ns;
    new: opening 361.4 ns;Even 112.2 ns;Zipf 105.4 ns;
    old: opening 406.9 ns;Even 133.7 ns;Zipf 145.0 ns;
    new: opening 435.2 ns;Even 136.7 ns;Zipf 152.7 ns;
    old: opening 392.8 ns;Even 140.8 ns;Zipf 140.3 ns;
    new: opening 424.8 ns;Even 144.8 ns;Zipf 141.6 ns;
    new: opening 327.7 ns;Even 108.2 ns;Zipf 101.1 ns;
    old: opening 314.1 ns;Even 103.9 ns;Zipf 97.1 ns;
    new: opening 238.7 ns;Even 80.1 ns;Zipf 78.5 ns;
    old: opening 230.9 ns;Even 77.5 ns;Zipf 74.4 ns;
    new: opening 328.9 ns;Even 112.2 ns;Zipf 115.2 ns;
    old: opening 310.2 ns;Even 108.1 ns;Zipf 110.8 ns;
    new: opening 356.1 ns;Even 119.7 ns;Zipf 104.9 ns;
    old: opening 331.7 ns;Even 114.4 ns;Zipf 102.9 ns;
    new: opening 457.6 ns;Even 168.6 ns;Zipf 135.2 ns;
    old: opening 430.8 ns;Even 164.9 ns;Zipf 132.3 ns;
    new: opening 445.4 ns;Even 133.0 ns;Zipf 116.3 ns;
    old: opening 408.9 ns;Even 127.2 ns;Zipf 113.1 ns;

A shared closure:

    old: opening 275.8 ns;Even 122.2 ns;Zipf 97.2 ns;
    new: opening 307.3 ns;Even 130.0 ns;Zipf 109.0 ns;
    old: opening 284.6 ns;Even 93.9 ns;Zipf 92.7 ns;
    new: opening 305.3 ns;Even 104.0 ns;Zipf 105.0 ns;
    old: opening 241.1 ns;Even 77.9 ns;Zipf 75.0 ns;
    new: opening 255.7 ns;Even 84.8 ns;Zipf 83.8 ns;
    old: opening 264.2 ns;Even 89.5 ns;Zipf 92.1 ns;
    new: opening 283.7 ns;Even 99.5 ns;Zipf 101.3 ns;
    old: opening 365.3 ns;Even 127.6 ns;Zipf 106.4 ns;
    new: opening 392.2 ns;Even 141.1 ns;Zipf 122.7 ns;
    old: opening 353.1 ns;Even 124.6 ns;Zipf 124.9 ns;
    new: opening 390.1 ns;Even 134.0 ns;Zipf 135.0 ns;
    new: opening 251.9 ns;Even 100.6 ns;Zipf 101.7 ns;
    old: opening 233.2 ns;Even 94.2 ns;Zipf 91.4 ns;
    new: opening 346.6 ns;Even 154.3 ns;Zipf 154.4 ns;
    old: opening 322.1 ns;Even 137.5 ns;Zipf 131.2 ns;
    new: opening 255.8 ns;Even 81.2 ns;Zipf 93.9 ns;
    old: opening 236.3 ns;Even 74.1 ns;Zipf 82.5 ns;
    new: opening 298.3 ns;Even 99.7 ns;Zipf 105.7 ns;
    old: opening 276.1 ns;Even 88.7 ns;Zipf 92.9 ns;
    new: opening 343.3 ns;Even 112.4 ns;Zipf 128.1 ns;
    old: opening 313.2 ns;Even 104.0 ns;Zipf 109.2 ns;
    new: opening 541.9 ns;Even 133.7 ns;Zipf 100.1 ns;
    old: opening 506.4 ns;Even 129.3 ns;Zipf 90.1 ns;

A cold loop:

    old: opening 306.1 ns;Even 111.7 ns;Zipf 107.5 ns;
    new: opening 328.7 ns;Even 112.7 ns;Zipf 109.8 ns;
    old: opening 308.4 ns;Even 128.5 ns;Zipf 107.2 ns;
    new: opening 333.8 ns;Even 130.1 ns;Zipf 108.9 ns;
    old: opening 369.1 ns;Even 128.5 ns;Zipf 119.4 ns;
    new: opening 407.8 ns;Even 128.2 ns;Zipf 122.7 ns;
    old: opening 288.9 ns;Even 114.8 ns;Zipf 118.6 ns;
    new: opening 315.0 ns;Even 115.6 ns;Zipf 120.8 ns;
    old: opening 516.3 ns;Even 201.5 ns;Zipf 205.1 ns;
    new: opening 559.3 ns;Even 209.0 ns;Zipf 206.7 ns;
    old: opening 328.1 ns;Even 108.5 ns;Zipf 101.9 ns;
    new: opening 381.0 ns;Even 104.6 ns;Zipf 105.1 ns;
    new: opening 468.9 ns;Even 143.2 ns;Zipf 127.2 ns;
    old: opening 441.3 ns;Even 138.5 ns;Zipf 123.9 ns;
    new: opening 488.8 ns;Even 137.8 ns;Zipf 106.6 ns;
    old: opening 449.7 ns;Even 142.4 ns;Zipf 105.4 ns;
    new: opening 398.5 ns;Even 128.7 ns;Zipf 94.9 ns;
    old: opening 367.5 ns;Even 124.7 ns;Zipf 99.7 ns;
    new: opening 380.9 ns;Even 134.8 ns;Zipf 122.6 ns;
    old: opening 345.0 ns;Even 132.2 ns;Zipf 123.7 ns;
    new: opening 320.1 ns;Even 101.6 ns;Zipf 97.4 ns;
    old: opening 301.3 ns;Even 101.5 ns;Zipf 92.9 ns;
    new: opening 313.9 ns;Even 113.6 ns;Zipf 91.0 ns;
    old: opening 292.0 ns;Even 112.7 ns;Zipf 91.7 ns;

## A whole cluster

    clockwork bench --scenario split --shards 1 --accounts 6M --gateways 500 --rate 400k --seconds 12 --dir /dev/shm --keep-logs --set 'id_memory="512 MiB"' --set 'log_bytes="512 MiB"' --set 'witness_bytes="64 MiB"' --set 'feed_bytes="128 MiB"' --set retry_window_millis=2000

    split     2x1 nodes, 3 spares, 3 voters, 6.00M accounts, 500 gateways, 400k/s, 12 s, seed 2989000767; opened in 3.1 s
    rate      400k/s offered, 400k/s decided, 0 refused, 0 unknown; sent late p99 1.83 ms, max 20.54 ms
    latency   p50 4.05 ms, p99 10.42 ms, p99.9 21.89 ms, max 33.81 ms; worst p99 over 10 s 11.01 ms
    cores     nodes 3.99 (2.11 user, 1.88 system); load 2.42 (1.16 user, 1.26 system); steal 4.09 s
    threads   core 1.42+0.40, router 0.10+1.04, disk-bulk 0.24+0.14, disk-log 0.06+0.07, warmer 0.00+0.10, admin-accept 0.02+0.01
    of load   load-sender 1.04+1.23, load 0.05+0.00, load-traffic 0.03+0.00, load-figures 0.02+0.01, load-dispatcher 0.01+0.01, load-history 0.00+0.01
    by third  memory 2.36 GB, 4.82 GB, 4.44 GB; disk 1.72 GB, 3.88 GB, 4.27 GB
    each      213 B between nodes, 0 B to disk, 33 B of each replica's memory
    nodes     0 evictions, 2 new epochs (now 3), 8 checkpoints
    routers   151k messages/s in, 149k out; inside p50 1.54, p99 5.63, p99.9 14.34, max 22.53 ms
    syncs     p50 0.02, p99 0.58, p99.9 1.92, max 22.53 ms
    core      iterations p50 0.03, p99 0.51, p99.9 1.15, max 6.14 ms; late p50 0.04, p99 0.58, p99.9 1.66, max 4.61 ms
    split     in 3.8 s; before p99 8.36 ms, longest 33.81 ms; meanwhile p99 14.68 ms, longest 33.81 ms; afterwards p99 7.80 ms, longest 18.31 ms
    check     clean: 7.33M answers, every one

