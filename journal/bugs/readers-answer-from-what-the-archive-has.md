# Three readers answer from whatever the archive happens to have

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.**

- With the archiver down, `exceptions --json` said that none was open, and exited with 0.
- After a transfer's `ok`, the payee's list through the answer's slot lacked it, in 10 of 1,339 lists.
- `reconcile --backup` beside a running follower exited with 1 on sound books, in 29 of 40 runs.

**Cause.** Each had its own idea of far enough. The first waited for this machine's clock and then only warned. The second waited for the debit's slot, and the credit comes later. The third did not wait.

**Fix.** A reader names a position in the log, waits for the archive to reach it, and otherwise fails.

- `exceptions` takes the slot of a read. If the archive does not get there, it still prints its table for a person, prints no JSON, and exits with 1.
- An edge takes the present slot of the account's shard, whichever slot `through` names. `lookup` and Python may have no cluster, so they find the account's transfers in that slot and wait for their ends.
- `reconcile` waits up to 10 s for the backup's slot.

**Test.** In `archive/`: `exceptions_says_none_while_the_archiver_is_down.py`, `payees_list_through_a_slot_lacks_the_transfer.py` and `reconcile_fails_beside_a_running_follower.py`.

**Cost.** `exceptions` needs a running cluster, an archiver and an issuer's certificate to succeed. An edge's list with an old slot waits about a second, as `through=now` does. `lookup --through` and Python read the runs that have that slot.
