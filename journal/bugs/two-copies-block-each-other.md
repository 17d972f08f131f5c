# Two copies of a file that began at once refused each other for good

Severity: stall. Status: fixed.

**How it showed.** A file and its copy without a column began together. Both were refused, and so was each alone afterwards. A tester of `clear` found it on real processes, in 2 of 11 tries.

**Cause.** Each claimed [its outline](clear-posts-a-rewritten-file-again.md), saw the other's, and kept its own.

**Fix.** A file goes on only once it has claimed one more marker, its *turn*. Of two that see each other, the one with the lower digest claims the other's turn first, and passes over its outline if it gets that (`clear/outline.rs`).
To give the claims back would not be safe, since another run of the same file may have gone on.

**Test.** `of_two_copies_that_begin_at_once_exactly_one_goes_on`, in `clear/outline.rs`.

**Cost.** One more marker for a file. The copy that has lost stays refused, even if every row of the other is declined.
