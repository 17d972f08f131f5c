# `move` stopped a node before it found that it could not write a new key

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the check that commands make before they stop a process.

**How it showed.** The node's key had been taken to its host, and `holders/` was read-only. `move` drained and revoked the node, wrote the cluster file, and then failed.

**Cause.** The check left out every file that did not exist.

**Fix.** It tries to write beside such a file too.

**Tests.** `operating/move_drains_and_then_cannot_write_a_missing_key.py`.

**Cost.** None.
