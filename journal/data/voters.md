# The voters: raw results

For [voters.md](../decisions/voters.md). One 32-core machine that nine builds shared, at a load average of 80 to 120. Each command had three cores, and the `dev` profile (optimization level 2, with assertions).

## The model, at c5652fb1

`cargo xtask model --only " voters, "`

```
every run of 3 voters, [] then [Swap, Swap], 1 retries, 1 restarts with [Sound, Blank, First, Emptied], 1 behind: 1722916 states in 27.2 s; seen: two records chosen, all calls end with a voter behind
every run of 3 voters, [] then [Swap, Swap], 0 retries, 2 restarts with [Sound, Blank, First, Emptied], 1 behind: 466144 states in 7.7 s; seen: two records chosen, all calls end with a voter behind
every run of 3 voters, [] then [Swap, Read], 1 retries, 2 restarts with [Sound, Blank, First, Emptied], 1 behind: 1463263 states in 27.8 s; seen: all calls end with a voter behind
every run of 3 voters, [] then [Swap, Read], 0 retries, 3 restarts with [Blank], 3 behind: 92220 states in 1.5 s; seen: all calls end with a voter behind
every run of 3 voters, [] then [Begin, Begin], 1 retries, 1 restarts with [Sound, Blank, First, Emptied], 1 behind: 660580 states in 7.4 s; seen: all calls end with a voter behind
every run of 3 voters, [Begin] then [Begin, Swap], 0 retries, 2 restarts with [Sound, Blank, First, Emptied], 1 behind: 653959 states in 9.4 s; seen: two records chosen, all calls end with a voter behind
every run of 3 voters, [] then [Remove(2), Swap], 0 retries, 1 restarts with [Sound, Blank, First, Emptied], 1 behind: 287514 states in 4.8 s; seen: two records chosen, all calls end with a voter behind
every run of 3 voters, [Remove(2)] then [Name(2), Swap], 0 retries, 1 restarts with [First], 1 behind: 157934 states in 3.0 s; seen: two records chosen, all calls end with a voter behind
every run of 3 voters, [] then [Name(3), Read], 0 retries, 1 restarts with [Sound, Blank, First, Emptied], 1 behind: 229523 states in 3.3 s; seen: all calls end with a voter behind
every run of 3 voters, [Swap] then [Read, Name(0)], 0 retries, 2 restarts with [First], 1 behind: 69022 states in 1.2 s; seen: two records chosen, all calls end with a voter behind
every run of 4 voters, [] then [Swap, Read], 0 retries, 1 restarts with [Sound, Blank, First, Emptied], 1 behind: 58026 states in 1.8 s; seen: all calls end with a voter behind
every run of 5 voters, [Swap] then [Read], 0 retries, 3 restarts with [First], 2 behind: 247403 states in 4.4 s; seen: all calls end with a voter behind
```

## Real voters, at 78b62f1a, two runs

`cargo run -p clockwork-harness --example arbiter_speed -- target/debug/clockwork`

