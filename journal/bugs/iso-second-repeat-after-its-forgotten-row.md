# Without an archive, the second repeat with a new time was posted after a row that was forgotten

Severity: wrong money. Status: fixed.

**How it showed.** A sale's message was lost, and its row was posted and forgotten. Its first repeat [got `91`](iso-fresh-repeat-after-its-forgotten-row.md). The next came 15 s later, with a new time again, and was posted beside the row.

**Cause.** It was given the first repeat's ID. That was over 10 s old by then, so it seemed to have kept its original's time.

**Fix.** An ID that two repeats with different times have been given is never taken to have kept its time.

**Test.** `every_repeat_with_a_new_time_is_refused_without_an_archive_after_its_row_is_forgotten`.

**Cost.** On a card that has forgotten a row, such a network's repeats of a lost message get `91` until the edge has an archive, as the guide already said.
