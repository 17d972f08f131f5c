# An archiver that woke from a freeze took a healthy one for silent

Severity: operating. Status: fixed. Date: 2027-01-09.

**Found by** our own end-to-end test, `test_archivers_divide_the_shards_and_one_that_is_frozen_is_replaced_and_publishes_nothing_twice`, with a bucket on a busy machine.

**How it showed.** A second after it woke, an archiver took the other off the list. That one joined again, so only the work under way was done twice.

**Cause.** It dated what it read by the moment at which the read began. It had been frozen within that read, so a fresh commit seemed 15 s old. A slower refresh, from [another fix](one-bad-listing-deletes-listed-files.md), had made that likelier.

**Fix.** A commit is dated by the end of the read. The regular look at the others' commits also takes only one call now, unless there is a new one.

**Test.** That same test, which meets it only by chance.

**Cost.** None.
