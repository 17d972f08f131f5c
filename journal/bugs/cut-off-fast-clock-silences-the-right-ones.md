# One cut-off machine with a fast clock took the say from all right clocks

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

An independent test of the clocks found it. A replica whose clocks ran fast was cut off, and came back. Later two clocks leapt by eight days, and ledger time followed them although four right ones were heard. A hold expired a week early.

**Cause.** The steady time ran on as far as most clocks were *estimated* to show, and the estimate carries an old reading forward by the node's own clock. A cut-off node thus ran its steady time ahead on its own word, and then told it to the others. Every right clock was far behind that, and so counted as wrong.

**Fix.** The steady time runs no further than Rule 5 lets a slot go: 5 s past what most machines were heard to say.

**Rejected.** Also limiting a peer's steady time by the receiver's own clocks. A joiner needs it precisely to learn which of those are behind.

**Test.** `cut_off_fast_clock_silences_the_right_ones.py`. The fix costs nothing.
