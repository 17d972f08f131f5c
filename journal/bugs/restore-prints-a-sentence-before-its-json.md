# `restore --json` printed a sentence before its JSON

Severity: false report. Status: fixed.

**How it showed.** A script that restored a cluster with an archive could not parse the output, although the restore had succeeded.

**Cause.** The words about the archive's notice went to standard output.

**Fix.** They go to standard error, with the log.

**Test.** `a_restore_that_tells_the_archive_prints_only_json`.

**Cost.** None.
