# JSON parsers rounded the feed's large numbers

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the known limits: `testing/regressions/known/feed_numbers_are_rounded_by_parsers.py`.

**How it showed.** A parser with doubles, as in JavaScript, booked the changes of two 19-digit accounts to a third.

**Cause.** The feed wrote every 64-bit value as a bare number, and its guide only warned of that.

**Fix.** A number that a double cannot hold is written as a string, as RFC 7493 advises. The formatter does it, so no field can be forgotten. `lookup --json` has the same records.

**Rejected.** Strings for all 64-bit fields, as over HTTP, would be more regular. But that would break every reader, also the many whose numbers are all small.

**Test.** `a_number_that_a_parser_with_doubles_would_round_is_a_string`, in `crates/clockwork/tests/command_line/feed.rs`.

**Cost.** A reader must now take a string where a number is that large: in such accounts and amounts, in `terms`, and in the `account` of a card's or a resolution's record.
