# A backup under clock skew separated clearing's markers from their rows

Severity: wrong money. Status: fixed.

**How it showed.** After a restore, 2,496 of 102,400 rows were posted twice and 2,867 never.

**Cause.** A backup ends at one slot, and `clear` ordered claim, rows and finish by real time, across shards.

**Fix.** Between those steps it waits until every shard has answered a read at or after the latest slot so far (`clear/barrier.rs`).

**Test.** `command_line/clear.rs`, which checks the order of slots in the feed.

**Cost.** Two more rounds of reads for each batch, one read to each shard, and so every shard must serve. Under skew each step waits for the slowest
clock. Up to 16 batches then share a wait, and a kill can leave that many in doubt. With the other new markers, one file's top speed
[fell](../decisions/clearing.md#measured) from about 67,000 rows a second to 25,000.
