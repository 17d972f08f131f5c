# A retired replica trims its last answers after 32 epochs without a witness

Severity: lost data. Status: open.

**How it shows.** Only in [the model](../model-check.md), where a configuration lists one cut instead of 32. A replica goes silent with answered entries that neither it nor its peer has marked as committed, and the peer has one more entry.
No witness can stand in, and the peer goes through 32 epochs that answer nothing, as it would in a crash loop. The first replica returns, and trims those entries in order to fetch them again. If the peer is destroyed before it has,
they are on no disk. The shard then waits for `recover accept-loss`, [as it would in any case](only-member-of-a-short-epoch-is-destroyed.md), but that loses those answers too.

**Cause.** A log keeps what a listed cut or its own entry among the retired vouches for (Rule 9). The cut of that replica's epoch is no longer listed, and no witness has made another copy.

**What was considered.** No fix was built. A configuration could keep that cut for as long as the replica is retired, or forget epochs without entries first. The first needs a new list, and the second breaks readers of the feed, which rely on a list without gaps.

**Test.** `an_answer_is_trimmed_after_more_short_epochs_than_a_configuration_lists` in the model, which demands that the promise is broken.
