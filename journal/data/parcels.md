# Raw results for [parcels](../decisions/parcels.md) and [overload](../decisions/overload-evictions.md)

One shared and very busy virtual machine, 2027-01-08. Each run had 12 of its 32 cores.

## Parcels alone

`clockwork-s1` is `3aefa8f8`, and `cw-p1` is `af754be7`.

    clockwork bench --accounts 2M --gateways 1000 --rate 1.5M --seconds 3 --warm-seconds 1 --dir /dev/shm --shards N \
        --set id_memory=512MiB --set log_bytes=512MiB --set reserve_disk=false --set feed_bytes=0

```
== clockwork-s1 shards 1
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 4.29 ms, max 12.54 ms
latency   p50 7.24 ms, p99 20.97 ms, p99.9 33.16 ms, max 49.62 ms; worst p99 over 10 s 20.97 ms
cores     nodes 4.32 (2.26 user, 2.06 system); load 4.02 (1.99 user, 2.03 system)
threads   router 0.92+1.62, core 1.09+0.26, disk-log 0.13+0.09, disk-bulk 0.07+0.09, admin-accept 0.01+0.02
check     clean: 6.95M answers, every one
== cw-p1 shards 1
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 3.95 ms, max 9.29 ms
latency   p50 7.67 ms, p99 22.15 ms, p99.9 29.36 ms, max 36.50 ms; worst p99 over 10 s 22.15 ms
cores     nodes 4.23 (2.10 user, 2.13 system); load 3.97 (1.99 user, 1.98 system)
threads   router 0.81+1.66, core 1.09+0.21, disk-log 0.09+0.13, disk-bulk 0.09+0.08, admin-accept 0.02+0.01, warmer 0.00+0.01
check     clean: 6.94M answers, every one
== clockwork-s1 shards 2
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 8.65 ms, max 17.23 ms
latency   p50 10.55 ms, p99 37.75 ms, p99.9 50.07 ms, max 63.04 ms; worst p99 over 10 s 37.75 ms
cores     nodes 5.07 (3.03 user, 2.03 system); load 3.61 (1.91 user, 1.71 system)
threads   router 0.89+1.38, core 1.71+0.46, disk-log 0.18+0.13, disk-bulk 0.09+0.11, admin-accept 0.03+0.01
check     clean: 6.95M answers, every one
== cw-p1 shards 2
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 6.91 ms, max 16.60 ms
latency   p50 8.98 ms, p99 25.56 ms, p99.9 35.39 ms, max 57.32 ms; worst p99 over 10 s 25.56 ms
cores     nodes 4.95 (2.90 user, 2.05 system); load 3.38 (1.71 user, 1.67 system)
threads   router 0.87+1.34, core 1.57+0.57, disk-log 0.12+0.18, disk-bulk 0.08+0.10, admin-accept 0.03+0.01
check     clean: 6.95M answers, every one
== clockwork-s1 shards 1
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 5.41 ms, max 14.42 ms
latency   p50 7.57 ms, p99 26.61 ms, p99.9 46.92 ms, max 62.50 ms; worst p99 over 10 s 26.61 ms
cores     nodes 4.02 (2.13 user, 1.89 system); load 3.72 (1.83 user, 1.88 system)
threads   router 0.86+1.48, core 1.00+0.26, disk-log 0.08+0.12, disk-bulk 0.09+0.07, admin-accept 0.02+0.01
check     clean: 6.94M answers, every one
== cw-p1 shards 1
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 4.03 ms, max 9.45 ms
latency   p50 6.72 ms, p99 17.30 ms, p99.9 22.94 ms, max 36.45 ms; worst p99 over 10 s 17.30 ms
cores     nodes 4.13 (2.03 user, 2.10 system); load 3.90 (2.05 user, 1.85 system)
threads   router 0.72+1.69, core 1.07+0.21, disk-log 0.09+0.13, disk-bulk 0.08+0.10, admin-accept 0.01+0.01
check     clean: 6.95M answers, every one
== clockwork-s1 shards 2
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 10.03 ms, max 18.17 ms
latency   p50 11.21 ms, p99 35.91 ms, p99.9 47.45 ms, max 65.78 ms; worst p99 over 10 s 35.91 ms
cores     nodes 5.06 (2.91 user, 2.15 system); load 3.48 (1.85 user, 1.63 system)
threads   router 0.91+1.35, core 1.56+0.60, disk-log 0.14+0.18, disk-bulk 0.11+0.10, admin-accept 0.03+0.02
check     clean: 6.95M answers, every one
== cw-p1 shards 2
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 8.32 ms, max 18.35 ms
latency   p50 10.16 ms, p99 43.25 ms, p99.9 73.92 ms, max 92.49 ms; worst p99 over 10 s 43.25 ms
cores     nodes 4.94 (2.85 user, 2.09 system); load 3.47 (1.87 user, 1.60 system)
threads   router 0.84+1.37, core 1.57+0.56, disk-log 0.14+0.17, disk-bulk 0.10+0.08, admin-accept 0.03+0.01
check     clean: 6.95M answers, every one
== clockwork-s1 shards 1
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 4.85 ms, max 13.21 ms
latency   p50 7.96 ms, p99 20.71 ms, p99.9 26.21 ms, max 35.15 ms; worst p99 over 10 s 20.71 ms
cores     nodes 4.33 (2.28 user, 2.05 system); load 4.07 (2.09 user, 1.98 system)
threads   router 0.91+1.62, core 1.07+0.25, disk-log 0.12+0.12, disk-bulk 0.09+0.09, admin-accept 0.02+0.00, warmer 0.00+0.01
check     clean: 6.94M answers, every one
== cw-p1 shards 1
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 4.46 ms, max 8.70 ms
latency   p50 7.67 ms, p99 23.46 ms, p99.9 35.65 ms, max 50.70 ms; worst p99 over 10 s 23.46 ms
cores     nodes 4.13 (1.98 user, 2.16 system); load 3.85 (1.93 user, 1.92 system)
threads   router 0.74+1.64, core 0.99+0.30, disk-log 0.08+0.14, disk-bulk 0.08+0.09, admin-accept 0.02+0.01
check     clean: 6.95M answers, every one
== clockwork-s1 shards 2
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 10.09 ms, max 17.87 ms
latency   p50 8.59 ms, p99 42.73 ms, p99.9 62.65 ms, max 73.86 ms; worst p99 over 10 s 42.73 ms
cores     nodes 4.95 (3.11 user, 1.84 system); load 3.21 (1.62 user, 1.59 system)
threads   router 0.93+1.29, core 1.70+0.42, disk-log 0.17+0.13, disk-bulk 0.09+0.08, admin-accept 0.03+0.01, warmer 0.00+0.01
check     clean: 6.95M answers, every one
== cw-p1 shards 2
rate      1.50M/s offered, 1.50M/s decided, 0 refused, 0 unknown; sent late p99 14.81 ms, max 29.47 ms
latency   p50 10.55 ms, p99 58.46 ms, p99.9 86.51 ms, max 101.69 ms; worst p99 over 10 s 58.46 ms
cores     nodes 4.88 (2.93 user, 1.96 system); load 3.17 (1.70 user, 1.46 system)
threads   core 1.71+0.44, router 0.82+1.30, disk-log 0.16+0.13, disk-bulk 0.11+0.08, admin-accept 0.03+0.01
check     clean: 6.95M answers, every one
```

