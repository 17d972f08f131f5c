# A purchase that was under way at a migration from 0.1 can be settled wrongly

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

A review of the known limits listed it. Such a purchase has no record, so its rows and messages become exceptions, and a rule or a person then chooses. We read `resolve --earlier` for the ways in which the rule could be wrong.

| The case | What happened | Now |
| --- | --- | --- |
| A person had posted the purchase's 0220 under some other ID, since it has none. | The hold was still open, so the rule posted the row too. | Every row of that account is left to a person. |
| A terminal used a trace number twice in one second, for one amount, and the two have retrieval numbers. | One's row was dismissed for the other's posting. | It is left to a person. |
| The row was [a second shipment](second-shipment-after-a-migration-is-dismissed.md), or the archive lacked a part of the purchase. | It was dismissed. | It is left to a person. |

**What cannot be fixed.** Release 0.1 named a purchase by its time, trace number, acquirer and terminal, and took a second message with those and the same amount for a repeat. Without retrieval numbers, one purchase
with a repeated message and two purchases thus left the same ledger, the same feed and the same archive. No rule can answer differently to the same input. The same holds for a person who is shown a row and an 0220 that
quotes nothing: only the network knows whether they are one payment. The second row of such a name always reaches a person, unless it is the first one's very copy. This is among [the stated assumptions](../../docs/operating/clearing.md#assumptions).

**Rejected.** Settling nothing by rule. Every purchase under way would then need a person, who has no more to go by.

**Tests.** `test_a_row_from_before_the_upgrade_is_not_posted_beside_an_advice_that_a_person_has_posted` and `test_a_row_from_before_the_upgrade_is_not_dismissed_for_a_posting_with_another_retrieval_number`.
