# An ISO 8583 message that got `94` ended a hold

Severity: wrong answer. Status: fixed.

**How it showed.** The developer who had added the step pointed it out, and a review confirmed it on real processes. A clearing row named a completion or an increment that had yet to come. That message then got `94`, or `13`, and the hold or the pending refund that it quoted was gone.
[P77](../promises-of-0.1.md) says that `94` has no effect. The developer of `clear` reported it of their own fix, and another developer showed it on real processes. No release had it.

**Cause.** Three fixes had the edge end the hold that such a row had paid for, whatever the message was to be answered.

**Fix.** Only an advice that is `already_posted` ends that hold, and it gets `00` (`after_its_row` in `edge/src/iso8583/steps.rs`). An open hold that nothing has taken from used to show that it had no row.
So under the sixth rules the hold notes that a declined message has linked it to one, and its other completions get `94` even once that row is forgotten.

**Test.** `test_a_message_that_is_declined_after_its_own_row_has_no_effect_and_nothing_is_posted_after_it` and the two tests after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** [The hold stays](hold-after-a-declined-message-of-its-row.md). The note is a spare bit of the hold. The ledger still remembers the link, so an 0100 that comes after both its row and its declined increment gets `05`.
