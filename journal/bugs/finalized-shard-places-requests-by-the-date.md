# A shard that was finalized late placed requests by the date

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** The simulator, with seed 100054 on a branch. That run could not be repeated, even at 04778931, so the cause was read from its trace and then staged.

**How it showed.** Shard 1 was down while the upgrade was finalized. Shard 0 made a cold start, whose guess took its slots 4.8 s beyond the date. When shard 1 came back, it gave a request a slot below one that shard 0 had answered 18 ms earlier. Only the order across shards broke (Rule 14).

**Cause.** A calendar begins at the time of its first entry, so that entry must still have a dated slot. Until it was applied, the shard ignored clocks that were far from the date, and placed requests by its own.
Even a request that waited until after the jump kept its old earliest slot, and so went into one of the eight that a sequencer fills late.

**Fix.** In a finalized epoch, a request's earliest slot counts the jump that is to come (`Timekeeper::time_for_requests`). So the first entry is empty, and requests wait for one commit. Where no member is far ahead, as in an ordinary upgrade, nothing waits.

**Rejected, by reasoning.** To close no slot while another shard is far ahead would keep the calendar from ever beginning.

**Test.** The scenario `rule-14-shard-is-finalized-after-a-cold-start`.
