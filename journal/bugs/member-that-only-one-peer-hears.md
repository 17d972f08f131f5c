# A member that only one peer heard stopped its shard

Severity: stall. Status: fixed.

**How it showed.** `cargo xtask sim --seed 61000065 --profile lasting-faults` at 98560f57. One of three replicas could send only to one other. That one, the third and a witness could have served, but the shard stayed sealed.

**Cause.** The plan prefers members, so it kept the two that heard each other, and found no third that heard both. Its second choice left out members that hear too few, and this one heard everybody.

**Fix.** It then also tries without each other member that some node does not hear, and takes that plan if it has `min_copies` members.

**Test.** The scenario `member-that-only-one-peer-hears`.

**Cost.** A few more plans are worked out while a shard is stopped.
