# Without an archive, a repeat was judged by its age as soon as the shard had forgotten anything

Severity: wrong money. Status: fixed.

**How it showed.** A 0200 was debited and forgotten. Its 0201 had a new field 7, reached an edge with no archive over 10 s after that time, and was debited again. And a prompt repeat whose first copy was lost got `91` for 10 s.

**Cause.** The ledger knew that it had forgotten something, but not what.

**Fix.** Each shard keeps the names of the last 16,384 messages that it has forgotten, in `idempotency/forgotten_names.rs`. A repeat with such a name needs an archive, whatever its age. One with another name is carried out at once,
until the shard has [dropped a name](iso-repeat-held-up-without-an-archive.md).

**Test.** `a_repeat_with_a_new_time_that_is_held_up_is_refused_without_an_archive` and `a_repeat_whose_name_is_not_among_the_forgotten_waits_for_nothing`.

**Cost.** Each checkpoint has a part of up to 256 KiB more, which is copied at once when it begins. The names take about 1 MB of memory for each shard, which no budget counts. One in 1,000 of a gateway's IDs takes a place too.
Without an archive, a repeat gets `91` for good if its first copy was lost and a forgotten message of its card had its trace number, whatever the amounts.
