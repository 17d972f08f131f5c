# The check of the faster path

Date: 2027-01-10. An independent test of shared processes, runs of authorizations, pledges, the choice of witnesses and sources, and loading while copying.

**Verdict.** No answer was lost, applied twice or given with a wrong balance in 10 million decided attempts. One promise broke, in older code: [after a cold start, the order across shards can be wrong](../bugs/cold-start-without-a-guess.md).

## What ran

Real processes on one very busy machine, with their folders in memory, so nothing here measures speed. The first build lacked pledges, and the second had them. Loads were 1,500 to 10,000 requests a second beside the probe.

| Test | First build | Second build |
| --- | --- | --- |
| [The outside audit](../../testing/audit/README.md), with seeds 1 to 3, and then 3, 11 to 13 and 21 | 80 of 96 runs passed, with 4.5 million decided | 73 of 77 runs passed, with 5.5 million decided |
| The same messages of up to about 1,000 requests to release 0.4 and to the build, with retries, conflicts, annotations, holds, controls and reversals in them. Outcomes, balances and payloads were compared. | 364,726 equal answers | 394,118 equal answers |
| `power/power_cuts_lose_nothing.py` on its strict disks, with seeds 701 and 702 | Not run | 231 power cuts, 25 destroyed disks and 1.5 million answers. All held. |

The comparison's script was not kept. A few more runs of the audit were cut short by the tester, and are not counted. One was the upgrade's second run on the second build.

## The promises

| Promise | Result |
| --- | --- |
| One order within a shard, linearizable reads, at most once, the first answer for a retry, and no balance below its limit | Held, also for retries and reversals inside one message, and on hot accounts. |
| Positions follow real time across shards. | **Broken once** after a cold start. A script now shows it. |
| Answers outlive kills, pauses, power cuts and f destroyed machines. | Held, also if the fault came in the moment after an idle cluster's answer. |
| The feed, `--until-now`, full backups and the continuous one have every answer, and a restore applies none again. | Held, also with no request between the fault and the reader. |
| No process has two members of one shard. | Held in polls of `status`, five times a second, through replacements and a split. |
| A shared process's kill or pause costs only time, and its drain refuses nothing. One process for each node still works. | Held. |
| A shared process starts only after finalizing. | It exited with an error before that. Its message was not checked. |
| A joiner serves nothing wrong after an interrupted copy. | Held, with checkpoints of a few MiB. |
| An upgrade from 0.4, with going back, a split and a restore, loses nothing. | Held once on each build. |
| No leap of the wall clocks stops a shard, or moves ledger time. | Held for a leap of an hour that lasted 6 s. |
| Send windows and pings | Only as the load tool uses them, through bad networks and failing routers. |
| HTTP, ISO 8583, the audit's Rust gateway, purchases, the archive's late requests, sites and faulty memory | Not checked. |

## Every failure of the audit

| Runs | Cause | What was done |
| --- | --- | --- |
| `upkeep_random_faults_2x2`, seed 12 | The bug above. | It is open. |
| `datagrams_random_faults_2x2`, seed 12 | Seven requests overtook another shard's after a cold start. The two serving replicas were partitioned from each other, which the guarantees allow for. | Nothing. The audit excuses no partition, and that strictness found the bug. |
| `shared_random_faults_2x3`, seed 21 | The last `status` caught the two processes at slots 150 ms apart. `inspect` showed equal accounts and digests at a common slot in all three shards. | Nothing yet. `replicas_end_alike` should wait for a common slot. |
| `cards_everything_dies_2x1` | It demanded service after a cold start beside an empty folder. The guarantees say that the shard waits. | It now demands that wait, runs `accept-loss`, and demands that nothing is lost. |
| That scenario, `everything_dies_3x1` and `shared_everything_dies_2x2` | The tester wrongly expected a damaged folder to wait too. | The earlier demand is back. |
| `cards_everything_dies_2x1` at 1,500 a second | The forgery of a late expiry went unnoticed, by the old checks too, as too few holds expired. | It is noticed at the default rate. |
| `swap_answered_late_3x1`, `clocks_of_a_survivor_need_a_second_2x1` | The new check took an outage for shorter than it was. | It was corrected, and the same records passed. |
| `spares_return_with_an_old_log_2x1`, twice | Copying 512 MiB took over a second, so the copy was of an earlier epoch, and the shard rightly waited. | Its log has 64 MiB. |
| `upkeep_backup_after_forgetting_2x2`, twice | No ID was forgotten within 30 s, as the memory had not filled. | It has 4 MiB instead of 6. |
| `shared_frozen_replica_wakes_alone_2x2` | The tester's shell ended, and the kernel woke the frozen process, whose log shows the SIGHUP. | Later runs had a session of their own. |
| `forgetting_2x1` | `status` lacked one process's ID at the start. No log had a warning. | Nothing. A later run passed. |
| Four runs with the APIs | The audit's gateway had not been built. | Nothing. |

## The changed checks

The audit's [five wrong complaints](check-after-the-last-fixes.md#what-failed) are gone. Ledger time is kept for each shard. It may lag by G only after an outage in which the scenario had half of that shard's machines away, and until the shard has served for G/2. These runs allowed 0.25 s more, and counted later silences of 50 ms as outage. [A second reader](check-of-pledges.md) found that looser than the promise, so both allowances are gone, and the audit has not run since.
That quarter of a second is for changes of epoch that are too short to see, and is looser than the promise. IDs from the future are admitted only during a declared leap. New forgeries show that each of these can fail, and replace the two about a slot's date.
The tester made these changes, and nobody else has read them yet.

The simulator's `agree` now waits until no ledger is within an entry. By reading, it is as strict as before: such a ledger counts as a disagreement, and is not passed over.
