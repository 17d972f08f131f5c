# An archiver that wakes from a freeze ends with an error, or brings back a file that has expired

Severity: wrong answer. Status: fixed on 2027-01-08, before any release.

**How it showed.** One of three archivers was stopped between writing a private file and reading it back. When it woke, it exited with "another process writes to ...; stop one of the two".
In a test, a keeper that was frozen as it published wrote its file again after `archive expire` had removed that day.

**Cause.** The next term's keeper had swept the private file away, and only one kind of error made work begin again. And a late copy of a published file relies on finding its name taken, which expiry undoes.

**Fix.** Any error in a term that has ended makes the work begin again. A writer whose publishing was overtaken looks at the horizon, and removes the file if that has passed it.
One that is killed in just that moment leaves the file until the next `archive expire`.

**Tests.** `work_begins_again_if_its_files_are_swept_away_with_its_term` and `a_frozen_keeper_brings_back_no_file_that_has_expired`.
