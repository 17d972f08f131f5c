# A joiner appended an entry that its log already had

Severity: crash. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 78000185 of `lost-feed` at 8a37d734.

**How it showed.** A replica that had lost its place panicked with "entries go in the order of their slots". It was no member, so no answer was at risk.

**Cause.** Two things append to such a replica's log: its catching up, and its replay for the members' feeds. The entries of the first waited for room in a full log, and the second got there first. The replay already checked that its entries follow the log's end, but the catching up had checked only when they came.
We saw that the log ended with the first of the waiting entries. That the replay had put it there is by reading, as nothing else appends for a joiner.

**Fix.** The catching up drops what the log has overtaken, and fetches again from its end.

**Tests.** The scenario `joiner-appends-an-entry-twice`, which panics without the fix. It replaced the pinned seed on 2027-01-10.
Our first two scripts had both fetches wait for room at once, and showed nothing, as a displaced replica stops catching up. It starts again when the members fall silent, and only then meets its old entries.

**Cost.** None.
