# A retired replica waited for ever for a part of the feed

Severity: stall. Status: fixed.

**How it showed.** A retired replica had to copy a checkpoint, and its source had dropped or lost the feed up to there. It never rejoined, and the shard stopped once its witness was full or gone.

**Cause.** The source sent a later file, which brought nothing. The copier took that for passing damage, and asked again.

**Fix.** It then asks the source for its exact ranges. It tries again only if those have something that it wants, and at most three times.

**Test.** The scenario `copier-waits-for-a-lost-feed-file`.

**Cost.** One more call in each such copy.
