# A bucket's folder marker was a notice for ever

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of what other tools do to a bucket: `testing/regressions/outside/folder_marker_in_a_bucket_is_a_notice_for_ever.py`.

**How it showed.** After pyarrow had removed a notice, `clear`, `exceptions` and `lookup` failed for good. `backup` likewise refused a prefix that had only its marker, and a new volume that had only `lost+found`.

**Cause.** Such tools keep a folder as an empty object whose name ends with a slash. The library drops the slash, so it was listed as a file that could not be removed. Any name in that folder was a notice.

**Fix.** A bucket lists no empty object, as no file of ours is empty. Only a file with a notice's name is a notice. A folder with only `lost+found` is empty.

**Test.** `test_a_folders_marker_is_neither_a_notice_nor_a_backups_file`, in `testing/end_to_end/test_bucket_faults.py`, and `a_new_volume_is_empty`.

**Cost.** None.
