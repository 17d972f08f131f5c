# With an older manifest put back, the archiver published changes twice

Severity: wrong answer. Status: fixed.

**How it showed.** Queries summed to 890 where the balance was 940.

**Cause.** The archiver looked at the published files only if there was no manifest at all.

**Fix.** It refuses to start if a file begins after all that the manifest lists. Adopting such files was rejected: nothing says whether others between them were taken away, or a gap was accepted.

**Test.** `an_older_manifest_and_another_clusters_writer_are_refused_before_anything_is_written`.

**Cost.** Each start lists the published files.
