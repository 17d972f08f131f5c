# On a blank host, the package's user cannot restore

Severity: wrong advice. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the package and its host, on real processes.

**How it showed.** Step 3 of a restore runs `restore --name` as the user `clockwork`. On a host that had only the package, it failed with "Permission denied".

**Cause.** Neither the package nor a step of the manual gives that user `/var/lib/clockwork` before the restore.

**Proposed fix, untried.** Have the package make the folder.

**Tests.** `package/restore_as_the_packages_user_cannot_make_its_folder.py` is expected to fail.
