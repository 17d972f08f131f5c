# Four independent tests of the fixes since release 0.5

They found 15 bugs, of which the fixes had caused seven. Each test had the promises, the changes and about half an hour on 2027-01-10, and ran real processes on a crowded host.

| Subject | Finds | What held |
| --- | --- | --- |
| Certificates, files and the upgrade | 5, all fixed. Two lockouts were new. | About 30 files. Six migrations and restores with the older programs. A rolling upgrade from 0.5 and back, with 1,152 payments. |
| `resolve` and the archive | 5, of which four were new. Two ended when [the fix for field 95](../bugs/reversal-to-nothing-leaves-the-hold.md) was undone, two are fixed, and an archiver of 0.5 can still change a closed day. | Moved rows against refunds, holds, postings, captures and advices. An accepted loss behind an expiry. |
| The clocks and the follower | 2 in the follower, both fixed. | Three recorded runs with 134,064 attempts, 169 kills, 176 pauses and 16 steps of the clocks, one of them with both releases. 76 of 76 reported moments could be verified. |
| Witnesses, cards, the feed and transfers after a loss | 3. One is fixed, and [two are open](../bugs/accepted-loss-is-dated-by-one-reading.md), one of them new. | Four recorded runs with 207,625 attempts, 51 kills and 37 pauses, one with both releases. Three `unknown` answers were left unjudged. |

Nobody else has tried the fixes for these finds, nor the changes to [a standby's fetching](../bugs/standbys-fetch-the-same-entries-again.md) and to [a starved replica's window](../bugs/starved-last-replica-works-for-nobody.md).

## Tests that are still weaker than before

The same four read every changed test, and about 20 were then made stricter again, which nobody has read a second time. [Another entry](review-of-the-scenarios-after-version-16.md) has the simulator's planted bugs. These remain:

- The simulator's allowance for `too_old` after an accepted loss is wider than the manual's.
- `leap_as_an_upgrade_is_finalized_stops_every_shard.py` goes through `migrate`, and has no leap during a live finalizing.
- `killed_follower_leaves_a_gap_that_it_could_fill.py` allows 10 s where the first script allowed 2 s.
- `payment_is_applied_after_it_was_called_forgotten.py` has no reversal, and three scripts about days and restores have no running archiver.
- `pause-within-crash-after-hides-a-cold-start` gained four cut links in the change that made it pass. `full-witness-without-room-at-the-default-timing` pauses for 6.5 ms in place of 5, so that its planted bug still shows.
- `witness_fills` no longer fills a witness on a spare that has room, and `only-replica-loses-its-lease` has a larger witness, so neither meets an early recruit.
- The backup's simulation does not demand that a slot keeps its meaning in seeds that have both an accepted loss and faults of the place.
- `rule-5-voters-clock-from-before-a-suspension` no longer forbids a lag, which version 17 allows. `clocks-set-back-during-a-sync` is gone, and `rule-5-step-back-during-a-sync-stops-nothing` has its stage.
- `router_with_a_slow_clock_calls_transfers_invalid.py` has no successor. It needs a live shard of version 16, and the code that it caught is deleted.

## Limits and leads without a test

- A load that fills a witness within the 5 s that a replica has to return still stops its shard until the copy ends. One witness of 8 MiB filled in 3.2 s, and its shard stood for 3 s.
- A choice that expires from the archive after release 0.5 has lifted the fence cannot be bound any more.
- `import` took accounts of 19 digits that had been rounded to 17. A reference with a spreadsheet's text mark and letters is taken as written.
- A hung call to a backup's folder gets no second try, as one to a bucket does. A segment that is deleted while no follower runs is reported, and not fetched again.
- After an accepted loss of over 16 epochs whose notice names no slot, `archive --accept-gap` takes nothing out.
- A hold's row that names a currency, and was only ever listed for an unknown card or account, can still be given its own missing hold.
- A rebuilt configuration still forgets a split if the child's disks are excused or wiped too.
- `an_idle_shard_writes_only_for_its_calendar_or_while_a_reader_holds_back_a_change` failed once at a load average of 120, and passed 16 times of 16 afterward. It was not traced.
