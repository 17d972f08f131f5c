# A backup took another history's word that its log was whole

Severity: wrong answer. Status: fixed.

**How it showed.** A backup had chosen its slot, and had yet to fetch the end of a shard's log, when that shard accepted a loss. It exited with 0, with lost changes and without the rest of their history up to its slot.
In the staged case that rest was only a read. With a longer log it has changes too, and the backup is the ledger of its slot in neither history.

**Cause.** An entry beyond the backup's slot shows that no other is still to come. It was dropped without the check that it follows what had been copied.

**Fix.** It is checked like the others, and the backup fails.

**Test.** `only_an_entry_that_follows_the_copy_shows_that_it_is_whole`.

**Cost.** None.
