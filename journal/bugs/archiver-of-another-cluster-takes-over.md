# An archiver of another cluster ended the right one at each start

Severity: stall. Status: fixed.

**How it showed.** It was found by reading.

**Cause.** It wrote the manifest, which in a bucket is the takeover, before it checked the cluster.

**Fix.** Every check comes before the first write.

**Test.** `an_older_manifest_and_another_clusters_writer_are_refused_before_anything_is_written`.

**Cost.** None.
