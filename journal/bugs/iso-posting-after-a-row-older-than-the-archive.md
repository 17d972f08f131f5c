# A purchase was posted again if its row was forgotten, and older than the archive

Severity: wrong money. Status: fixed.

**How it showed.** A row was posted, an archive was begun later, and the ledger forgot the row. A repeat with a new time, or an 0220 that had only the hold's retrieval number, was then posted too. The developer of the edge found it by reading.

**Cause.** The archive had to reach back only to the message's own time, although the row of such a message may be half a year older. The ledger took its word for all of that time.

**Fix.** An archive that began within that half year says so, and the ledger then goes by [the names of forgotten rows](iso-posting-after-its-forgotten-row-without-an-archive.md) as well. A repeat with such a name gets `91`, and such an 0220 `94`.
The names include the hold's retrieval number alone, for an 0220 that has another amount and says that it was authorized. Beyond those names it is [still open](iso-repeat-after-its-forgotten-row.md).

**Test.** `a_posting_is_refused_after_a_row_that_is_forgotten_and_older_than_the_archive` and `an_archive_says_whether_it_began_within_the_half_year_before_a_repeat`.

**Cost.** Until an archive that began late is half a year old, another sale with such a name is refused too, and moves its money only with its own row.
