# Early payments make a new shard refuse its open purchases

Severity: wrong refusal. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A new cluster got 500 authorizations before its first account. After an expiry of the archive and the first `clear`, the rows and reversals of open purchases were `too_old` for good.

**Cause.** A shard that has no account needs no fence, and noted that when the general way decided a change. The payments had made the first table of IDs, so the first opening took the short way, which noted nothing. The shard then passed for one from release 0.3. The test that compares the two ways sent only authorizations both ways, and began with mixed traffic.

**Fix.** Under rules 11 a shard without accounts notes it as each entry begins, before either way is chosen. Entries of rules 10 replay as they were decided.

**Tests.** `clearing/early_payments_make_a_new_shard_refuse_its_open_purchases.py`. `the_short_way_leaves_what_the_general_way_leaves_from_a_shards_first_entry_on` sends 64 seeded histories both ways, openings too, and compares the answers, the fence, the feed and the checkpoint after every entry.

**Cost.** One comparison for each entry.
