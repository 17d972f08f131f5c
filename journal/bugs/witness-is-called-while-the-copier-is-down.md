# A witness gives up what a replica that is down needs for the feed

Severity: lost data. Status: open.

**How it shows.** A retired replica copies a checkpoint while its witness is away, and its source has lost a part of the feed. It keeps its old state, to make that part again from the witness's stretch.
It then goes down before the witness is back. Its peer calls the witness, which skips ahead. That part of the feed is gone, although only one disk was harmed. No answer or balance is affected,
and `wait`, the alerts and every reader report the gap.

**Cause.** A witness has one stretch. It cannot log the shard's new entries and keep old ones that do not lead up to them.

**What was tried.** A witness now waits for a replica that it hears. To wait for one that is silent would stop the shard at every crash that follows a change of epoch, as the witness cannot know whether that replica has a gap.

**A fix** would have the witness put its old stretch in files of their own, and serve them until every member says that it needs none. That was not built.

**Test.** The scenario `witness-is-called-while-the-replica-with-the-gap-is-down`, which is expected to fail.
