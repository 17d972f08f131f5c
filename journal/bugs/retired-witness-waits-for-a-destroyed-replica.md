# A retired witness could not stand in again

Severity: stall. Status: fixed in part.

Of three replicas one was destroyed, and another was paused and returned. The logs went round, and the witness was destroyed. The second spare could not stand in, and the shard stopped until `replace_after_millis`.

**Cause.** That spare was still retired, and could skip only to what every retired replica reports. A destroyed one reports nothing.

**Fix.** A retired witness is released when the member witnesses have all of its stretch, and the plan prefers the witness that reaches furthest back.

**Tests.** The scenario `retired-witness-waits-for-a-destroyed-replica`.

**Cost.** None.

**What is left.** If the retired witness has a part of the log that no member witness has, it must keep it, since the silent replica may only be paused. It cannot stand in until a recruit has ended the shortage. A second stretch in one witness would cure that, and was not tried. The scenario `retired-witness-has-the-only-stretch` is expected to fail.
