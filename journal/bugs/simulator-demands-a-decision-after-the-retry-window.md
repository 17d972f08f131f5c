# The simulator demanded a decision for IDs that had outlived the retry window

Severity: false report. Status: fixed. The fault was in the check, and the code involved was in c86cc828 too.

**How it showed.** Seed 10023985 at 9f0880a1 waited 20 s in vain until "every shard decides a new request". The failover had taken 53 ms, and the survivor served throughout.

**Cause.** The seed drew frames of 100 bytes, more traffic than those carry, no in-flight limit, 4,530 bytes for IDs and a retry window of 10 ms. So requests waited from 150 ms to over a second.
Each decision under so old an ID is also filed under a stand-in ID of the present time. A few of those filled the table, and the horizon then passed all that was still queued.
Nearly every payment was thus refused as `too_old`, as Rule 12 allows, and so was each new ID that the check tried. The default window is 120 s.

**Fix.** Once the check's request has been refused as `too_old` after waiting longer than the retry window, its next ID is 5 s ahead, which is an attempt's deadline. The traffic goes on, and the time limit is the same.
A `too_old` within the window still fails the check of the history.

**A wrong first try.** An ID that was ahead only by the last wait passed the seed, but not the script at twice its present rate. The ID also ages while routers refuse it as `overloaded`.

**Test.** [queue-outlasts-the-retry-window](../../testing/sim/scenarios/queue-outlasts-the-retry-window.txt), which fails without the fix, and passed 100 seeds with it.

**Cost.** None to the product.
