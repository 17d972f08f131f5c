# A brief leap and an expiry make every later row too old

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** All clocks leapt 200 days ahead for 3 s, and one payment was made. Ten days later the operator expired what was over a week old. Rows and late reversals of new purchases were then `too_old`, and would have been for 190 days.

**Cause.** The archive's silence proves nothing about an ID that may have expired. A block names only the newest ID decided so far, so the archive doubted every ID up to that.

**Fix.** `archive expire` looks up in the index which early IDs it is about to take, and commits those ranges with the horizon. It reads only files whose IDs reach that far, and none if no ID was ever early. Eight ranges are kept apart.
Noting early IDs while archiving would have cost every record a test, and known nothing of archives that exist already.

Where the archive never read the changes, or release 0.5 has expired them or committed since, the newest ID is still all that is known.

**Test.** `an_expiry_casts_doubt_only_on_the_early_ids_that_it_has_taken` in `crates/archive`, in place of `brief_leap_and_expire_make_every_later_row_too_old.py`.
