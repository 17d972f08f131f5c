# An archiver or a backup overlooked spares that were added while it ran

Severity: stall. Status: fixed.

**How it showed.** With an archiver running, an operator ran `spares add` and then `shard split`, as the guide says. The archiver read the child, but never told it how far it had got.
With `archiver` in the cluster file, the child would have refused every payment once its feed was full, until the archiver was restarted. A backup that had begun before `spares add` failed at the child.

**Cause.** A reader of the feed looked at the cluster file again only after a round in which no replica had served. A confirmation is sent in one round, so it went only to the spares that were listed at the start.
A backup never looked again.

**Fix.** Each new search for a shard begins with the cluster file as it is then, in a reader and in a backup.

**Tests.** `an_archiver_that_is_older_than_a_childs_spares_tells_them_how_far_it_has_got` and `a_backup_that_is_older_than_a_childs_spares_copies_the_child`.

**Cost.** Each such search opens the cluster file, and reads it only if it may have changed.
