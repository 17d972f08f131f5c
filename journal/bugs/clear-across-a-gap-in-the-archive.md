# A purchase was posted again if its 0220 fell into a gap of the archive

Severity: wrong money. Status: fixed.

**How it showed.** An 0100 was archived, the archiver was killed, the 0220 was approved, and the cluster was restored from a backup. `clear --archive` then posted the purchase's row, and exited with 0.
A tester of the operator's tools found it on real processes.

**Cause.** History that had a row's authorization was taken to have all that followed it. But an archive still returns what lies before its gap, and so does a search of a feed that has had to skip ahead.

**Fix.** The authorization counts only if it was decided after the latest gap (`begins_among` in `clear/completions.rs`). Otherwise the row is `unchecked`.

**Test.** `an_authorization_from_before_a_gap_does_not_show_that_nothing_has_been_posted`, in that file.

**Cost.** After a gap, the rows of all earlier holds that have ended need a decision by hand, unless their postings are in the archive.
