# Raw results for accounts-by-bucket.md

Times are ns for each item, on a shared and busy virtual AMD EPYC. `ledger_speed` is
`cargo run --release -p clockwork-ledger --example ledger_speed --`. "old" is `dcfcc700`.

## The old ledger

`ledger_speed --slots 5000 --id-gib 1 --retry-window-millis 5000` with `--millions 80`, and then with `--millions 20` and `--with daily-cap`, `hold` and `currency`.

    opening             492.2 ns for each account, 39.38s; a call: p50 1ms p99 3ms p99.9 4ms worst 20.5ms
    Even                242.0 ns for each payment, 3.63s; a call: p50 727µs p99 1ms p99.9 1ms worst 1.3ms
    Zipf                190.1 ns for each payment, 2.85s; a call: p50 530µs p99 913µs p99.9 1ms worst 1.1ms
    Hot                 154.9 ns for each payment, 2.32s; a call: p50 451µs p99 713µs p99.9 842µs worst 988.2µs
    undoing              49.3 ns for each command, 59.12ms; a call: p50 262µs p99 668µs p99.9 670µs worst 942.5µs
    snapshot             16.5 ns for each account, 1.32s; a call: p50 22µs p99 77µs p99.9 143µs worst 1.9ms
    Even meanwhile      253.5 ns for each payment, 11.61s; a call: p50 708µs p99 1ms p99.9 2ms worst 4.9ms
    8.8 bytes on disk for each account
    loading             123.7 ns for each account, 9.90s; a call: p50 9ms p99 29ms p99.9 31ms worst 30.9ms
    opening             432.4 ns for each account, 8.65s; a call: p50 1ms p99 2ms p99.9 2ms worst 2.7ms
    caps                520.7 ns for each account, 10.41s; a call: p50 1ms p99 3ms p99.9 4ms worst 4.6ms
    Even                798.5 ns for each payment, 11.98s; a call: p50 2ms p99 3ms p99.9 4ms worst 4.4ms
    Zipf                689.3 ns for each payment, 10.34s; a call: p50 2ms p99 3ms p99.9 4ms worst 5.1ms
    Hot                 601.2 ns for each payment, 9.02s; a call: p50 2ms p99 2ms p99.9 2ms worst 3.2ms
    undoing              93.6 ns for each command, 112.32ms; a call: p50 530µs p99 840µs p99.9 972µs worst 2.1ms
    snapshot             33.1 ns for each account, 661.37ms; a call: p50 1µs p99 9µs p99.9 38µs worst 1.0ms
    Even meanwhile      808.7 ns for each payment, 206.16s; a call: p50 2ms p99 3ms p99.9 4ms worst 7.3ms
    35.0 bytes on disk for each account
    loading             319.5 ns for each account, 6.39s; a call: p50 6ms p99 15ms p99.9 16ms worst 16.0ms
    opening             560.5 ns for each account, 11.21s; a call: p50 2ms p99 3ms p99.9 4ms worst 5.0ms
    holds              1190.0 ns for each account, 23.80s; a call: p50 3ms p99 6ms p99.9 9ms worst 10.9ms
    Even               3249.1 ns for each payment, 48.74s; a call: p50 10ms p99 13ms p99.9 14ms worst 16.7ms
    Zipf               1911.3 ns for each payment, 28.67s; a call: p50 6ms p99 8ms p99.9 8ms worst 8.7ms
    Hot                1611.4 ns for each payment, 24.17s; a call: p50 5ms p99 6ms p99.9 7ms worst 13.1ms
    undoing              71.1 ns for each command, 85.33ms; a call: p50 396µs p99 651µs p99.9 690µs worst 1.0ms
    snapshot             49.1 ns for each account, 982.36ms; a call: p50 1µs p99 16µs p99.9 46µs worst 12.0ms
    Even meanwhile     2374.8 ns for each payment, 622.55s; a call: p50 7ms p99 11ms p99.9 12ms worst 647.0ms
    46.2 bytes on disk for each account
    loading            4271.4 ns for each account, 85.43s; a call: p50 131ms p99 260ms p99.9 265ms worst 270.4ms
    opening             331.6 ns for each account, 6.63s; a call: p50 933µs p99 2ms p99.9 2ms worst 2.6ms
    Even                305.0 ns for each payment, 4.57s; a call: p50 889µs p99 1ms p99.9 1ms worst 1.4ms
    Zipf                354.3 ns for each payment, 5.31s; a call: p50 956µs p99 2ms p99.9 2ms worst 1.8ms
    Hot                 408.1 ns for each payment, 6.12s; a call: p50 1ms p99 2ms p99.9 2ms worst 1.8ms
    undoing              60.7 ns for each command, 72.88ms; a call: p50 364µs p99 651µs p99.9 662µs worst 1.3ms
    snapshot             23.1 ns for each account, 462.09ms; a call: p50 5µs p99 57µs p99.9 101µs worst 688.2µs
    Even meanwhile      406.9 ns for each payment, 9.51s; a call: p50 1ms p99 2ms p99.9 2ms worst 2.4ms
    11.7 bytes on disk for each account
    loading             143.5 ns for each account, 2.87s; a call: p50 4ms p99 15ms p99.9 15ms worst 15.7ms

