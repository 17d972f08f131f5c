# A retired witness could not stand in again

Severity: stall. Status: fixed in part.

Of three replicas one was destroyed, and another was paused and returned. The logs went round, and the witness was destroyed. The second spare could not stand in, and the shard stopped until `replace_after_millis`.

**Cause.** That spare was still retired, and could skip only to what every retired replica reports. A destroyed one reports nothing.

**Fix.** A retired witness is released when the member witnesses have all of its stretch, and the plan prefers the witness that reaches furthest back.

If the retired witness has a part of the log that no member witness has, it must keep that, since the silent replica may only be paused. So it now goes on following the log, and can stand in at once. If it
was away until no log continues its stretch, the stopped shard recruits it after a second instead of `replace_after_millis`, and serves again when it has copied the shard.

**Tests.** The scenarios `retired-witness-waits-for-a-destroyed-replica`, `covered-witness-is-released`, `retired-witness-has-the-only-stretch` and `retired-witness-misses-its-successor`.

**Cost.** A member serves its log to each retired witness, whose ring goes on filling. In the last case a replica that was only paused may lose its place early.

**What is left.** If such a witness has no room for a replica, the shard waits for the absent replica, the other witness or another spare. A witness can now save its stretch in files, but the configuration lists one stretch
for each witness, and the chains of Rule 18 would have to count a second. That was designed and not built: a proposer may list a stretch from a stale report, so the files would have to cover every report that the witness ever
made, and a mistake there loses answers. The scenario `witness-without-room-misses-its-successor` is expected to fail.
