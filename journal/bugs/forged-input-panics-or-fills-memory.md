# A peer's forged input could cause a panic, or fill 4 GiB

Severity: security. Status: fixed. Date: 2027-01-10.

**Who found it.** The fuzz target `transfer`, and a review of what fuzzing cannot reach.

**How it showed.** A source sent an entry with a sound digest and more buckets than its shard has, and the joiner panicked at "a shard never gains a bucket". A member could also state a length of 4 GiB for a message, and the link would keep all that followed. Both take a node's key.

**Cause.** The ledger's assertion was the first check of an entry from outside, except in a restore. A router's session bounded its messages, and a link between members did not.

**Fix.** A replica applies no such entry, and stops with an error that names the slot. A log or a stored piece of the feed that has one counts as damaged. The check is made where entries are applied, since they reach a log in several ways, and a witness has no ledger to compare them with.
A link fails once an unfinished message has 64 MiB, which is four times the largest entry.

**Tests.** `a_joiner_that_is_sent_an_entry_with_another_shards_bucket_stops_with_an_error`, and `a_message_that_never_ends_is_an_error_long_before_its_stated_length`. The fuzzer's input was the first test, but it passed with the fix taken out, so it no longer reaches the assertion and was removed.

**Cost.** An entry's scope is looked up twice more. That was not timed.

**What remains.** A node's key can still break every promise, since the protocol survives crashes and not liars.
