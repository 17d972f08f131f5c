# A retired replica dropped the entries that it had fetched, and a lost feed kept a hole

Severity: lost data. Status: fixed.

**How it showed.** A tester of [the fix for former members](former-members-drop-what-the-feed-needs.md) found it on real processes, in three runs of three. A retired replica fetched the entries that a dead witness had missed, was counted as their second copy,
and died. The only feed was lost. The replica returned after 40 epochs, dropped those entries and erased its folder, so the feed kept a hole.

**Cause.** Once the shard was whole, the configuration kept only the cut at which that replica had left. Nothing vouched for what it had fetched since.

**Fix.** The configuration also keeps the last entry with which a retired node was counted, until it is listed again or a loss is accepted (Rule 9).

**What failed.** At first that was kept only for former members. Another tester found the same hole with a replica that the first epoch had left out.

**Tests.** `so_does_a_replica_that_the_first_epoch_left_out`, `a_former_member_keeps_the_entries_with_which_it_was_counted_however_late_it_returns`, and on real processes `retired_replica_drops_what_it_fetched.py`.

**Cost.** A configuration has one more field, which is nearly always empty.
