# One restart ended a blank replica's recovery before it had the older feed

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for the older feed](second-loss-takes-the-older-feed.md).

**How it showed.** The witness was restarted while a blank replica fetched the older feed. That replica was admitted at once, was `serving` and passed `/readyz`.
The other's disk was then replaced, which left 367,400 of 800,000 payments in the feed.

**Cause.** One event, the admission, meant two things: that payments need this replica, and that its recovery is over. A silent member rightly brings on the first.
With it came the second, so the fetch fell to an eighth of its rate, and the replica said that it was ready.

**Fix.** A recovery ends with the fetch. A member that lacks unarchived feed goes on at the whole of `copy_bytes_per_s`. While another member has that feed, its state
is `fetching`, and `/readyz` says 503. So a restart neither lengthens the time in which the feed is on one disk, nor hides it. This also holds in a cluster without
spares, which the earlier fix did not reach. If the source is down, the replica is ready, as it may be the only one, and the source is then the one that is not.

**Rejected.** We first meant to take the admission back when the witness returns. But a witness has none of the older feed, so that would add no copy. It would cost
two more changes of epoch, and the shard would still look mended while the witness restarts. Making the joiner wait for the witness would stop payments.

**Tests.** The scenario `restart-during-the-fetch-frees-the-witness`, which fails with the fix taken out, `a_new_disk_is_reported_as_short_until_it_has_the_feed`, and
`membership/restart_during_the_fetch_frees_the_witness_early.py`. Two scenarios need a fetch that is still under way after some seconds, and now have a longer feed.

**Cost.** A serving replica and its source do up to eight times as much copying at once, for an eighth of the time. Whatever waits for `serving` or for `/readyz` waits
for the fetch. A second loss during the fetch still takes the older feed, which [no fix can change](second-loss-takes-the-older-feed.md).