## Profiles

The same command with one shard, 4 s and `id_memory=1GiB`, under `perf record -F 4000`. These are the largest symbols of 2.5 s of steady load, in ns for an authorization. The profiles of the single steps had the feed on.

`3aefa8f8`:

```
router 1725
 1180.7 [kernel]
  132.6 core::ops::function::impls::<impl core::ops::function::FnMut<A> for &mut F>::call_mut
   99.1 clockwork_router::connection::Connection<C>::handle_message
   35.3 aws_lc_0_48_0_EVP_AEAD_CTX_open
   32.6 aead_aes_gcm_seal_scatter_impl
   30.5 aead_aes_gcm_open_gather_impl
   25.2 alloc::vec::Vec<T,A>::retain::{{closure}}
   24.6 aws_lc_0_48_0_EVP_AEAD_CTX_seal_scatter
   20.3 aws_lc_0_48_0_aes_gcm_decrypt_avx512
   19.2 __memmove_avx512_unaligned_erms
   15.4 aws_lc_0_48_0_aes_gcm_encrypt_avx512
   11.7 clockwork_router::path::Path<C>::send::{{closure}}
    8.7 skip_iv_len_12_init_IV
    7.9 aws_lc_0_48_0_gcm_gmult_avx512
    7.0 clockwork_router::connection_table::ConnectionTable<S>::prefetch_output
    6.8 clockwork_server::gateways::handoff::BatchReceiver::take
core 937
  318.5 clockwork_ledger::ledger::Ledger::apply_batch
  152.1 [kernel]
   35.2 __memmove_avx512_unaligned_erms
   32.1 clockwork_ledger::index::Index::fill
   22.3 clockwork_ledger::accounts::Snapshot::write
   18.9 clockwork_router::forwarding::Forwarder::poll_answers::{{closure}}
   17.3 clockwork_router::forwarding::Forwarder::handle_request
   14.6 clockwork_ledger::index::Index::split
   12.4 clockwork_protocol::membership::failure_detector::Evidence::trouble
   11.9 xxhash_rust::xxh3::hash_long_internal_loop
   11.5 _int_malloc
   10.9 clockwork_ledger::idempotency::pages::Pages::read
   10.9 clockwork_ledger::accounts::Account::digest
   10.5 storage::log::dense::length
    9.7 clockwork_types::answer::Answer::encode_result
    8.7 clockwork_server::gateways::handoff::BatchReceiver::take
```

