# Two shards' clocks drifted apart for good after a partition

Severity: wrong answer. Status: fixed.

**How it showed.** In a random script of operators' commands and faults. A spare had a place in one of two shards, and the shards were cut off from each other for 600 ms. Their slot clocks then parted by 65 µs a second,
with no fault left, until a request got an earlier position than one of the other shard that had been answered before it was sent (Rule 14). No balance was wrong.

**Cause.** A router that has lost a shard probes every process for it, its own too, and it never dropped that local target. It asked only as many targets for their clocks as the shard has replicas, in the order of their numbers.
So the idle target took the spare's turn. One shard then counted four voters and the other three, of which its own were the majority, and it followed only itself.

**Fix.** A router asks those that have a place or are members, whatever other targets it has.

**Test.** The scenario `probe-crowds-out-a-clock`.

**Cost.** None is known.
