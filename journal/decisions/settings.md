# Which settings an operator sees, and what `dev` takes

Of the cluster file's 32 keys, 21 stay, ten move to a `[testing]` table that `init` does not write, and one is gone. `dev` keeps limits that
fit the whole machine, but takes disk only as it is written, and refuses IDs that are older than the retry window. The commands that test a
cluster are behind the cargo feature `rigs`, so a production build lacks them.

## The problem

A written cluster file showed every key, so an operator could not tell the few that need a decision from those that only tests turn.
`dev` took 9.4 GiB of disk before its first request. It also gave IDs 20 GiB, and the horizon moves only when that is full (Rule 12), so a
gateway that retried after an hour worked in development and would have met `too_old` in production.

## Setting by setting

A key stays if sizing, the doctor, the runbook or a guide gives an operator a reason to change it.

| Keys | Choice | Why |
| --- | --- | --- |
| `id`, `replicas`, `shards`, `certificates` | Stay | They say what the cluster is. |
| `min_copies`, `retry_window_millis` | Stay | They are promises to the business. |
| `account_memory`, `id_memory`, `disk_budget`, `feed_bytes` | Stay | They are budgets. |
| `log_bytes` | Stays | It is derived from `disk_budget`, but decides how long a node can be away without needing a whole copy. |
| `slot_micros`, `crash_after`, `hung_after`, `mtu` | Stay | The doctor recommends them. |
| `skew_bound_micros`, `checkpoint_bytes_per_s`, `copy_bytes_per_s` | Stay | The runbook says when to change them. |
| `frame_bytes`, `send_window_budget_per_s`, `longest_send_window_micros` | Stay | `init` derives them, but cannot know the network's bandwidth or packet rate. |
| `checkpoint_every`, `router_threads` | `[testing]` | They are derived from the log and from the cores. |
| `part_bytes`, `sequencer_bytes`, `scrub_bytes_per_s`, `frame_key_bytes` | `[testing]` | Tests shrink them to make rare events common. |
| `loss_bound` | `[testing]` | Longer runs of losses are retransmitted all the same. Raising it would mainly silence an alert. |
| `touch_id_memory` | `[testing]` | It is turned off only where nodes share a machine. |
| `allow_faults`, `fault_seed` | `[testing]` | They must not be set in production. |
| `copy_streams` | Gone | No guide and no test of real processes set it. It is 4, and the simulator still varies it. |
| `reserve_disk`, `enforce_retry_window` | New, in `[testing]` | `dev` needs them. |

`--set` takes the keys of `[testing]` by their bare names, so scripts go on working. A file with old keys is refused with one message that
lists every change. Accepting them silently would have left two spellings for good.

## The retry window in `dev`

| Option | Verdict |
| --- | --- |
| A small `id_memory` | It caps the rate that `dev` can carry, and a person's few requests would still never fill it. |
| Move every cluster's horizon with time | A deployed cluster would lose the first answers that it now keeps through an outage of over two minutes. |
| The same, only in `dev` | All replicas must agree on it, so the configuration's format would change on disk, between nodes and in backups. |
| The sequencer refuses an ID that is older than the window | **Chosen.** A refusal has no effect, so replicas need not agree on it. |

The sequencer goes by the ledger time of its next slot, so it refuses only what a full table could have refused. This differs from a real horizon in
two ways. An attempt that was taken just before the window closed can be applied after a later one was refused, though still only once. And the
refused IDs' memory is not freed: under lasting load the table still grows to its budget.

If the user sets `id_memory`, `dev` leaves the refusal off. The audit does so, and must go on meeting the real horizon.

## What `dev` takes

Memory was already taken only as it filled. The disk went to `fallocate` of the logs, which are now sparse files in `dev`. A deployed node still reserves
its log, to find a disk that is too small at once ([log-format.md](log-format.md#allocating-the-log)).

These are single runs of `dev` with no options, from the optimised development build, on a machine with 125 GB and about 38 GB of free disk. Memory is the sum of all
processes' resident sets. The load lasted 5 s, on 100,000 accounts.

| Cores | When | Memory before, after | Disk before, after |
| --- | --- | --- | --- |
| 8 (two nodes) | Idle for 8 s | 447, 446 MiB | 9,669, 1 MiB |
| | After 50,000 requests a second | 547, 544 MiB | 9,669, 60 MiB |
| 32 (four nodes) | Idle for 8 s | 813, 813 MiB | 9,629, 1 MiB |
| | After a million a second | 1,468, 1,485 MiB | 9,918, 523 MiB |

Of a node's 188 MiB, 128 are heap that it touches at the start so that a backlog meets no page faults. We left that, since `dev` must carry bursts too.

Seven alternating pairs at a million requests a second, on a machine that was very busy (load average 60 to 140), did not separate the two kinds of log:

| Log | Decided a second | p99 in each run, ms | Runs with refusals |
| --- | --- | --- | --- |
| Reserved | 994,000 to 1,000,000 | 120, 133, 111, 10, 497, 141, 101 | 1 |
| Sparse | 982,000 to 1,000,000 | 367, 375, 440, 37, 38, 234, 27 | 2 |

The sparse log had the worse p99 in five pairs of the seven, so a cost is not ruled out. `bench` keeps the reserved log, and `dev --set reserve_disk=true` gets it too.

## The production build

`demo` needs the load tool and the checker, so it is behind `rigs` with them. `dev` and `restore --dir` stay. The clock, network and disk layers inside a
node stay too, behind `allow_faults`, so that the node that is deployed is the one that chaos runs have tested. `.ci/production-build` checks the
build's dependencies and its list of commands.
