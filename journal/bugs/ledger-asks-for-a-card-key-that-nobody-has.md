# A change of the card key could leave the ledger with a key that nobody has

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of power cuts, and in its second form by one of the operator's tools.

**How it showed.** `card change-key` had renamed its file into place when a `card link` read it, and linked a card under the new key. The host then lost power, and the old file came back. That card was lost, and
no card could ever be linked again, as the ledger asked for the lost key. Two `change-key` at once did the same with no fault.

**Cause.** A file shows before it is saved, and only its writer saw to the saving. A `cp` to another host does not even do that. And a change read and replaced the file without a lock.

**Fix.** Whoever reads a card key syncs the file and its name before using it (`durable::read`). A change locks the file. A new key's file also appears whole or not at all, where a cut could leave an empty one.

**Rejected.** Letting only `change-key` register a key would leave a killed command's key unregistered for ever. A lock alone ends with a killed writer. Our first try locked the key's folder, and waited for ever beside `dev`, which locks that too.

**Test.** `commands_sync_the_names_of_the_files_and_folders_that_they_make`, `changes_at_the_same_time_each_leave_their_key_in_the_file`, and in `testing/regressions/`: `power/cut_during_change_key_leaves_a_key_that_nobody_has.py`
and `cards/two_change_keys_leave_a_key_that_nobody_has.py`.

**Cost.** Two syncs for each reading of the key. A cluster that has already lost a key is not mended.
