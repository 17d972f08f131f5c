# After a restore, `clear` exited with 1 and nothing was listed

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** A tester's lead, which spoke of an expiry and a restore. Three orders of a backup, resolutions and an expiry did not show it, but a restore across an epoch that the archive had not seen did.

**How it showed.** A row was `too_old`, since nobody could tell whether the restored ledger has the posting that the archive shows. Its exception was not listed, so a payment that had been lost would have reached nobody.

**Cause.** Late requests do not believe the archive's unconfirmed changes, but the list closed exceptions with them.

**Fix.** An unconfirmed posting or resolution closes no exception that the ledger has recorded since. And `clear` reports a `too_old` row as `resolved` if the archive shows that its shard has since said so.

**Tests.** `test_a_posting_that_the_archive_cannot_confirm_after_a_restore_closes_no_later_exception`.

**Cost.** If only one shard has unconfirmed changes, the list doubts every shard's up to that slot.
