# An `archive expire` that was killed leaves the index of expired changes on the disk

Severity: wrong answer. Status: fixed on 2027-01-08, before any release.

**Cause.** It removes the files that it has unlisted only at its end. A second run did not know of them, and said that all was gone. They stayed until some archiver came or went.

**Fix.** It ends by beginning a new term, in which the keeper sweeps. If there is no archiver it sweeps by itself. That costs the archivers the merges that were under way.

**Test.** `an_expiry_that_is_run_again_removes_what_a_killed_one_has_left_unlisted`.
