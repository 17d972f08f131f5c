# A busy system was taken for a faulty one

**Cause.** A queue, a distance or a joiner's copy delays answers just as a faulty machine does. Evicting, repeating or throttling then added work, which confirmed the diagnosis. Some joiners could never catch up at all.

**What holds now.** A member is slow only if it fails to carry a load that its shard has carried before. Waits before repeats grow, and [a joiner may delay requests only so far](../../docs/internals/protocol.md#coming-back).

## The bugs

- [A bulk load had a healthy replica evicted as slow](../bugs/bulk-load-looks-slow.md)
- [A joiner throttled its shard to nothing](../bugs/slow-copy-stops-payments.md)
- [A recruit kept changing its source, and began its copy again each time](../bugs/copier-keeps-changing-its-source.md)
- [A joiner whose copy outlasted its source's log copied for ever](../bugs/joiner-never-catches-up.md)
- [A joiner whose source had no spare disk got in only when the load fell](../bugs/recruit-of-a-source-without-room.md)
- [A joiner with slow rounds of fetching was invited again and again, and never admitted](../bugs/faltering-joiner-is-never-admitted.md)
- [A parent kept stopping for a recruit with a slow disk](../bugs/slow-recruit-stops-the-parent.md)
- [A quota took the distance between sites for a queue](../bugs/quota-takes-distance-for-a-queue.md)
- [A replica that was slow once was kept out ever longer](../bugs/slow-once-stays-out-ever-longer.md)
- [A replica without requests of its own excused a slow peer](../bugs/idle-sequencer-excuses-a-slow-peer.md)
- [A router that woke from a pause could stay deaf for as long again](../bugs/paused-read-doubles-the-pause.md)
- [A split never ended if the parent had no room for a backlog](../bugs/split-of-a-parent-without-room.md)
- [An epoch left out the joiner that it was sealed for](../bugs/joiner-is-forgiven-by-one-member-only.md)
- [Archivers starved each other in a far bucket](../bugs/archivers-starve-each-other-in-a-far-bucket.md)
- [Behind many routers, an overloaded shard answered nothing in time](../bugs/many-routers-queue-past-every-deadline.md)
- [Gateways' repeats kept routers overloaded after a stall](../bugs/repeats-keep-routers-overloaded.md)
- [Overloaded replicas took turns, and no epoch lasted](../bugs/overloaded-replicas-take-turns.md)
- [Witnesses kept changing after a zone was lost](../bugs/witnesses-churn-after-a-zone-is-lost.md)