```
1 voters
  all start, and are named for 1 shards: 69ms
  first read: 300 times, p50 5.5ms, p90 8.6ms, longest 15.2ms
  read: 300 times, p50 56.5µs, p90 58.0µs, longest 254.9µs
  swap: 300 times, p50 2.9ms, p90 12.0ms, longest 23.9ms
  all start, and are named for 256 shards: 170ms
  256 shards swap at once: 2560 times, p50 7.6ms, p90 21.1ms, longest 66.0ms
3 voters
  all start, and are named for 1 shards: 200ms
  first read: 300 times, p50 8.1ms, p90 12.6ms, longest 18.5ms
  read: 300 times, p50 80.2µs, p90 182.8µs, longest 4.8ms
  swap: 300 times, p50 2.1ms, p90 3.8ms, longest 11.8ms
  swap, one voter frozen: 300 times, p50 1.6ms, p90 2.0ms, longest 14.2ms
  swap, one voter dead: 300 times, p50 1.7ms, p90 2.0ms, longest 20.6ms
  all start, and are named for 256 shards: 335ms
  256 shards swap at once: 2560 times, p50 16.1ms, p90 66.9ms, longest 181.5ms
5 voters
  all start, and are named for 1 shards: 572ms
  first read: 300 times, p50 8.1ms, p90 12.4ms, longest 19.4ms
  read: 300 times, p50 377.1µs, p90 462.1µs, longest 1.2ms
  swap: 300 times, p50 3.1ms, p90 3.9ms, longest 11.0ms
  swap, one voter frozen: 300 times, p50 2.9ms, p90 3.7ms, longest 13.3ms
  swap, one voter dead: 300 times, p50 2.7ms, p90 3.9ms, longest 16.0ms
  all start, and are named for 256 shards: 875ms
  256 shards swap at once: 2560 times, p50 24.4ms, p90 65.9ms, longest 219.1ms
1 voters
  all start, and are named for 1 shards: 41ms
  first read: 300 times, p50 8.0ms, p90 12.1ms, longest 16.1ms
  read: 300 times, p50 73.4µs, p90 79.2µs, longest 4.7ms
  swap: 300 times, p50 4.0ms, p90 12.0ms, longest 17.6ms
  all start, and are named for 256 shards: 176ms
  256 shards swap at once: 2560 times, p50 11.3ms, p90 27.5ms, longest 67.1ms
3 voters
  all start, and are named for 1 shards: 274ms
  first read: 300 times, p50 3.6ms, p90 6.4ms, longest 12.3ms
  read: 300 times, p50 190.0µs, p90 229.0µs, longest 740.3µs
  swap: 300 times, p50 2.0ms, p90 2.6ms, longest 18.8ms
  swap, one voter frozen: 300 times, p50 1.6ms, p90 2.5ms, longest 10.4ms
  swap, one voter dead: 300 times, p50 1.4ms, p90 1.7ms, longest 8.0ms
  all start, and are named for 256 shards: 465ms
  256 shards swap at once: 2560 times, p50 10.9ms, p90 116.1ms, longest 169.4ms
5 voters
  all start, and are named for 1 shards: 413ms
  first read: 300 times, p50 7.9ms, p90 12.2ms, longest 19.4ms
  read: 300 times, p50 375.9µs, p90 473.6µs, longest 1.1ms
  swap: 300 times, p50 3.0ms, p90 4.2ms, longest 8.3ms
  swap, one voter frozen: 300 times, p50 3.0ms, p90 3.4ms, longest 9.0ms
  swap, one voter dead: 300 times, p50 3.1ms, p90 3.7ms, longest 11.2ms
  all start, and are named for 256 shards: 784ms
  256 shards swap at once: 2560 times, p50 28.8ms, p90 72.1ms, longest 196.0ms
```

## Machines that fail with their voters, at ec56ccf6

`clockwork chaos --scenario NAME --runs 12 --seed 7100`

```
ok     one_of_three_machines_fails_with_its_voter (seed 7100; 2x2 at 4000/s, 1 spares) in 16.4 s, 58437 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7101; 2x2 at 4000/s, 1 spares) in 10.5 s, 33013 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7102; 2x2 at 4000/s, 1 spares) in 13.1 s, 43806 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7103; 2x2 at 4000/s, 1 spares) in 18.4 s, 61435 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7104; 2x2 at 4000/s, 1 spares) in 16.3 s, 53245 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7105; 2x2 at 4000/s, 1 spares) in 12.9 s, 43446 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7106; 2x2 at 4000/s, 1 spares) in 6.9 s, 19991 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7107; 2x2 at 4000/s, 1 spares) in 14.0 s, 46419 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7108; 2x2 at 4000/s, 1 spares) in 14.6 s, 49054 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7109; 2x2 at 4000/s, 1 spares) in 15.7 s, 54308 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7110; 2x2 at 4000/s, 1 spares) in 11.7 s, 38980 records checked
ok     one_of_three_machines_fails_with_its_voter (seed 7111; 2x2 at 4000/s, 1 spares) in 8.3 s, 24731 records checked
12 passed, 0 failed
ok     two_of_five_machines_fail_with_their_voters (seed 7100; 3x1 at 4000/s, 2 spares) in 12.8 s, 42682 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7101; 3x1 at 4000/s, 2 spares) in 9.9 s, 32489 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7102; 3x1 at 4000/s, 2 spares) in 16.6 s, 57129 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7103; 3x1 at 4000/s, 2 spares) in 11.1 s, 37680 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7104; 3x1 at 4000/s, 2 spares) in 15.6 s, 54438 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7105; 3x1 at 4000/s, 2 spares) in 11.0 s, 35846 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7106; 3x1 at 4000/s, 2 spares) in 9.2 s, 32384 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7107; 3x1 at 4000/s, 2 spares) in 9.6 s, 32583 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7108; 3x1 at 4000/s, 2 spares) in 9.5 s, 32658 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7109; 3x1 at 4000/s, 2 spares) in 8.9 s, 32339 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7110; 3x1 at 4000/s, 2 spares) in 7.8 s, 26941 records checked
ok     two_of_five_machines_fail_with_their_voters (seed 7111; 3x1 at 4000/s, 2 spares) in 9.3 s, 32242 records checked
12 passed, 0 failed
```