## The new ledger at 80 million accounts

An early form of `942208ba`: `ledger_speed --millions 80 --slots 1000 --id-gib 2 --retry-window-millis 15000`.

    opening             360.0 ns for each account, 28.80s; a call: p50 1ms p99 2ms p99.9 3ms worst 12.5ms
    Even                118.0 ns for each payment, 354.00ms; a call: p50 335µs p99 550µs p99.9 624µs worst 656.2µs
    Zipf                126.1 ns for each payment, 378.30ms; a call: p50 392µs p99 487µs p99.9 505µs worst 526.3µs
    Hot                  88.4 ns for each payment, 265.31ms; a call: p50 251µs p99 395µs p99.9 441µs worst 476.8µs
    undoing              26.9 ns for each command, 32.25ms; a call: p50 148µs p99 284µs p99.9 308µs worst 325.1µs
    snapshot             13.1 ns for each account, 1.05s; a call: p50 4µs p99 63µs p99.9 120µs worst 817.8µs
    Even meanwhile      157.2 ns for each payment, 2.05s; a call: p50 472µs p99 680µs p99.9 751µs worst 784.5µs
    8.8 bytes on disk for each account
    loading              73.4 ns for each account, 5.88s; a call: p50 3ms p99 14ms p99.9 16ms worst 102.5ms

## Each change alone

All ran at once under `taskset -c 1` for 45 s, as `ledger_speed --millions 4 --slots 3000 --id-gib 2 --retry-window-millis 120000`. "v1" is `19be5b01`, and "a_all" has the ledger of `942208ba`.
The others change `BATCH`, remove the two uses of `try_with!` in `hash_key.rs`, or have `fetch_batch` prefetch. "old" and "v1" were compiled incrementally, which may cost them some percent.

    old: opening 383.5; Even 148.5;
    a_batch256: opening 267.1; Even 92.1; Zipf 81.3;
    v1: opening 378.2; Even 156.3;
    a_all: opening 273.3; Even 94.0; Zipf 84.0;
    a_prefetch: opening 280.2; Even 101.2; Zipf 91.7;
    a_batch64: opening 271.9; Even 101.1; Zipf 89.5;
    a_scalar: opening 286.7; Even 104.2; Zipf 97.1;

    a_batch64: opening 283.7; Even 105.4; Zipf 105.9; Hot 123.1;
    a_prefetch: opening 286.9; Even 106.0; Zipf 108.2; Hot 118.4;
    a_all: opening 281.4; Even 98.3; Zipf 98.8; Hot 113.7;
    v1: opening 398.1; Even 177.0;
    a_batch256: opening 279.1; Even 95.8; Zipf 97.8; Hot 111.4;
    old: opening 415.0; Even 172.4;
    a_scalar: opening 297.6; Even 113.4; Zipf 114.1;

    a_batch256: opening 282.4; Even 92.4; Zipf 100.0; Hot 96.6;
    old: opening 398.1; Even 172.3;
    a_batch64: opening 286.2; Even 100.3; Zipf 109.1; Hot 106.2;
    a_prefetch: opening 291.2; Even 101.3; Zipf 112.3; Hot 107.0;
    a_scalar: opening 301.2; Even 109.0; Zipf 118.8;
    a_all: opening 286.4; Even 95.0; Zipf 102.5; Hot 101.4;
    v1: opening 393.2; Even 179.2;


