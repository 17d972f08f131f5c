# A retired witness could not stand in again

**What was left of this has [since been fixed](retired-witness-without-room.md).**

Severity: stall. Status: fixed.

Of three replicas one was destroyed, and another was paused and returned. The logs went round, and the witness was destroyed. The second spare could not stand in, and the shard stopped until `replace_after_millis`.

**Cause.** That spare was still retired, and could skip only to what every retired replica reports. A destroyed one reports nothing.

**Fix.** A retired witness is released when the member witnesses have all of its stretch, and the plan prefers the witness that reaches furthest back.

If the retired witness has a part of the log that no member witness has, it must keep that, since the silent replica may only be paused. So it now goes on following the log, and can stand in at once. If it
was away until no log continues its stretch, the stopped shard recruits it after a second instead of `replace_after_millis`, and serves again when it has copied the shard.

A spare without room for a replica cannot be recruited. So while it is retired, the members keep the entries that it lacks in their backlogs, up to as much as its log could take. It fetches them when it returns.
No list and no promise rests on those files, and they never slow the shard.

**Tests.** The scenarios `retired-witness-waits-for-a-destroyed-replica`, `covered-witness-is-released`, `retired-witness-has-the-only-stretch`, `retired-witness-misses-its-successor` and `witness-without-room-misses-its-successor`.

**Cost.** A member serves its log to each retired witness, whose ring goes on filling. A replica that was only paused may lose its place early. Members write their logs twice while a retired witness without room is away.

**What is left.** No member may have such a backlog: it had no disk to spare, has restarted or served a joiner since, or the witness was away for more than its log could take. The shard then waits for the absent replica, the other witness or another spare.
The scenario `witness-without-room-misses-every-log` is expected to fail.

The witness cannot simply start afresh. Say that the silent replica R and the silent witness are only paused. The entries of the first witness's stretch are on the f member replicas and on that witness, and nowhere else.
If it drops them and those f machines are destroyed, R cannot get past its end, and answers are lost. Neither can it continue its stretch, as no log that it hears has the next entry.
So it needs a second stretch. The configuration lists one for each witness, and the chains of Rule 18 would have to count two. That was designed and not built: a proposer may list a stretch from a stale report, so the files
would have to cover every report that the witness ever made, and a mistake there loses answers.

A later review of that design did not build it either, and there is no proof that it is unsafe. It would change the formats of the configuration, the report and the witness's manifest, the choice of sources, the scrub, and the simulator's check of copies.
It would also only move the stall: two witnesses that are paused in turn need one more stretch each time, and `witness_bytes` bounds them all. The cheap form, in which a listed witness skips and the lists stay as they are, is the planted bug
`ListedWitnessSkips`, with which the model loses a copy. In the simulator, giving up the silent replica alone does not end the stall, as no epoch may be short of a member that is only silent.
