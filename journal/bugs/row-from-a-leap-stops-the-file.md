# One row from a false leap stops the rest of its file

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A sale was made while all clocks were eight days ahead, and its ID was forgotten. After a minute `clear` blamed a sound archiver, and the later rows were neither posted nor listed.

**Cause.** The archive can speak for an ID only once it has passed that ID's time, so the ledger said `archive_behind`. `clear` took every such answer for the archiver's fault, and so did `resolve`.

**Fix.** If the ledger has forgotten an ID that is still ahead of its own time, no archiver can help. `clear` and `resolve` now ask for that time, and treat the row as `too_old`, so it is listed at once and can be dismissed. A run after the false date posts it.

We first meant to list whatever was still behind once the archive had caught up. An archiver that always lags would then have made exceptions of sound rows.

**Tests.** `clearing/one_row_from_a_leap_stops_the_rest_of_the_file.py`.

**Cost.** One more read for each late row whose ID the archive has not reached.
