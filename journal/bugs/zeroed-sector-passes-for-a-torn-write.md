# A zeroed sector of the last batch passed for a torn write

Severity: lost data. Status: fixed.

**How it showed.** The last member answered a payment, and was killed two seconds later. One sector of that batch was zeroed. The shard started by itself without the payment.

**Cause.** A last batch with a sector of zeros is just what a write leaves that was cut off, so recovery erased it.

**Fix.** A member whose log has been idle for 10 slots writes an empty batch, so the answered one is no longer the last. And once the ring has come round, zeros are damage
wherever they are: recovery erases a torn batch with sectors that are stamped for the lap before.

**Tests.** The scenarios `zeroed-sector-passes-for-a-torn-write` and `old-sector-passes-for-a-torn-write`, and `zeros_in_the_last_batch_are_damage_once_the_ring_has_come_round`.

**Cost.** One more sync and 4 KiB of log after each burst. A request that comes during that sync waits for it.

**What failed.** At first zeros in a later lap were always damage, and the log's model test showed that a checkpoint can skip a batch that is never written. Recovery now stamps those pages.

The first lap was fixed later, in [torn-write-in-the-first-lap](torn-write-in-the-first-lap.md).