The same with `--millions 20 --slots 4000 --id-gib 4`. "v8" has the ledger of `113728fd`, with the old table of IDs, and "v5" has the new one.

    v5: opening 412.7; Even 129.5;
    v8: opening 501.9; Even 182.3;
    old: opening 508.9; Even 190.1;
    v5: opening 340.0; Even 113.7;
    v8: opening 409.9; Even 149.9;
    old: opening 419.5; Even 162.3;
    v5: opening 394.2; Even 132.6;
    v8: opening 482.3; Even 195.1;
    old: opening 489.9; Even 210.8;

## Threads

`git apply threads.patch`, and `cargo run --release -p clockwork-ledger --example threads -- 10`. Slots of 20,000 are openings.

    1 threads, 20000 in a slot: an entry takes p50 6ms p99 9ms; 303ns of CPU for each
    1 threads, 3000 in a slot: an entry takes p50 309µs p99 474µs; 105ns of CPU for each
    1 threads, 8000 in a slot: an entry takes p50 764µs p99 1ms; 96ns of CPU for each
    2 threads, 20000 in a slot: an entry takes p50 4ms p99 7ms; 387ns of CPU for each
    2 threads, 3000 in a slot: an entry takes p50 319µs p99 419µs; 171ns of CPU for each
    2 threads, 8000 in a slot: an entry takes p50 712µs p99 957µs; 161ns of CPU for each
    4 threads, 20000 in a slot: an entry takes p50 2ms p99 3ms; 386ns of CPU for each
    4 threads, 3000 in a slot: an entry takes p50 230µs p99 362µs; 212ns of CPU for each
    4 threads, 8000 in a slot: an entry takes p50 483µs p99 614µs; 183ns of CPU for each

## layouts.c

    batch  64  one line                        10.5 ns
    batch  64  two adjacent lines              10.4 ns
    batch  64  index, then row                 20.2 ns
    batch  64  tags, then a row in the same KiB  20.7 ns
    batch 128  one line                         8.5 ns
    batch 128  two adjacent lines               7.9 ns
    batch 128  index, then row                 15.9 ns
    batch 128  tags, then a row in the same KiB  22.9 ns
    batch 256  one line                        10.3 ns
    batch 256  two adjacent lines               8.5 ns
    batch 256  index, then row                 15.4 ns
    batch 256  tags, then a row in the same KiB  20.1 ns
    batch  64  one line                        10.7 ns
    batch  64  two adjacent lines              11.1 ns
    batch  64  index, then row                 22.1 ns
    batch  64  tags, then a row in the same KiB  21.9 ns
    batch 128  one line                         8.2 ns
    batch 128  two adjacent lines               8.4 ns
    batch 128  index, then row                 16.8 ns
    batch 128  tags, then a row in the same KiB  21.9 ns
    batch 256  one line                         7.6 ns
    batch 256  two adjacent lines               8.2 ns
    batch 256  index, then row                 19.3 ns
    batch 256  tags, then a row in the same KiB  24.8 ns

## spread.c

Burst 0 is the work with no misses.

    burst   0  22.9 ns; burst   1 146.9 ns; burst   2  94.9 ns; burst   4  70.3 ns; burst   8  54.5 ns; burst  16  46.0 ns; burst  32  47.3 ns; burst  64  45.7 ns; burst 128  45.5 ns
    burst   0  26.6 ns; burst   1 142.1 ns; burst   2 103.1 ns; burst   4  69.0 ns; burst   8  52.7 ns; burst  16  45.3 ns; burst  32  39.6 ns; burst  64  38.7 ns; burst 128  38.2 ns
    burst   0  22.6 ns; burst   1 146.6 ns; burst   2 114.4 ns; burst   4  74.6 ns; burst   8  55.9 ns; burst  16  46.8 ns; burst  32  42.7 ns; burst  64  39.9 ns; burst 128  42.1 ns

## Holds, caps and currencies

Side by side: `ledger_speed --millions 2 --slots 300 --id-gib 2 --retry-window-millis 120000 --with ...`. "v9" is the new ledger.

    hold v9: opening 310.4; holds 735.4; Even 84.4;
    hold old: opening 470.4; holds 1096.3; Even 2162.9;
    daily-cap v9: opening 281.3; caps 383.7; Even 146.4;
    daily-cap old: opening 420.4; caps 436.0; Even 750.6;
    currency v9: opening 384.2; Even 180.4;
    currency old: opening 683.5; Even 458.9;

## Profiles

