# A partial approval of nothing debited the cardholder

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of ISO 8583.

**How it showed.** An account had 200 dong. An 0200 with `PARTIAL` asked for 10 dollars. It got code `10` with 0 in field 4, and the 200 dong were gone.

**Cause.** The ledger approves any part from one minor unit of the account's currency on. The edge rounded that down in the merchant's.

**Fix.** The edge reverses such an approval before it answers, and then answers `51`. A repeat takes the same two steps, and gets the same answer. If the reversal is not decided, the answer is that the outcome is unknown.

**Rejected.** A least amount in the event would need a new field in records, feeds and late requests, and would wait for finalizing. Reading the balance first would race with other payments.

**Cost.** Such a decline takes two requests. Its step counts as reversed, so if the network approves it in our place, only its row posts it. That was [a bug of its own](advice-after-a-partial-approval-of-nothing.md), whose fix has replaced this one.

**Test.** `test_a_partial_approval_of_less_than_the_merchants_minor_unit_is_a_decline`. On real processes: `testing/regressions/purchases/partial_approval_of_nothing_debits_the_cardholder.py`.
