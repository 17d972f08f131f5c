# A paused shard that does not learn the mark can still answer in slots that another has passed

Severity: wrong order. Status: open. Date: 2027-01-10.

**Who found it.** The model and the simulator, during [the fix for paused shards](paused-shard-reuses-slots.md).

**How it shows.** Every replica of shard 1 is paused, while shard 0 makes a cold start, answers and stops. Shard 1 wakes, and answers about 10 s of slots too low, until it has passed them or hears shard 0 again.
No money is wrong, and each shard's own order holds. Release 0.4 holds, as its slots follow the wall clocks. The simulator shows it with one of these as well:

- Shard 1 reaches neither the voters nor a member of another shard for half of `hung_after`. Nothing that it hears then knows of the cold start.
- `crash_after` has been raised above 250 ms, and the pause is shorter than that. A member does not listen after such a pause. Until it next hears shard 0, it is behind even if that still runs.

**It also happens with the voters in reach.** [The check before the release](../runs/check-before-release-0.5.md#a-paused-shard-still-breaks-the-order) saw that on real processes, at the default timing. It took half of the rounds once a reply of shard 0 from before its cold start could wait in the paused shard's socket.
The waker did jump to its guess. But that reply counted as heard after the waking, so `SlotClock::steer` took the clock back to it while the member still listened. A member now drops what it heard before the jump.
In runs side by side, that took the bad rounds from 9 of 12 to none, and none of 12 was bad with a `crash_after` of 200. No test in CI guards it.
**With the replicas woken 35 ms apart, it went from 9 of 12 to 1.** So there is a second way, which we have not traced. One such round was too quick for any jump.

By reading, the same holds if the machines were suspended, so that their monotonic clocks show no pause, or if the shard was paused before it had learned that an upgrade from 0.4 was finalized. We have tried neither.

**What was considered.** A shard that waited for the voters without a limit would be safe, as the model shows. But a whole shard serves without them, and payments would stop for the sake of an order on which no answer depends.
A cold start could listen for as long as `crash_after`, which would add that time to every such outage. Or a member could ask the voters after every pause of 250 ms. With the voters away, a pause within `crash_after` would then cause refusals, against another promise. Neither was built.

**Since release 0.5,** [the second way](waker-vouches-for-a-stale-slot-clock.md) and [the long `crash_after`](pause-within-crash-after-hides-a-cold-start.md) are fixed. A suspension that the host knows of counts as a pause. What remains is the shard that can ask nobody, and a suspension that a hypervisor hides.

**Tests.** The scenario `paused-shard-wakes-with-nobody-to-ask` is expected to fail.
