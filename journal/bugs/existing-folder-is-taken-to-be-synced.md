# A folder that existed was taken to be durable

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Found by** an independent test with power cuts: `testing/regressions/power/killed_archiver_leaves_a_day_that_a_cut_takes.py`.

**How it showed.** An archiver was killed between making a day's folder and syncing its name. Later runs published into it, and a power cut took the whole day. It needs a file system that keeps only what POSIX promises.

**Cause.** `durable`, `place` and `storage` each had a function that made folders, and each returned at once if the folder was there.

**Fix.** `crates/durable/src/folder.rs` is now the only one, and syncs the name whether the folder is new or not. A place does that once in each process for each of its folders.

**Rejected.** Syncing every folder up to the root. Each is synced before the next is made, so only the innermost that exists can be in doubt, and the outer ones are often closed to us.

**Test.** `a_folder_that_a_killed_writer_has_made_is_synced_before_it_is_used`, in `crates/place/src/folder.rs`. Only the script cuts the power.

**Cost.** A few syncs at each start.
