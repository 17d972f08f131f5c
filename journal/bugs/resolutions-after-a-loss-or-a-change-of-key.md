# A resolved row was posted twice or never after a loss, and a dismissed one after a change of key

Severity: wrong money. Status: fixed on 2027-01-08.

A resolution is kept on the shard of its key. Its exception and its posting are on the shard of their account, and `recover accept-loss` takes the end of one shard only.
Of 32 rows that were resolved with `--new` before such a loss, and again after it, 9 were posted twice and 7 never.

| What happened | The fault | Fix |
| --- | --- | --- |
| The resolution was lost, and the posting kept. | The exception was open again, and `--new` drew another ID, so it posted twice. | The ID is made of the exception's key and the time of its first copy. |
| The exception and the posting were lost, and the resolution kept. | `clear` called the row `resolved` and exited with 0, and no list had it. | `clear` ends by checking that each such resolution has been carried out, and records a lost exception again. |
| `resolve` was killed before it posted. | `clear` exited with 0 too. | The same check. |
| A row was dismissed as `unknown_card`, and the card was linked after a change of the card key. | The exception's key has the card's ID under the old key, so the next run posted the row. | `clear` tries the card's ID under each key. |

**Cost.** A run that leaves out a resolved row waits for the archive to reach the present.

**What stays.** After a lost resolution, a person who chooses otherwise than the first time can still post twice. And if `archive expire` has removed a resolution, and its row is then run again,
the row is an open `too_old` exception that only the very same choice can close, which `--new` no longer is. No money moves.

**Tests.** `resolved_rows_are_posted_once_after_one_shard_has_lost_its_part_of_them`, `a_dismissed_row_of_an_unknown_card_is_not_posted_after_a_change_of_key`, and
`test_a_resolution_that_was_interrupted_stays_open_until_it_is_run_again`.
