# `clockwork lookup` showed lost changes while their shard was idle

Severity: wrong answer. Status: fixed.

**How it showed.** Straight after `recover accept-loss`, with an archive that had no notice, the command reached the cluster and still showed a lost payment. It refused only once the shard had decided something.

**Cause.** A replica whose log ended before the archive did was taken to lag, and so to say nothing.

**Fix.** The command asks for the shard's next entry, which an idle one commits, and compares that. It refuses if a shard that answers does not get there in 2 s.

**Test.** `a_lookup_that_reaches_the_cluster_shows_no_lost_change_although_the_shard_is_idle_since`.

**Cost.** One more call to a replica that lags behind the archive.