`ledger_speed --millions 2 --slots 100 --profile-bytes 750`

    opening             660.9 ns for each account, 1.32s; a call: p50 2ms p99 3ms p99.9 3ms worst 3.3ms
    Even                 87.5 ns for each payment, 26.25ms; a call: p50 266µs p99 392µs p99.9 392µs worst 450.0µs
    Zipf                 91.8 ns for each payment, 27.53ms; a call: p50 265µs p99 373µs p99.9 373µs worst 411.9µs
    Hot                  91.9 ns for each payment, 27.56ms; a call: p50 265µs p99 381µs p99.9 381µs worst 383.6µs
    undoing              25.1 ns for each command, 30.12ms; a call: p50 161µs p99 227µs p99.9 228µs worst 311.5µs
    snapshot            246.1 ns for each account, 492.22ms; a call: p50 9µs p99 35µs p99.9 70µs worst 649.8µs
    Even meanwhile      106.6 ns for each payment, 989.91ms; a call: p50 323µs p99 508µs p99.9 583µs worst 668.7µs
    8.0 bytes on disk for each account
    loading             407.6 ns for each account, 815.19ms; a call: p50 846µs p99 4ms p99.9 13ms worst 14.2ms

## In a cluster

`perf record clockwork bench --shards 1 --accounts 30M --gateways 1000 --rate 1.5M --seconds 6 --pattern even --dir /dev/shm --set id_memory=1700MiB --set log_bytes=1GiB --set reserve_disk=false`,
and then the samples of the applying threads, in ns for each command.

    defaults are at 38% of the peak, for 12 cores, 135 GB of memory and 113 GB of free disk
    steady    2x1 nodes, 1 spares, 3 voters, 30.0M accounts, pattern even, 1000 gateways, 1.50M/s, 6 s, seed 2598278839
    opening accounts: 15.7M
    sending requests: 1.43M
    steady    2x1 nodes, 1 spares, 3 voters, 30.0M accounts, pattern even, 1000 gateways, 1.50M/s, 6 s, seed 2598278839; opened in 17.3 s
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 3.98 ms, max 12.15 ms
    latency   p50 6.75 ms, p99 17.56 ms, p99.9 23.59 ms, max 33.49 ms; worst p99 over 10 s 17.56 ms
    cores     nodes 4.45 (2.06 user, 2.40 system); load 4.03 (2.05 user, 1.99 system); steal 0.90 s
    threads   router 0.38+1.97, core 1.23+0.30, disk-bulk 0.28+0.13, disk-log 0.04+0.08, admin-accept 0.02+0.01
    of load   load-sender 1.81+1.91, load 0.17+0.01, load-figures 0.06+0.02, load-history 0.00+0.05
    by third  memory 8.58 GB, 8.60 GB, 8.60 GB; disk 4.95 GB, 5.19 GB, 5.19 GB
    each      36 B between nodes, 0 B to disk, 33 B of each replica's memory
    nodes     0 evictions, 0 new epochs (now 1), 2 checkpoints
    routers   228k messages/s in, 226k out; inside p50 2.30, p99 10.24, p99.9 12.29, max 15.36 ms
    syncs     p50 0.03, p99 0.24, p99.9 1.28, max 4.10 ms
    core      iterations p50 0.04, p99 0.42, p99.9 1.15, max 4.61 ms; late p50 0.06, p99 1.02, p99.9 1.92, max 2.30 ms
    check     clean: 21.7M answers, every one
    opening all 552 ledger 339
      87.1 ledger::accounts::table::Table::insert
      74.7 ledger::rules::short_way::<impl ledger::rules::State>::decide_any_shortly
      70.5 ledger::accounts::table::Table::guess_all
      22.6 ledger::batch::Batch::prefetch
      18.0 ledger::accounts::snapshot::<impl ledger::accounts::Accounts>::step_snapshot
      17.4 _raw_spin_unlock_irqrestore
      16.2 __memmove_avx512_unaligned_erms
      12.4 ledger::hashing::of_terms
      10.2 types::request::Request::is_valid_in_general
       9.9 ledger::rules::State::open
       9.1 ledger::batch::Batch::apply
       8.9 ledger::accounts::Accounts::cut
       7.9 core::str::converts::from_utf8
       7.3 xxhash_rust::xxh3::hash_long_internal_loop
       6.0 _int_malloc
       6.0 types::sets::ReplicaSet::filter
    payments all 495 ledger 244
      84.6 ledger::accounts::table::Table::guess_all
      57.6 ledger::batch::Batch::apply
      39.1 ledger::accounts::snapshot::<impl ledger::accounts::Accounts>::step_snapshot
      28.3 __memmove_avx512_unaligned_erms
      21.3 _raw_spin_unlock_irqrestore
      20.6 ledger::batch::Batch::prefetch
      20.4 ledger::idempotency::pages::Pages::find
      15.6 _raw_spin_unlock_irq
      10.5 _int_malloc
       8.8 finish_task_switch
       7.7 types::sets::ReplicaSet::filter
       6.0 xxhash_rust::xxh3::hash_long_internal_loop
       5.4 storage::log::dense::Last::put_run
       4.4 types::packed::pack
       3.3 <core::iter::adapters::map::Map<I,F> as core::iter::traits::iterator::Iterator>::fold
       3.3 types::hash_key::HashKey::hash_columns::wide

