# A witness gives up what a replica that is down needs for the feed

Severity: lost data. Status: open.

**How it shows.** A retired replica copies a checkpoint while its witness is away, and its source has lost a part of the feed. It keeps its old state, to make that part again from the witness's stretch.
It then goes down before the witness is back. Its peer calls the witness, which skips ahead. That part of the feed is gone, although only one disk was harmed. No answer or balance is affected,
and `wait`, the alerts and every reader report the gap.

A second such copy also replaces the first one's old state. And if the retired replica stays away until it is replaced, the recruit frees the witness although their source has lost the feed of its stretch.

**Cause.** A witness has one stretch. It cannot log the shard's new entries and keep old ones that do not lead up to them.

**What was tried.** A witness now waits for a replica that it hears. To wait for one that is silent would stop the shard at every crash that follows a change of epoch, as the witness cannot know whether that replica has a gap.

**A fix** would have the witness put its old stretch in files of their own, and serve them until no member lacks their changes. A replica that has lost its place would then apply them before it erases its folder. That was not built.

**Tests.** The scenarios `witness-is-called-while-the-replica-with-the-gap-is-down` and `replaced-replica-could-have-made-the-lost-feed`, which are expected to fail.