`942208ba`, with `kind_to_permit` inlined:

```
core 872
  192.3 [kernel]
  118.7 clockwork_ledger::batch::Batch::apply
   70.6 clockwork_ledger::accounts::table::Table::guess_all
   50.2 __memmove_avx512_unaligned_erms
   49.5 clockwork_ledger::idempotency::pages::Pages::find
   44.9 clockwork_ledger::batch::Batch::prefetch
   15.5 clockwork_types::sets::ReplicaSet::filter
   14.9 clockwork_ledger::accounts::snapshot::<impl clockwork_ledger::accounts::Accounts>::step_snapshot
   12.8 _int_malloc
   12.0 storage::log::dense::Last::put_run
   10.7 xxhash_rust::xxh3::hash_long_internal_loop
    8.5 clockwork_types::packed::pack
    8.3 clockwork_types::hash_key::HashKey::hash_columns::wide
    7.3 malloc
    6.9 clockwork_ledger::idempotency::tables::Tables::find_cell
    6.3 <core::iter::adapters::map::Map<I,F> as core::iter::traits::iterator::Iterator>::fold
router 1610
 1252.6 [kernel]
   44.9 clockwork_router::admission::Admission::admit
   39.5 <core::iter::adapters::map::Map<I,F> as core::iter::traits::iterator::Iterator>::fold
   32.3 clockwork_router::sessions::Sessions<S>::read_requests
   23.2 __memmove_avx512_unaligned_erms
   20.1 aws_lc_0_48_0_aes_gcm_encrypt_avx512
   19.9 alloc::vec::Vec<T,A>::retain::{{closure}}
   19.6 aws_lc_0_48_0_aes_gcm_decrypt_avx512
   18.0 clockwork_router::sessions::Sessions<S>::answer
   17.9 clockwork_router::parcel::AnswerWriter::write
    9.5 aead_aes_gcm_seal_scatter_impl
    7.9 aws_lc_0_48_0_gcm_gmult_avx512
    7.8 clockwork_net::wakeup::Wakeup::wait_for_any
    6.7 skip_iv_len_12_init_IV
    6.7 clockwork_router::path::Path<C>::send::{{closure}}
    5.9 aead_aes_gcm_open_gather_impl
```

