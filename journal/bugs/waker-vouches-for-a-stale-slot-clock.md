# A replica that is paused at work vouches for its stale slot clock

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** A review of the code traced it, and an independent test on real processes showed it in 30 of 57 rounds. It is the "second way" that [the check before release 0.5](paused-shard-wakes-with-nobody-to-ask.md) could not explain.

**How it showed.** Both replicas of shard 1 were paused, one of them in the middle of an iteration. Shard 0 made a cold start, answered and stopped. The replicas woke 35 ms apart, and shard 1 answered about 9,000 slots too low, with the voters in reach.

**Cause.** The first replica had seen the mark, and was waiting out its 50 ms before it jumped. The second woke and finished its iteration, so it sent a heartbeat before it had looked at the time. That offered its stale clock as a member's, and the first gave up its jump.
There are two such heartbeats. One is made after the pause, by a process that has not noticed it. The other was made before, and waited in the sender. It passed because its delay counted in its favour.

**Fix.** A node looks at the time before it makes a datagram. And a reading ends a waking only if its round trip was short, which shows that it was made just now.
A suspension that the host knows of now counts as a pause too.

The review also proposed that no peer should overrule a mark that is ahead. That would not be enough, as after a long pause a stale clock has passed the mark and is still short of the slots that were used. It would also make a waker jump beyond running shards, whenever a guess that nobody used has raised the mark.

**Tests.** The scenarios `rule-14-waker-vouches-for-a-stale-slot` and `rule-14-heartbeat-from-before-a-pause-vouches`, with the new command `pause-at-work`. They replace the script `replica_paused_at_work_vouches_for_a_stale_slot.py`, which has to catch a thread by chance.

**Cost.** One comparison for each datagram.
