# An archiver that is cut off from only some shards keeps them

Severity: stall. Status: fixed on 2027-01-08.

**Closed:** [each archiver now lists the shards that it cannot reach](../decisions/remaining-stalls.md). The rest of this entry describes the bug as it was found, by reading.

**What happens.** An archiver falls silent only if no shard answers it, and the shards are divided by rank alone. So one that reaches the archive and some shard keeps a shard that it cannot reach, although another archiver could.

**To whom.** The accounts of that shard. Their lookups and late requests get `archive_behind` or 503. With `archiver` in the cluster file, their payments are refused once the feed is full, which takes the time that `init` named.
Without that key the shard's archive gets a gap. The other shards go on.

**What an operator can do.** `ClockworkArchiveBehind` fires after about three minutes, and `ClockworkFeedUnarchived` when a quarter of the feed waits. `clockwork status` names the shard, and its archiver logs `still trying`.
Stop that archiver, or mend its network. The others take its shards at once.

**Why it is open.** An archiver cannot tell a dead shard from one that only it cannot reach. If it fell silent for either, one dead shard would silence them all. Each member would have to list in the manifest the shards
that it cannot reach, and the division would have to go by those lists. That changes the manifest and when terms end, and has not been tried.
