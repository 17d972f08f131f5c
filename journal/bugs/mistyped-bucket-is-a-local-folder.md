# A backup to a mistyped bucket stayed on the local disk

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of what other tools do to names and buckets: `testing/regressions/outside/backup_to_a_mistyped_bucket_stays_local.py`.

**How it showed.** `backup --to s3:/ledger/tuesday`, as a path library writes it, exited with 0. The unencrypted ledger was in a folder named `s3:`.

**Cause.** Whatever lacked `://` was a folder.

**Fix.** A path is refused if any part of it ends with a colon or begins with `s3:`. Every part counts, since a path library, and our own cluster file, may put a folder in front. Archives go through the same function.

**Rejected.** Taking it for the bucket that was probably meant. That would send an archive which is already in such a folder somewhere else.

**Test.** `a_mistyped_bucket_is_no_folder`, in `crates/place/src/lib.rs`.

**Cost.** A folder with such a name must be renamed.
