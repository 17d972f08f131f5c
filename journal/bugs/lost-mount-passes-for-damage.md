# A mount that had lost its server passed for a damaged disk

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent reading of the rule that every unlisted error of a read is damage.

**How it showed.** With `EHOSTDOWN` injected into a read of the log, a recovery called a sound folder damaged. A node gives such a folder up. It was not staged on a real mount.

**Cause.** The list of errors that are no damage lacked most of those for a lost connection, and those for a key that has expired.

**Fix.** They are listed. Such an error stops the node, and leaves its folder alone.

**Tests.** `a_mount_that_has_lost_its_server_or_its_key_is_no_damage`.

**Cost.** None.
