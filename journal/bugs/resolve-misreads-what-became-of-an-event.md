# `resolve` and `clear` misread six of the ledger's and the archive's answers

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the new resolutions](resolutions-bind-nobody.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `resolve` and a dry run exited with 0 for a row that was never posted. | Its exception had only given way to another, and was taken for applied. | The feed is told only once the last exception of that chain is closed. |
| `resolve` said that nothing was done, but had filed a reversal. | A reversal counts although it says `nothing_to_reverse`, and the list of such outcomes lacked that. | The list is gone. After any decline, the command's repeat tells what stands. |
| On a shard with full `account_memory`, `clear` posted no file. | The ledger wanted room for a choice that it does not keep, and `clear` gave up on that answer. | It wants none. A choice that does lack room waits, and stops only finalizing and expiry. |
| After `archive expire`, `--new` posted a row that a capture had paid. | A conflict cannot have been applied, so the command went on without the record. But that has the captures too. | `--new` needs the record, or else a second choice once the exception is `too_old`. |
| A row that conflicted only in its currency was never listed. | The posted row had named no currency, and was taken to match any. | Only an event in its own currency closes such a conflict. |
| A failover or a split made `resolve` blame the archive after a minute. | It compared the archive with a lineage from before the change of epoch. | It reads the lineages again when they do not confirm the archive. |

The same test gave a lead that we confirmed only by reading. Before finalizing, the loser of two operators' race was told that the archive had lost the winner's choice. `resolve` now reads the archive again before it says so.

Another lead has no script. Once, after an expiry and a restore, a resolved row kept `clear` at exit code 1 while no exception was listed. By the code, a row can be `too_old` because the ledger does not confirm the archive's
history, while the list still takes its archived posting for applied.

**Cost.** None.

**Test.** `test_a_row_that_differs_only_in_naming_another_currency_is_listed`, `test_a_row_that_has_only_become_another_exception_is_not_called_applied`, `test_a_reversal_that_finds_nothing_under_its_own_id_is_resolved` and `an_events_own_choice_needs_no_memory`. On real processes, in `testing/regressions`:
`resolve_says_applied_of_a_row_that_was_never_posted.py`, `refused_resolve_files_its_reversal_anyway.py`, `full_shard_stops_every_clearing_file.py`,
`resolve_new_posts_a_captured_row_after_expire.py`, `conflict_in_another_currency_is_never_listed.py` and `split_has_resolve_blame_a_sound_archive.py`.
