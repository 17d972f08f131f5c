# A node's files could be read by every local user

Severity: security. Status: fixed.

**How it showed.** By reading: they had mode 644. In a data folder that had been made with mode 755, anybody could read the log and the hash key.

**Cause.** Only the folders that the node made itself were private.

**Fix.** Every file is created with mode 600, which costs nothing.

**Test.** `what_is_in_a_real_folder_is_for_its_owner_alone`, in `storage`.
