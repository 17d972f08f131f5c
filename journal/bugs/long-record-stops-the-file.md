# One hold with very many captures stops its clearing file

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A gateway had repeated a capture 150,000 times with new keys. `clear` said that the archive might be forged, named no line, and neither posted nor listed another account's row.

**Cause.** A lookup reads at most 65,536 changes of one record. `clear` gave up its whole batch at that error, while `resolve` and `exceptions` each had a way around it.

**Fix.** `Archive::settle_all` halves the batch until it has found the record, and calls only that request `too_old`. So its row is listed for a person, as is an edge's advice of that purchase, which was refused for ever.

**Tests.** `clearing/one_hold_with_very_many_captures_stops_the_file.py`. It adds captures until a lookup refuses the record, so its stage does not depend on when the index is merged.

**Cost.** The long record is read once for each halving, up to about 15 times in a batch.
