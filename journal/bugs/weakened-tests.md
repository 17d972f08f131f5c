# Tests that had become weaker than at c86cc828

Severity: tests. Status: fixed, but for what the last column names. Date: 2027-01-09.

**Who found it.** A review of the tests' history. No successor below found a bug in the product.

| What was lost | Its successor | What does not come back |
| --- | --- | --- |
| The `calm` profile no longer paused a node for longer than `suspect_after`. | It ends with three pauses of up to `crash_after`, beside the same skew and losses, which must cost no request. | Such a pause may evict, by [the quick failover](../decisions/fast-failover.md). |
| `power_cuts_lose_nothing.py` sorted away the archive's order, and stopped before `clear`. | Each shard's rows must be in order across the files. The clearing file has life-cycle IDs, so the cuts reach `clear`, `import` and `move`. No command may now leave a name unsynced. | Files of different shards overlap, since each shard has its own progress. |
| The audit's ISO 8583 traffic lost its increments, reductions and captures, its card key and its archive. | `edge/iso_purchases_outlast_faults.py` has all of them under kills, and repeats each message through either edge. | It has fewer kinds of fault than the audit. A message is now a purchase's event, so no plain request is its retry. A file that is taken away just after an archiver's kill may still come again with the same bytes, as the manual says. |
| No test cleared a file after the restore of skewed shards. | `backup/clear_after_restore_with_skewed_shards.py`. It also demands that the backup and the second run succeed. | It has 16,000 rows and not 102,400, as the batches' markers that needed so many are gone. |
| `lone_survivor_needs_a_second_clock` would pass by the lease alone. | The simulator's `second-clock` profile sets the voters' clocks back while they renew the lease. `the_limit_takes_most_machines_and_at_least_two` checks the rule itself. | On real processes, a lone survivor that lacks the voters lacks [its lease](../decisions/leases.md) too. |
| `pause_40_ms_refuses_nothing` would pass without the quick failover. | `short-pause-costs-little` must fail with `NoQuickFailover` planted. | On a real host no pause of 40 ms is sure to evict, as the limit follows the jitter. |
| Two scenarios were pinned to `--crash-after 50`. | `interim-epoch-checkpoints-at-the-default-timing` and `full-witness-without-room-at-the-default-timing` each catch the same planted bug. | The first needs the pinned one's break in the traffic, and the second a pause of 5 ms. With the old traffic, or with 6 ms, the planted bugs passed. |
| Four scenarios had no planted bug. | Three must fail with `GrownLoadLooksSlow`, `OverlookFormerSpare` and `SealWithoutArbiter`. The last needed one more pause, which outlasts a call of the voters. | `full-batch-looks-like-a-full-log` passed with its old bug planted, in five variations. That bug needs a moment with no write under way, which the second sync in flight seems to have removed. `a_log_whose_next_batch_is_full_is_not_out_of_space` checks the rule. A voter with a full disk stops, and the old arbiter's code is [gone](../decisions/voters.md). |
| Three metrics of sites were checked only by their declarations. | `the_metrics_and_status_name_the_sites_that_cannot_be_lost` reads a sample of each. | |
| The tests of collisions lost their control, and `wrong_role` lets the voters' key swap. | | [The tables](../decisions/id-table.md) no longer overflow, so the tests demand right answers under real collisions. Any voter may finish another's round, so their key must be able to propose. |

Two scripts could not set their stage. `strangers_chain_blocks_handshakes.py` looked for the old `[arbiter]` table, and `revoked_gateway_keeps_paying.py` could not read an `authorities.pem` with a comment. Only those lines have changed.

## The cold start from any disk

600 seeds of the storm had stopped catching the planted bug `ColdStartFromAnyDisk`. We feared that they no longer reached cold starts, which was wrong: every run proposes some, 7.1 on average at 33a85660 and 7.2 since.
The bug shows only if a disk goes back within its epoch, all its peers lose power, and it starts well before them. At 33a85660, seed 561 was the only one of those 600 that caught it, so any change in the draws could lose it.

| Storms with the bug planted | 33a85660 | Since |
| --- | --- | --- |
| Disks that go back, in 1,200 seeds | 505 | 506 |
| Of those, with every peer down, and back in that epoch with a log | 69 | 54 |
| Of those, started over 3 ms before any peer | 30 | 15 |
| Of those, began an epoch alone | 11 | 1 |
| Seeds that catch it | 14 of 1,800 | 3 of 2,400 |

That fall is larger than chance would suggest, and five traces showed no cause for it. The test is back with the profile `old-disk`, which stages the first two conditions in every run.

## Tests that this round's fixes made less strict

