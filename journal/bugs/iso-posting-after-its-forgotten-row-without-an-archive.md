# Without an archive, two kinds of posting were taken as soon as their row was forgotten

Severity: wrong money. Status: fixed.

**How it showed.** A row was posted and forgotten, after a week or a hundred more rows of its card. An edge with no archive then posted the purchase again, from a repeat that came over 10 s after its new field 7,
or from an 0220 that quoted nothing and had the hold's retrieval number and amount. Meanwhile the fresh repeat of any other lost sale on that card got `91`. Both were known issues of the last release.

**Cause.** The account kept only the time of its latest forgotten row, so it could refuse all such messages or none.

**Fix.** Each shard keeps the last 16,384 names of forgotten rows, up to four for each: those of its message, and its hold's retrieval number with and without its amount. A repeat with such a name gets `91`, and such an 0220 gets `94`.
While no name of the last half year has been dropped, other repeats no longer wait. Beyond those names, [the repeat](iso-repeat-after-its-forgotten-row.md) and [the 0220](iso-message-that-quotes-nothing.md) are still open.

**Test.** `crates/edge/src/iso8583/purchase_tests/forgotten_rows.rs`.

**Cost.** The sixth rules, and a part of up to 256 KiB in each checkpoint. About 1 MB for each shard, outside the budgets. After a restore from an earlier format, the names of the rows that were forgotten before count as dropped.
Another sale with such a name is refused too, and moves its money only with its own row.
