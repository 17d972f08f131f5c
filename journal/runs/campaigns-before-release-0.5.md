# What did fresh seeds, the models and the skipped scripts find before release 0.5?

**Answer.** They found two stalls that are now known issues, a joiner that is too slow, and two faults of the simulator's own checks. None showed lost data or wrong money. They ran on 2027-01-10, on a machine that was full of other work.

## Fresh seeds

The aim was 20,000, and 10,000 with clock faults. **18,325 ran, 9,205 of them in the profiles for clocks,** and only 5,685 on the last code but one line.

| Profile | On c5f533d6, from 64,000,000 | Failed | On bcd526af, from 65,000,000 | Failed |
| --- | --- | --- | --- | --- |
| `leaps` | 3,720 | 31 | 1,290 | 3 |
| `bad-clock` | 1,340 | 0 | 720 | 0 |
| `second-clock` | 1,400 | 0 | 735 | 0 |
| As the seed draws it | 5,490 | 2 | 2,460 | 2 |
| `--transfers` | 690 | 0 | 480 | 0 |

| Seeds | What failed | Cause |
| --- | --- | --- |
| 29 of `leaps`, all on the earlier code | A request waited 0.3 to 1.3 s. | The check timed it through a gateway that still had dead connections. Fourteen were replayed, and pass with the mended check. |
| 5 of `leaps` | A request waited 100 ms. | One was traced, to [a standby's old reading](../bugs/leap-waits-for-a-standbys-heartbeat.md). That is open. |
| 64302460 | A shard stood still. | [It restarted just after finalizing](../bugs/finalized-shard-restarts-before-its-first-entry.md). That is open. |
| 64305195, 65301797 | A hold was still there after the checker expected it to have expired. | See below. |
| 65301300 | A joiner was not back in 20 s. | Its source's log of 4 MiB kept filling, so it copied again and again. On the earlier code it took 18 s and three copies. The shard served meanwhile. We did not trace it further, and it has no scenario. |

**The two late holds are within the promise of 5 s.** Both expired about 0.2 s late, the second just after a jump of the slots. The checker allows only the lag that it has seen, and it looks at the newest entry after a batch has been applied.
In the first seed, ledger time seems to have stood still within a batch and then caught up, so the greatest lag was never seen. We read that from the trace, and did not mend the checker.

## The models

The model of purchases found nothing wrong. The protocol's suite was stopped after half an hour on six threads, when 28 searches had ended with no broken promise. They cover Rules 5, 13, 14 and 16 to 19, and the first of Rule 4.
Random walks of Rules 16 to 19 held too. The searches of the voters, upgrades and splits were not reached.

## The scripts that CI skips

On bcd526af, 43 of 46 held, and three could not set their stage.

- `power_cuts_lose_nothing.py` had been broken by a change to the scripts' library. Once mended it held, with 48 power cuts, 22 full disks and 37 cuts of tools.
- `lost_site_swamps_a_spare.py` met a thread that had ended. Once mended, it refused nothing but found the machine too busy to judge.
- **`copy_beside_overruns_the_disk_budget.py` sets its stage on release 0.4, and not on this one** or on ffc15ef6. Its witness has 128 MiB, and was full after 36 s and 17,000 single payments, so the shard refused.
  That is [a known stall](../bugs/full-witness-stops-payments-after-one-crash.md), but it comes sooner now. A payment took about two blocks of the log, perhaps because its pledge missed its entry's batch. We did not confirm that.

[The fuzzers](../decisions/fuzzing.md#before-release-05) have their own entry.