## Overload

After the start, `taskset -apc` kept each replica to two cores. The other eight ran the rest.

    clockwork bench --shards 1 --accounts 2M --gateways 400 --seconds 12 --warm-seconds 1 --threads 7 --history-share 0.02 --scenario overload \
        --rate 1.5M --overload-rate R --set id_memory=4GiB --set log_bytes=512MiB --set reserve_disk=false --set router_threads=1

The build of the second profile:

```
1.50M/s   1.50M/s decided, 0 refused, 0 unknown; p50 6.29 ms, p99 15.66 ms, worst 10 s 15.66 ms; late p99 0.88 ms; 2.8 cores
3.50M/s   3.12M/s decided, 1418942 refused, 0 unknown; p50 60.03 ms, p99 missed, worst 10 s missed; late p99 4.72 ms; 3.5 cores
1.50M/s   1.52M/s decided, 0 refused, 0 unknown; p50 5.87 ms, p99 21.36 ms, worst 10 s 21.36 ms; late p99 0.53 ms; 2.8 cores
cores     nodes 3.47 (2.02 user, 1.46 system); load 4.67 (3.17 user, 1.49 system); steal 0.96 s
threads   core 1.36+0.21, router 0.37+0.94, disk-bulk 0.13+0.18, disk-log 0.05+0.17, admin-accept 0.02+0.01, warmer 0.00+0.01
nodes     0 evictions, 0 new epochs (now 1), 1 checkpoints
routers   137k messages/s in, 109k out; inside p50 53.25, p99 180.22, p99.9 196.61, max 196.61 ms
syncs     p50 0.70, p99 8.19, p99.9 28.67, max 36.86 ms
refusals  p50 5.10 ms, p99 55.48 ms, max 78.17 ms
fairness  gateways got 91% to 149% of a fair share of each second, 86% to 209% of one of the whole
check     clean: 2.01M answers, of 2.0% of the accounts and the hottest; 2.00M balances audited, 0 wrong, 0 in doubt
```

The same:

```
1.50M/s   1.50M/s decided, 0 refused, 0 unknown; p50 5.21 ms, p99 12.71 ms, worst 10 s 12.71 ms; late p99 0.44 ms; 2.7 cores
8.00M/s   2.63M/s decided, 21358345 refused, 0 unknown; p50 missed, p99 missed, worst 10 s missed; late p99 80.74 ms; 3.9 cores
1.50M/s   1.52M/s decided, 29704 refused, 0 unknown; p50 7.44 ms, p99 57.67 ms, worst 10 s 57.67 ms; late p99 0.67 ms; 2.9 cores
cores     nodes 3.86 (2.42 user, 1.44 system); load 6.45 (4.86 user, 1.59 system); steal 0.09 s
threads   router 0.85+0.88, core 1.31+0.29, disk-log 0.07+0.16, disk-bulk 0.10+0.11, admin-accept 0.02+0.01, warmer 0.00+0.00
nodes     0 evictions, 0 new epochs (now 1), 1 checkpoints
routers   142k messages/s in, 88.3k out; inside p50 65.54, p99 294.91, p99.9 327.68, max 327.68 ms
syncs     p50 0.45, p99 24.58, p99.9 53.25, max 73.73 ms
refusals  p50 11.85 ms, p99 284.23 ms, max 633.28 ms
fairness  gateways got 76% to 158% of a fair share of each second, 76% to 158% of one of the whole
check     clean: 3.54M answers, of 2.0% of the accounts and the hottest; 2.00M balances audited, 0 wrong, 0 in doubt
```

`3aefa8f8`, with `feed_bytes=2GiB`:

```
1.50M/s   1.50M/s decided, 0 refused, 0 unknown; p50 7.37 ms, p99 46.92 ms, worst 10 s 46.92 ms; late p99 0.77 ms; 3.0 cores
8.00M/s   2.52M/s decided, 21573286 refused, 21490 unknown; p50 missed, p99 missed, worst 10 s missed; late p99 114.29 ms; 3.9 cores
1.50M/s   1.52M/s decided, 226477 refused, 0 unknown; p50 11.01 ms, p99 missed, worst 10 s missed; late p99 27.13 ms; 3.5 cores
cores     nodes 3.89 (2.56 user, 1.33 system); load 6.29 (4.82 user, 1.47 system)
threads   router 1.01+0.84, core 1.25+0.27, disk-bulk 0.14+0.08, disk-log 0.10+0.13, admin-accept 0.02+0.01, router-accept 0.01+0.00
nodes     0 evictions, 0 new epochs (now 1), 1 checkpoints
routers   124k messages/s in, 80.6k out; inside p50 73.73, p99 360.45, p99.9 393.22, max 425.98 ms
syncs     p50 0.83, p99 9.22, p99.9 20.48, max 24.58 ms
refusals  p50 33.93 ms, p99 1364.58 ms, max 2029.56 ms
fairness  gateways got 80% to 185% of a fair share of each second, 80% to 185% of one of the whole
check     clean: 2.99M answers, of 2.0% of the accounts and the hottest; 2.00M balances audited, 0 wrong, 0 in doubt
```

`19be5b01` with plain requests in registers, and the log in memory:

```
1.50M/s   1.50M/s decided, 0 refused, 0 unknown; p50 4.75 ms, p99 9.70 ms, worst 10 s 9.70 ms; late p99 0.33 ms; 2.8 cores
8.00M/s   3.11M/s decided, 19350291 refused, 0 unknown; p50 missed, p99 missed, worst 10 s missed; late p99 22.54 ms; 3.9 cores
1.50M/s   1.55M/s decided, 29957 refused, 0 unknown; p50 5.57 ms, p99 29.75 ms, worst 10 s 29.75 ms; late p99 0.57 ms; 3.2 cores
cores     nodes 3.95 (2.28 user, 1.66 system); load 5.60 (4.03 user, 1.58 system)
threads   router 0.67+1.02, core 1.31+0.36, disk-log 0.11+0.16, disk-bulk 0.15+0.11, admin-accept 0.02+0.01, warmer 0.00+0.01
nodes     0 evictions, 0 new epochs (now 1), 2 checkpoints
routers   171k messages/s in, 128k out; inside p50 61.44, p99 262.14, p99.9 294.91, max 327.68 ms
syncs     p50 0.07, p99 1.41, p99.9 6.66, max 22.53 ms
refusals  p50 7.43 ms, p99 51.34 ms, max 138.30 ms
fairness  gateways got 85% to 131% of a fair share of each second, 85% to 131% of one of the whole
check     clean: 3.20M answers, of 2.0% of the accounts and the hottest; 2.00M balances audited, 0 wrong, 0 in doubt
```

The same, with one core each:

```
800k/s    799k/s decided, 0 refused, 0 unknown; p50 5.44 ms, p99 11.99 ms, worst 10 s 11.99 ms; late p99 0.34 ms; 1.9 cores
8.00M/s   1.13M/s decided, 23960703 refused, 2144635 unknown; p50 missed, p99 missed, worst 10 s missed; late p99 905.97 ms; 2.4 cores
800k/s    960k/s decided, 716434 refused, 0 unknown; p50 53.22 ms, p99 missed, worst 10 s missed; late p99 809.50 ms; 2.1 cores
cores     nodes 2.36 (1.58 user, 0.78 system); load 6.22 (5.03 user, 1.20 system)
threads   router 0.59+0.46, core 0.77+0.08, router-accept 0.19+0.05, disk-log 0.04+0.06, disk-bulk 0.04+0.04, admin-accept 0.01+0.01
nodes     0 evictions, 0 new epochs (now 1), 0 checkpoints
routers   42.9k messages/s in, 14.6k out; inside p50 90.11, p99 851.97, p99.9 1048.58, max 1048.58 ms
syncs     p50 0.12, p99 1.28, p99.9 4.61, max 10.24 ms
refusals  p50 315.93 ms, p99 1894.52 ms, max 2148.41 ms
fairness  gateways got 54% to 196% of a fair share of each second, 54% to 196% of one of the whole
check     clean: 2.74M answers, of 2.0% of the accounts and the hottest; 2.00M balances audited, 0 wrong, 0 in doubt
```

