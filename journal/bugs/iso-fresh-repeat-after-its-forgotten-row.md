# Without an archive, a repeat with a new time was posted after a row that was forgotten

Severity: wrong money. Status: fixed.

**How it showed.** A sale's message was lost, and its row was posted and forgotten. Its repeat then came with the present time, and was posted too.

**Cause.** Only an edge with an archive had such a repeat checked.

**Fix.** On a card that has forgotten a row, it gets `91` until its field 7 is over 10 s old, as where names have been dropped. [One that is held up](iso-repeat-after-its-forgotten-row.md) is left.

**Test.** `a_repeat_with_a_new_time_is_refused_without_an_archive_after_its_row_is_forgotten`.

**Cost.** There the repeat of a lost message waits up to 10 s, and a network that gives each repeat a new time needs an archive. That now holds only [where the names of rows have been dropped](iso-posting-after-its-forgotten-row-without-an-archive.md).
