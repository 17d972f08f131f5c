# A 0220 that overruled its 0200 was refused, or could not be reversed

Severity: wrong money. Status: fixed.

**How it showed.** The network's approval of a 0200 that was `PARTIAL`, or larger, got `94` and was never posted. If it was posted, a reversal that quoted the 0200 got `25` and the debit stood.

**Cause.** The edge guessed the 0200's terms to fetch its answer, and posted under a second ID that the reversal did not know.

**Fix.** `overrule_debit` has the 0200's own ID, and makes the advice's amount what it costs. Reversals find it there.

**Test.** `every_order::a_debit_with_its_advice_and_its_reversals` and `a_completion_that_is_asked_for_and_then_advised`.

**Cost.** A new kind in the feed. An 0220 that overrules, and a debit's reversal that finds nothing, take one more request, for the reason below.

**A bug in the first fix.** After a restore, what an earlier release had posted under the second ID was posted again by its repeat, and its reversal got `25`. Both now look under that ID too. The test is `an_advice_that_an_earlier_release_posted_is_found_by_its_repeat_and_its_reversals`.
