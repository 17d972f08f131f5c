# Overloaded replicas took turns, and no epoch lasted

Severity: stall. Status: fixed in simulation. Date: 2027-01-08.

On 99 noisy machines of one core each, an overloaded shard of release 0.2 had three epochs a second for minutes, and decided almost nothing.

**Cause.** The back-off promised progress because the members can only get fewer, down to one that waits for nobody. Witnesses broke that argument. The witness evicted the only replica for its silence,
and went on with the other, which got the same backlog and fell silent in turn.

**Fix.** An epoch with a witness that ends young, for a silence, doubles the time for which the next one's members wait for each other, up to `hung_after`.

We first doubled only the count of missed frames, and the scenario still failed, twice. The witness had given the replica up before it learned of the epoch. When that was mended, it sealed after 50 ms because
the replica "did not begin" the epoch. Both now follow the same limit.

We chose not to double the patience of a whole shard. Evicting one of its replicas is covered by the back-off, and every later crash would cost more.

**Cost.** After such a spell, a real crash of the last replica is noticed up to 0.8 s late, for at most 40 s.

**Test.** The scenario `overloaded-replicas-take-turns` had an epoch every 80 ms without the fix. The run on real machines was not repeated.
