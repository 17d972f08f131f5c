# An etcd that went back repeated a doubt, and vouches for the first ended the second

Severity: lost data. Status: fixed.

**How it showed.** A tester of the core found it on real processes at d9d9461a. A replica froze during a doubt, having heard the other vouch. The shard went on without it, and then etcd's folders went back to before that doubt.
The replica woke, ended the new doubt with what it had heard, and won an epoch for the second time. The same 1,000 was paid twice.

**Cause.** A doubt in etcd was named by the term and the value, and a rollback repeats both. So does every emptied etcd. The built-in arbiter draws a random name.

**Fix.** The first caller to find a doubt writes a stamp with a random number under the key `doubt-S`, which names the doubt (`etcd/stamp.rs`). A stamp counts only in its term, and while most members show it in the
[runs](restored-etcd-clears-an-old-disk.md) that it names. A write names only the runs that its caller knew when it read, so one that was held up through a rollback leaves the value in doubt.

**Tests.** `an_etcd_that_goes_back_does_not_repeat_a_doubt`, and on real processes `stale_vouch_ends_a_later_doubt.py`.

**Cost.** Each shard has a third key in etcd, and a doubt begins with one more write and read. Whoever finds the doubt first makes that write, even `clockwork status`.
