# A late reversal did not find the increment behind the advice that it quoted

Severity: wrong money. Status: fixed.

**How it showed.** A reversal quoted an 0120 which itself quoted an increment. If only the archive still knew that 0120, the reversal got `25`, and the increment stayed held.

**Cause.** Only the advice's stored response said which increment it stood for.

**Fix.** The edge says so with a follow-up, `name_increase`, which is in the feed.

**Test.** `an_archive_finds_an_increment_through_the_advice_that_quotes_it`. Two tests in `every_order` now have late delivery too.

**Cost.** Such an advice takes one more request. Advices that an earlier release archived have no such record.
