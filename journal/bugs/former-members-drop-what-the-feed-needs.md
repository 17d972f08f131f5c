# One lost feed left a hole where a former member came back after many epochs

Severity: lost data. Status: fixed.

**How it showed.** The only member replica lost its feed while the retired replica and its witness were down. The shard changed its epoch 40 times and became whole with a recruit. The two then returned, and the feed
could not be made again for the witness's last entry. The developer of [another fix](half-full-log-checkpoints-past-the-witness.md) found it in the simulator, with a script that was meant to break that one.

**Cause.** A node that stops does not know that its last entries were committed. A configuration lists the cuts of 32 epochs, and an older one only for a node that is still retired. So both dropped those entries, as a joiner may
if it can fetch them again. But no other log had them any more.

**Fix.** A configuration keeps the cut of the epoch that each former member left, until that node is a member again or a loss is accepted. A log that contains that cut is committed up to it (Rule 9).

**Test.** The scenario `former-members-drop-what-the-feed-needs`.

**Cost.** A configuration is about 30 bytes larger for each former member. No format changed. After an accepted loss the older cuts are forgotten as before.
