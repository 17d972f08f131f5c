# IDs that all had one time slowed a shard in proportion to its memory

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A review of [what a stolen key can do](../decisions/limits-of-a-stolen-key.md).

**How it showed.** After 30 million IDs with one millisecond, each further one took the ledger eight times as long as usual. By extrapolation, a full queue of them would outlast other senders' deadlines from about 4 GiB of `id_memory`. That was not staged.

**Cause.** The IDs of one time share a hash table, which grows by levels, and a search reads every level. A level had at most two million keys, so that clearing it took no more than a slot. So their number grew with the keys.

**Fix.** A large table grows by at least a quarter. The part of its next level that cannot be cleared at once is cleared ahead, 512 bytes at a time, by the keys that find their first line full.
By arithmetic, 150 million IDs then have about 32 levels and not 86, and each tenfold adds ten. The layout decides no answer, so no rule or format has changed.

**Tests.** `a_search_of_a_crowded_table_reads_few_levels_and_finds_every_key` counts the levels, the memory that one key clears, and the memory that is unused, at a thousandth of the scale.

**Cost.** A key whose first line is full takes one more comparison. A crowded table may have a quarter of its memory unused.
