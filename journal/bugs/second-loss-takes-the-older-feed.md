# A shard let its witness go while the older feed was on one disk

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the known limits: `testing/regressions/known/second_loss_takes_the_older_feed.py`.

**How it showed.** A replica lost its disk and rejoined. Both replicas served and no witness stood in, so the other's disk was replaced too. The feed then had
20,000 of 800,000 payments.

**Cause.** A joiner fetched only the feed of the witness's stretch before its admission, as the retired replica was taken to keep the rest. That replica may be
destroyed, or be the joiner itself. The rest came later, at an eighth of the rate.

**Fix.** While a witness stands in, a joiner is ready only once it has all the feed that no archiver has confirmed, and fetches that at the whole rate. The wait
ends at once if a member is silent, cut off or unhealthy, as when the witness is full. Stopping payments would make no copy sooner.

The first attempt only widened the existing wait, and the script still lost the feed. That wait needs a retired replica, and one whose disk is seen to be blank
is released within a second. It would also have stopped payments if the witness had failed meanwhile.

**Tests.** The scenario `second-loss-takes-the-older-feed`. Two more show that the wait costs no payment: `witness-dies-while-a-joiner-fetches-the-feed` and
`source-is-lost-while-a-joiner-fetches-the-feed`. No model changed, since a joiner only says later that it is ready.

**Cost.** A witness stands in for longer, by the time of that fetch. With `archiver` that is about one file. Without it, it is the whole feed: about two minutes
for 50 GiB at the default rate.

[One restart during the fetch](restart-during-the-fetch-frees-the-witness.md) ends the wait, but no longer the recovery.

**What no fix can change.** With two replicas, the older feed is on one disk from the first loss until the fetch ends. A second loss in that time is beyond f,
and takes it. Where no witness can stand in, the new replica takes requests meanwhile and is `fetching`, `status` says to erase no disk, and `clockwork wait` does not end.
