# The advice for a lost bookmark went by how far the slots had got

Severity: wrong advice. Status: fixed. Date: 2027-01-10.

**Who found it.** A test of the command line, which failed by chance in CI, and again at the first try on a busy machine.

**How it showed.** A cluster of two shards was started twice from one copy of its disks. The second life refused a bookmark of the first, as it must, but in two ways.
If its log had not reached the bookmark's slot, it called the position another cluster's, and spoke only of a restore. A moment later it named its last entry before that slot, and told the reader to undo what came after it and go on from there.

**Cause.** Both messages assumed that a later life has only later slots. That held while a slot was a Unix millisecond and the clocks were right. Now [a cold start of several shards begins at least 5 s beyond the log](../decisions/slots-and-the-calendar.md), so two lives that start soon after one stop use the same slots.
The second message was the worse one. The entry that it named could be the new life's own, so a reader that obeyed would keep lost changes and skip real ones.

**Fix.** A bookmark has only a digest of its history, so the slots around it cannot tell where two histories part. The cluster now names a slot only if the bookmark lies between a recorded loss or a restore and the shard's next entry.
Any other bookmark that does not match gets one answer, wherever it lies: read again from the oldest position, and compare. `FeedError::NoSuchChange` is gone.

Having the test wait for the slot would have kept the wrong advice. A bookmark that listed its branches could say more, but a binary record has only five bytes for it.

**Test.** `a_bookmark_is_refused_if_any_shard_has_another_history_up_to_it` in `crates/clockwork/tests/command_line/archive.rs` puts the lost change before, at and after a kept one, and an hour beyond the log's end.

**Cost.** After a loss that left no record, such as old disks put back, a reader compares the whole feed, even where the old guess would have been right.
