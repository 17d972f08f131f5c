# Finalizing gave an old reversal a new meaning

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of rules 9, before they were released.

**How it showed.** Under release 0.3, a plain `reverse` took back a first shipment, and the hold stayed. After finalizing, an increment was `already_reversed`, and the next shipment released all the rest.

**Cause.** Rules 9 have [a plain `reverse` end the hold](plain-requests-beside-events-leave-a-wrong-hold.md). They read that from any reversal in the record, whichever rules had decided it.

**The missing rule.** What a decision means is fixed when it is made.

**Fix.** Under rules 9 each `reverse` is stored, and written to the feed, with a cap day, as [some partial ones](partial-reversal-before-the-opening-is-lost.md) already were. Only one that has a day ends the hold, in the ledger and in an archive.

**Rejected.** Taking a reversal for an old one while its hold is open fails once a shipment has used the hold up. Ending the hold only while `P01` has no other event would let a late advice revive it.

**Cost.** A `reverse` takes up to 5 more bytes of `id_memory`, and about 9 more in the feed.

**Test.** `finalizing_does_not_make_an_earlier_reversal_end_its_hold`. On real processes: `testing/regressions/upgrading/finalizing_ends_a_hold_after_an_old_reversal.py`.