`d7232a9a`, with one core each, 9 s and the log in memory:

```
1.00M/s   1000k/s decided, 0 refused, 0 unknown; p50 10.29 ms, p99 67.11 ms, worst 10 s 67.11 ms; late p99 0.30 ms; 1.9 cores
4.00M/s   703k/s decided, 9727579 refused, 0 unknown; p50 missed, p99 missed, worst 10 s missed; late p99 6.13 ms; 2.0 cores
1.00M/s   1.04M/s decided, 59315 refused, 0 unknown; p50 8.72 ms, p99 missed, worst 10 s missed; late p99 27.00 ms; 2.0 cores
cores     nodes 2.02 (1.00 user, 1.02 system); load 5.30 (3.60 user, 1.70 system); steal 0.09 s
threads   router 0.39+0.76, core 0.45+0.11, disk-bulk 0.07+0.06, router-accept 0.05+0.02, disk-log 0.00+0.03, admin-accept 0.02+0.00
nodes     0 evictions, 0 new epochs (now 1), 1 checkpoints
routers   137k messages/s in, 77.6k out; inside p50 524.29, p99 1048.58, p99.9 1179.65, max 1179.65 ms
syncs     p50 0.03, p99 45.06, p99.9 294.91, max 294.91 ms
refusals  p50 11.49 ms, p99 863.68 ms, max 1145.23 ms
fairness  gateways got 58% to 356% of a fair share of each second, 58% to 356% of one of the whole
check     clean: 1.28M answers, of 2.0% of the accounts and the hottest; 2.00M balances audited, 0 wrong, 0 in doubt
```

`f9d3f192`, which has the quick failover, with the log in memory:

```
1.50M/s   1.50M/s decided, 0 refused, 0 unknown; p50 4.59 ms, p99 10.35 ms, worst 10 s 10.35 ms; late p99 0.73 ms; 2.6 cores
8.00M/s   2.88M/s decided, 20199002 refused, 0 unknown; p50 missed, p99 missed, worst 10 s missed; late p99 91.23 ms; 3.9 cores
1.50M/s   1.56M/s decided, 20107 refused, 0 unknown; p50 4.82 ms, p99 34.08 ms, worst 10 s 34.08 ms; late p99 0.68 ms; 2.8 cores
cores     nodes 3.95 (2.43 user, 1.52 system); load 5.89 (4.54 user, 1.35 system); steal 0.06 s
threads   router 0.81+0.97, core 1.43+0.29, disk-bulk 0.11+0.16, disk-log 0.04+0.08, admin-accept 0.01+0.01, warmer 0.00+0.01
nodes     0 evictions, 0 new epochs (now 1), 0 checkpoints
routers   140k messages/s in, 116k out; inside p50 61.44, p99 393.22, p99.9 425.98, max 425.98 ms
syncs     p50 0.04, p99 4.10, p99.9 45.06, max 73.73 ms
refusals  p50 9.70 ms, p99 79.69 ms, max 254.30 ms
fairness  gateways got 80% to 164% of a fair share of each second, 80% to 164% of one of the whole
check     clean: 2.98M answers, of 2.0% of the accounts and the hottest; 2.00M balances audited, 0 wrong, 0 in doubt
```
