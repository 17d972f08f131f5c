# A quicker gate that drops no check

**Question.** How does `.ci/run` get from 26 minutes to 14 in a fresh clone on 32 cores, without dropping a check or failing more often?
**Answer.** It compiles the workspace once, runs the three suites of clusters side by side at about their old concurrency, and gives the simulator the idle time.
**Date.** 2027-01-10. **Status.** It stands. The figures below are of parts, on a busy machine, so the total is an estimate until a whole run has been timed.

## The first whole run

With every suite side by side, beside a few other builds, the run collapsed. Syncs took 0.2 to 2 s, threads waited in the block layer's writeback throttle, and 11 of the first 13 tests of the program failed. Stopping the simulator did not help.
The same suites, with their folders in memory and a load of over 300, then passed but for real faults. So the limit is the disk, and not the cores. The suites that start clusters now run in turn again, after the simulator: first the program's tests with the end-to-end tests, and then the scripts.
The estimates below are from before that. Keeping clusters' folders in memory where there is enough of it is the next thing to try.

## The problem

CI had grown from 4 to 26 minutes, and nothing recorded where the time went. A review estimated 9 minutes for the builds and the simulator, 11 for the program's and the Python tests, and 6 for the regression scripts.
These ran in turn. After one failure, the only way to check a fix was to run everything again.

## What we measured

The machine has 32 virtual cores (AMD EPYC), and had a load average of 40 to 300 from other work. So wall times are too long, and CPU times are those of a full machine. The code was 4141f5dc.
A wrapper timed each compiler call and each test, as `cargo xtask times` does now. [The raw times](../data/quick-ci/) are kept.

| Part | Wall time, added up | CPU time |
| --- | --- | --- |
| `cargo test --workspace --no-run`: dependencies | | 930 s |
| The same: our libraries, programs and examples | | 1,880 s |
| The same: our libraries' tests | | 1,260 s |
| 172 chaos tests | 4,360 s | 3,790 s |
| 328 tests of the command line | 3,440 s | 2,080 s |
| 17 of the heavier regression scripts | 810 s | 710 s |

A chaos test uses 0.9 cores on average, and a test of the command line 0.6. Each had reserved four. Only the random mixes, the upgrades and the largest clusters use two to four.

## The builds

The product was compiled at `opt-level = 2` up to six times: with the libraries' tests, with the program's tests, for the production build's `--help`, and for each of three old releases.
The first two shared little, because `nix` turns on a feature of `libc`, on which almost everything depends.

| Option | Gain | Verdict |
| --- | --- | --- |
| One build for all tests | About 1,900 s of CPU, estimated from the table | Chosen. |
| Two builds, with a crate that unifies the dependencies' features | At most 930 s. `types` differs, so our crates would still be compiled twice. | Not built. |
| The production build and clippy's build scripts without optimization | Most of another build | Chosen. The program only prints its help. |
| No incremental builds | Not measured alone | Chosen. A fresh clone cannot reuse them. |
| One old release | Two builds of the product | Chosen, for [other reasons](one-previous-release.md). |
| Taking the Python package's library from the one build | One build of the client's crates | Refused. Installing it as a user would is a check. |

One build has a price. The program under test now has the hooks for planted bugs, which the simulator's tests ask for. Each hook reads a thread's variable that nothing in the program sets.
To make up for it, `.ci/production-build` now fails if any feature for tests reaches production, and `.ci/check-rust` checks that a plain `cargo build` compiles.

## The tests

Our first guess was to run three times as many clusters at once. The measurement spoke against it twice.

- All the work comes to roughly 27,000 s of CPU. The simulator's scenarios took 4,700 s, and the campaigns, the scripts and the Python tests are estimates. That is 14 minutes of 32 cores, so the machine is full without packing clusters tighter.
- Starved clusters fail. At load averages of 150 to 300, three of 530 tests gave up waiting: `split_doubles_twice`, `split_is_cancelled` and `a_clearing_file_is_posted_once_though_its_shard_splits_in_the_middle`.
  In the first two no answer was wrong, and the second had reached epoch 15 with no fault injected. We did not trace any of them further.

So each test reserves about three times what it uses, which lets 10 to 16 of the program's tests run beside 16 scripts and 5 workers of pytest. No cluster starts before the optimized builds have ended.
The simulator runs under `SCHED_IDLE`, so a cluster's thread takes its core at once. Each runner starts its longest tests first, from a committed list, because a fresh clone has no times of its own.

We did not put the clusters' folders in memory. It would spare the disk, but a sync that takes no time hides the races that these tests look for.

We also thought of making nextest the only runner, with each script and each file of Python tests as one of its tests. That packs best, but it would count a file of 40 tests as one.

With fewer than 16 cores the stages run in turn, and one cluster at a time on two cores, as before.

## Luck that was removed on the way

The scripts' clusters gave an edge one second to start listening, and `Books` gave its archiver two tries. Both now wait for the state. [Pause points](pause-points.md) deal with the scripts that raced their stage.
