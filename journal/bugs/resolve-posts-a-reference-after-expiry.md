# After `archive expire`, `resolve` posts a reference again

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A row came again under another step, and was an `id_conflict`. An expiry took the purchase's authorization, and kept its posted row. `resolve --purchase` then exited with 0 at the first attempt, and the cardholder paid 1,400 for 700.

**Cause.** There were two. `resolve` took a conflict for a reason that never passes, and so vouched for the missing record without asking the person. And the archive gave either a whole record or nothing, so the ledger compared the reference with an empty one.

**Fix.** Any posting of a row needs its own record. If that has a gap, the exception is listed anew as `too_old`. The person's next choice stands only for what is lost: the command brings what the archive has left (`Archive::remains_of`), and the ledger makes all its checks against that. A check in the command alone would have been shorter, but the model could not have reached it, and it would have missed what the ledger had decided since the archive's end.

**Tests.** `clearing/resolve_posts_a_reference_again_after_expire.py`, which also insists with a second choice. The model of resolutions now lets the archive expire at every point, and has the dispute "two versions of one reference".

**Cost.** A row's conflict needs a second `resolve` once its purchase's start has expired. If the posted row has expired too, the person's word is all that there is, as before.
