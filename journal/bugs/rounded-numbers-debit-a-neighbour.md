# Numbers that a spreadsheet had rounded debited other people's accounts

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** A spreadsheet saved accounts of 16 digits with a 0 at the end. `clear` debited four strangers despite the right `--total`, and the original file then posted all twelve purchases again. Card numbers under the heading `account` lost only their check digit, passed the guard against cards, and reached the archive.

**Cause.** The reader knew rounding only as `7.4E+22`. The guard against cards needed the check digit.

**Fix.** All three commands refuse a column whose zeros are [too unlikely](../decisions/doubtful-files.md#numbers-that-a-spreadsheet-has-rounded), unless the operator gives `--numbers-are-not-rounded`. For an account of 16 digits that ends in 0, the guard also asks for the card that has the same first 15.

**Tests.** The unit tests of `bulk/rounding.rs`, and `clear_debits_a_neighbour_after_a_spreadsheet.py` and `rounded_card_numbers_reach_the_archive.py` in `testing/regressions/files`.

**Cost.** A few small files that are sound need the option, and so does an issuer whose long numbers are all round.

**What remains.** A file whose only long number is one account of 16 digits passes, as one sound account in ten ends in 0.
