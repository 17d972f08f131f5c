# `exceptions --json` wrote numbers that many parsers round

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing.

**How it showed.** An account above 2^53 was a JSON number, so a parser with doubles read another account.

**Cause.** Only the feed's JSON wrote such numbers as strings.

**Fix.** The list uses the feed's formatter.

**Tests.** `test_the_list_has_no_number_that_a_double_would_round`.

**Cost.** A program must take either a number or a string, as for the feed.
