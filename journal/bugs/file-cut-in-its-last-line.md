# A file that was cut inside its last line was taken as whole

Severity: wrong money. Status: fixed on 2027-01-10.

**How it showed.** Scripts that cut files as a broken transfer does had a card linked for good to the account 1001 instead of 10015, and a refund of 2,500 debited although `--total` was right. A credit line of 50,000 was opened as 500.

**Cause.** The reader did not tell a last line with an ending from one without. `card import` also linked each batch as it read it.

**Fix.** Such a row is taken only if no cut can have changed it, and `card import` checks the whole file first. [The decision](../decisions/doubtful-files.md) has the rule.

**Test.** The three scripts about cut files in `testing/regressions/files`. A unit test in `clear/doubts.rs` cuts a row at every byte, with each column last.

**Cost.** A whole file whose unended last value is a number or a reference is refused. A cut between two lines still needs a total or a count.
