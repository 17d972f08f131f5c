# `clear` took time with the cube of one account's rows

Severity: stall. Status: fixed.

**How it showed.** A file had 3,000 rows of one account with retrieval numbers, of which half were posted already. It took 37 s, where 422b011c took 0.7 s.

**Cause.** For each row and each of the account's postings, the search for a completion that quotes nothing went through all the changes again.

**Fix.** It collects the purchase's numbers once, and makes the further passes only for a posting with the row's number and amount. That file now takes 1.6 s, and one of 15,000 such rows 22 s, against 6.5 s at 422b011c.
Each was run once, on a busy machine. The time still grows with the square.

The searches for a completion that had overtaken or ended a hold did the same for each 0220. They now go through the purchase's own holds (`archive/src/purchase.rs`). A file of 2,000 rows, half of them completed by 0220s,
took 25 s before that and 1.7 s after, against 0.7 s at 422b011c.

**Test.** The two tests in `clear/completions.rs` whose names begin with `a_row_takes_no_pass`. They count how often a change is compared with a purchase, which may only double when the changes do.

**Cost.** A counter in that comparison.