The same with one miss in the directory (`acd6e37b`).

    defaults are at 38% of the peak, for 12 cores, 135 GB of memory and 111 GB of free disk
    steady    2x1 nodes, 1 spares, 3 voters, 30.0M accounts, pattern even, 1000 gateways, 1.50M/s, 6 s, seed 2705275186
    opening accounts: 15.2M
    sending requests: 2.32M
    steady    2x1 nodes, 1 spares, 3 voters, 30.0M accounts, pattern even, 1000 gateways, 1.50M/s, 6 s, seed 2705275186; opened in 15.7 s
    rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 4.18 ms, max 10.86 ms
    latency   p50 6.03 ms, p99 17.69 ms, p99.9 25.03 ms, max 42.47 ms; worst p99 over 10 s 17.69 ms
    cores     nodes 4.02 (1.87 user, 2.15 system); load 3.72 (1.91 user, 1.81 system); steal 0.05 s
    threads   router 0.30+1.76, core 1.15+0.26, disk-bulk 0.29+0.11, disk-log 0.04+0.05, admin-accept 0.01+0.01, certificates 0.00+0.00
    of load   load-sender 1.71+1.73, load 0.15+0.02, load-figures 0.05+0.02, load-history 0.00+0.04
    by third  memory 8.54 GB, 8.54 GB, 8.55 GB; disk 5.11 GB, 5.21 GB, 5.21 GB
    each      36 B between nodes, 0 B to disk, 33 B of each replica's memory
    nodes     0 evictions, 0 new epochs (now 1), 2 checkpoints
    routers   226k messages/s in, 225k out; inside p50 1.66, p99 8.19, p99.9 13.31, max 18.43 ms
    syncs     p50 0.02, p99 0.10, p99.9 0.51, max 1.92 ms
    core      iterations p50 0.04, p99 0.32, p99.9 1.15, max 4.61 ms; late p50 0.05, p99 1.28, p99.9 2.30, max 4.10 ms
    check     clean: 21.7M answers, every one
      64.9 ledger::accounts::table::Table::guess_all
      53.7 ledger::batch::Batch::apply
      42.2 ledger::accounts::snapshot::<impl ledger::accounts::Accounts>::step_snapshot
      23.3 ledger::idempotency::pages::Pages::find
      19.7 ledger::batch::Batch::prefetch
       2.3 ledger::rules::State::execute_in_full

## A second machine, with nothing else running

`ledger_speed --millions 30 --slots 1000 --id-gib 16 --retry-window-millis 120000`, in this order. "new" has the code of `acd6e37b`.

    old: opening 417.9; Even 164.6; Zipf 159.6; Hot 144.9; undoing 33.8; snapshot 23.8; Even 170.3; loading 175.6
    new: opening 307.1; Even 117.2; Zipf 103.0; Hot 98.8; undoing 33.5; snapshot 24.5; Even 123.5; loading 118.2
    old: opening 415.5; Even 163.3; Zipf 172.3; Hot 140.1; undoing 26.9; snapshot 23.2; Even 164.2; loading 171.5
    new: opening 328.0; Even 124.7; Zipf 100.5; Hot 97.2; undoing 33.5; snapshot 24.3; Even 125.2; loading 122.5
    old: opening 411.5; Even 170.8; Zipf 162.2; Hot 153.5; undoing 37.6; snapshot 31.5; Even 234.7; loading 196.4
    new: opening 327.3; Even 119.1; Zipf 105.0; Hot 100.6; undoing 33.5; snapshot 25.0; Even 125.1; loading 117.3
