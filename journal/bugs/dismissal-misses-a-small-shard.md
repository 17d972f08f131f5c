# A dismissal missed a small shard, which then posted the row

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of the operator's tools, on real processes. It takes no fault.

**How it showed.** One shard had been split several times. `resolve --dismiss` of an unknown card's row exited with 0. The card was then linked to an account of the smallest shard, and the row came again and was debited.

**Cause.** A gateway does not know which shard has an account, so the commands found the shards by reading accounts 0, 1, 2 and so on. They stopped after 32 for each shard found, which assumes shards of one size.
One that is five splits deeper than the rest was missed up to one time in three, and then at every run. Binding and the wait for the archive used the same search.

**Fix.** From rules 11 on, a read of the lineage can ask for the shard's buckets. The search ends only when the shards that have answered cover every bucket.
Before finalizing, the shards do not tell, and it tries 32,768 accounts, which misses the smallest possible shard with a chance of e^-32.

**Tests.** `splits/dismissal_misses_a_small_shard_and_its_row_is_posted.py`.

**Cost.** With even shards the search is shorter than it was. Before finalizing it is 32,768 reads.