Independent readers named most of these.

| What was lost | Its successor | What does not come back |
| --- | --- | --- |
| `power_cuts_lose_nothing.py`, `scrub_never_repairs_the_log_file.py` and `runbook_discards_the_sound_replica.py` expected a cold start beside an empty folder. | Each asserts that the shard waits for that folder, gives it up, and then demands every answer. The power cuts give up only disks that they destroyed, so a folder that a cut has harmed still fails them. | The start without an operator. |
| The power cuts checked the archive's order by its files' names, which failed with two shards. | They go by the commits' numbers. A name begins with the earliest slot of any shard, so the file in which a shard catches up sorts too early. | |
| `replaced_replica_cannot_give_its_last_copy.py` demanded [a refusal that was itself a bug](blank-members-bar-the-last-folder.md). | One blank member now runs on another host, where the refusal is right. The rest is as it was. | |
| Fourteen scenarios, the random runs and four chaos scenarios have an operator give up an empty folder. | `cold_start_with_an_empty_disk` and seven scenarios assert the wait first. | The other seven were left as they are. Three models use a damaged folder for an empty one, which allows more, so they never try that wait. |
| `clock-set-back-behind-closed-slots` steps by 9 s, and not by an hour. | `clocks-leap-an-hour-and-back-while-idle` is the old script. | It passes with the old bug planted, as a leap no longer closes an hour of slots. `survivor-wakes-beside-the-arbiter` and the random runs have an operator accept the time, as Rule 5 now demands. |
| `only-witness-has-no-room-to-save` and `witness-without-room-misses-its-successor` have lower rates. | Their old scripts are back, with `-before-finalizing` in their names, and catch the same planted bugs. | Records of results take space in the log, which is also why other scenarios have larger witnesses. With them, at the old rate, seed 9 of the second throttles while the spare takes over. |
| Where `long-outage` suspends every voter's host, their kernels now know of it. | | Otherwise it is the same as a false leap of all clocks, which must be denied. |
| No test asserted `stretch_stranded`. | `stranded-stretch-is-told-before-finalizing` is the old script. Only that version raises it. | |
| The storage tests log under the old rules, and so without records of results. | `a_recovery_feeds_every_recorded_result_and_none_that_is_unchecked_or_differs` has them, through power cuts. | The others keep the old rules. |
| The checker took two old rules for the whole of a run that spans an upgrade. | The simulator and the chaos scenarios tell it the slot after which only the new rules pass. | |
| The seeded store excused any damaged private file, and the alert for `archive_damaged` lost a check of silence. | It excuses only the files that it has damaged, and the check is back. | |
| `query_silently_misses_a_shard.py` checks the guide's query, and not a plain one. | | Each shard has its own progress, so a query must read `_coverage.json`. |
| The test of unknown answers pauses one shard at a time. | | An edge without a card key [asks one shard first](keyless-edge-takes-silence-for-no-key.md). The test still sees both listeners answer as unknown. |
| `one_hold_with_many_captures_stops_exceptions_and_clear.py` could not set its stage. | It holds unchanged, now that [bursts are taken](burst-on-long-purchases-is-refused.md). | |
| `second-source-hides-a-gap` copies at 384 KiB a second, not 256. Two `rule-18` scenarios have witnesses of 6 MiB, not 4, and had no planted bug. | All three old scripts are back, with `-before-finalizing` in their names. The four of Rule 18 must fail with `BaseNeverMoves` planted. | The old sizes after finalizing, as records of results take space in the log. |
| `power_cuts_lose_nothing.py` let an operator give up a destroyed folder at every stage. | It does so only if every replica of the shard has stopped in that step. Any other wait fails it. | |
| `running_voters_bear_out_no_suspension.py` would now pass by the boot clock alone. | In `rule-5-voters-bear-out-a-suspension` the hosts' kernels know nothing of the suspension. It failed when we stopped the voters too. `a_reply_tells_the_monotonic_clock_of_this_life` checks that real voters send that clock. | Such a suspension of real processes, as no fault that we can inject stops their boot clock. |
| The simulator's `give-up` now gives up a process's witness too. | It needs none. The real command has done so since 0.3, and a node ignores the order for a part on which the configuration does not rely. | An order for the replica alone, which no operator can give. |
| Three scripts followed the mended manual: `going_back_after_finalizing_stops_the_archive.py`, `runbook_for_a_late_reader_shuts_the_live_archive.py` and `runbook_for_a_differing_replay_loses_every_later_payment.py`. | Each chooses its steps by the manual's text, as the second already did. With the earlier pages all three show their bugs. | Each looks only for the words that mended its page. |
