# Shards that lagged behind the wall clocks parted whenever they lost touch

Severity: wrong answer. Status: fixed.

**How it showed.** 45 s after the last fault of a clock, slot clocks still lagged by 0.2 s. A pause of one replica then put two shards 12 ms apart, and 1,507 requests were placed before an answer of the
other shard. No answer depended on it.

**Cause.** Shards make up a lag by 1 ms a second, so as to stay together. But a node that heard no other shard, however briefly, was pulled by a quarter of the lag each second, which is 50 ms a second.
That was found by reading, and the simulator shows it. The original run was not replayed.

**Fix.** In a cluster with several shards the slow rate always applies. A lag still takes minutes to make up, but it no longer makes a lost contact worse.

**What was rejected.** A faster rate parts the shards by itself, because each reads the others' clocks only ten times a second. A step would have to be taken by all in the same half millisecond.

**Test.** The scenario `lagging-shards-part-when-they-lose-touch`.

**Cost.** A shard that is cut off from the others keeps its lag, of at most 1 s, for longer. A pause during the catching up was [a bug of its own](lag-parts-shards-long-after-its-fault.md).
