# Two backups to one prefix both succeeded, and one or both were gone

Severity: lost data. Status: fixed.

**How it showed.** Both found the prefix empty. One manifest replaced the other, or one backup removed a part that the other needed.

**Cause.** A bucket has no lock, and the manifest's write had no condition.

**Fix.** A backup first creates the file `claim`, on condition that there is none. Its manifest is created in the same way.

**Test.** `test_of_two_backups_that_find_a_prefix_empty_only_one_succeeds`.

**Cost.** One small file. It takes a store that honours conditional writes.
