# A feed position of a lost history passed after `--risk-lost-answers-without`

Severity: wrong answer. Status: fixed.

**How it showed.** A shard's configuration was rebuilt without its only full replica, which then came back empty. `feed --after SLOT.PLACE` went on with exit code 0 from another shard's position in the lost history,
so the reader kept changes that the ledger no longer had.

**Cause.** Only `accept-loss` left a record. A rebuilt configuration must be the very one that the nodes have, and no `accept-loss` need follow.

**Fix.** The command marks the arbiter's copy, outside its fingerprint. A node takes the mark off as it reads it, puts it back if it has to catch the arbiter up, and ends that epoch with `Loss::Risked`. Readers treat that as any loss.
No rule of the protocol goes by it.

**Test.** `a_position_alone_is_refused_if_it_lies_after_what_a_risky_rebuilding_has_kept`, and `the_mark_is_kept_from_the_node_outlasts_a_doubt_and_ends_only_its_own_epoch`.

**Cost.** After such a rebuilding every later position needs its bookmark, even if nothing was lost. A configuration has one byte more.

**What is left.** The arbiter cannot demand the record, as it must still take the later configuration of an excused node that returns with its answers. So the mark is missed if the proposer was frozen through the whole doubt and
proposes before it reads again, or if the arbiter and every node that has read it forget it first. That is [still open](feed-position-alone-passes-without-a-record.md).
