# `clockwork lookup` showed the changes of an earlier restore

Severity: wrong answer. Status: fixed.

**How it showed.** A backup was restored, and the archive went on with that cluster. Then the backup was restored again, and the archive was not told. Until the archiver had run, the command reached the new cluster and
still showed what the one before had decided.

**Cause.** It refused only if the new cluster came from the archive's own, and took any other for a stranger's.

**Fix.** It refuses too if the new cluster comes from a forebear of the archive's.

**Test.** `a_lookup_that_reaches_the_cluster_shows_nothing_of_an_earlier_restore_of_the_same_backup`.

**Cost.** None.
