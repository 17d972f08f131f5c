# One 409 from S3 took a file out of the archive

Severity: lost data. Status: fixed.

**How it showed.** A copy was refused with 409. The archiver went on, and its next start removed the only copy.

**Cause.** Statuses 404, 409 and 412 were all taken to mean that there was nothing to do.

**Fix.** Only a missing object means that. A conflict is tried four times, and is then an error.

**Test.** `test_a_conflict_on_a_copy_loses_no_file`.

**Cost.** None.
