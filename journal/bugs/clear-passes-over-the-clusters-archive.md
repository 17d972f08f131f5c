# Copied rows were posted again although the cluster had an archive of them

Severity: wrong money. Status: fixed.

**How it showed.** A row of a cleared file was copied into another of 101 rows. The run could not read the feed and had no `--archive`, so it posted the row again, with exit code 0.

**Cause.** `clear` read only an archive that it was given, and did not say that it had done without one.

**Fix.** Where the feed does not reach back to the first long file, it reads the archive that the cluster file names. If that fails, a new file is refused.

**Test.** `test_a_long_file_is_compared_with_the_archive_that_the_cluster_file_names`, in `testing/end_to_end/test_clearing.py`.

**Cost.** On such a cluster each file takes a search of the archive, and needs `--skip-errors` while that cannot be read. A file that has been begun goes on without it, with a warning.
