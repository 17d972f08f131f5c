# An advice moved nothing after the edge had declined a partial approval of nothing

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [an earlier fix](partial-approval-of-nothing-debits-the-cardholder.md), which caused it.

**How it showed.** An account had 200 dong. An 0200 with `PARTIAL` for 10 dollars got `51`. The network had approved it in our place, and its 0220 got `00`. Nothing was posted, and there was no exception.

**Cause.** The ledger approved the 200 dong, and the edge took them back with a real reversal. A reversal caps its step for every later advice.

**Fix.** The edge tells the ledger the least part that will do, and the ledger declines anything less. We had rejected this as a new field of events. As an annotation it needs no place in records, the feed or late requests,
since a repeat gets the first answer anyway.

It needs rules 9. An edge that gets `invalid` sends the request again without it, and takes an approval of nothing back with the advice of a decline. The network's own advice then conflicts with that, and becomes an exception.
At first that advice kept the annotation if the request was repeated after finalizing, so the repeat got `68`. An independent reading found that, and `upgrading/repeat_of_a_declined_part_gets_68_after_finalizing.py` checks it.

**Tests.** `test_the_network_may_approve_what_was_declined_for_want_of_a_minor_unit`, `a_least_part_needs_rules_9_and_an_event_that_may_be_approved_in_part`, and the two scripts `purchases/advice_after_a_partial_approval_of_nothing_*.py`.

**Cost.** Such a request has eight more bytes if the account's minor unit is worth less than the merchant's. Until an upgrade is finalized, it also takes one more round trip.
