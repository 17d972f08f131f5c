# Plain requests beside events left a wrong hold, or voided a refund

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of purchases.

**Cause.** A purchase's money follows from its record, and four plain requests meant one thing to their sender and another in the record. Rules 9 mend each.

| How it showed | Why | Fix |
| --- | --- | --- |
| A hold of 1,000 had a capture of 600 reversed. A message that lowered the hold by 100 then raised it from 400 to 900. | The reversal took the capture out of the record. | What a hold that has found room lacks of its record is not held again. |
| `post_refund` named a purchase's hold. The money stayed held, but an increment was declined. | Any final posting ended the record's hold. | It ends only a hold of its own direction. |
| `reverse` of an event's hold said `nothing_to_reverse`, and the hold stayed for a week. | It counted only as the reversal of `P01`. | It ends the hold too, whichever comes first. |
| A gateway's `reverse` came first, and the issuer's refund got `00` and credited nothing. | The reversal counted against the refund. | The refund's advice is the exception `id_conflict`. Its row credits as before. |

**Rejected.** Ignoring the reversal in the last case would change what stored records stand at, and the row of a refund that had been voided would then credit nothing.

**Wrong at first.** The first fix [guessed at reversed captures](reversed-captures-were-guessed-from-the-hold.md), and the third [gave old reversals a new meaning](finalizing-ends-a-hold-after-an-old-reversal.md).

**Cost.** None.

**Test.** One for each in `crates/ledger/tests/ledger/mended_rules.rs`. On real processes, in `testing/regressions`: `reversed_capture_is_held_again_by_the_next_event.py`, `refund_that_names_a_hold_ends_it_unseen.py`,
`reverse_leaves_an_events_hold.py` and `gateway_voids_an_issuers_refund_with_a_plain_reversal.py`.
