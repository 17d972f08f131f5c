# A 0220 that arrives after its clearing row is posted again

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). The test is `test_a_purchase_stands_at_its_rows_amount_and_holds_nothing_in_any_order`. What follows describes the old design.

Severity: wrong money. Status: closed.

It is fixed wherever a name links the 0220 to its row. What is left is below.

**How it showed.** A clearing row posted a purchase, and its 0220 came later. The account paid twice.

**Cause.** The ledger forgot a hold that had ended, and the edge posts a completion without a hold, as it must for a hold that expired.

**Fix.** `ledger/src/live_account/cleared.rs` has the rules, and `archive/src/purchase.rs` the archive's part.

| Case | Now |
| --- | --- |
| A final row | leaves a *cleared* hold for a week. A posting that names it gets `00`, or `94` if the amount differs. An 0200 with the row's fields is declined. |
| A `partial` row, or a refund that was never pending | leaves the sum of such rows. A completion that may be among them gets `94`, and is left to its own row. |
| The cleared hold has expired, has given way, or found no room | The account keeps the time of the latest such row. A completion whose name is no later is refused as `history_needed`. An edge asks its archive, or else answers `94`. |
| The 0220 quotes an increment | The row of a hold that had increments counts as forgotten at once, so the archive matches the two. |
| The hold had ended, and the 0220 arrives during the run | The account keeps the slot of its latest completion, and each row says how far `clear` has looked. The ledger refuses the row, which is looked up again. |
| The 0220 quotes nothing that is known, but has the hold's retrieval number and merchant | The cleared hold keeps those, and the 0220 gets `94`, unless a hold with them is open. |
| The 0220 quotes an increment that never arrived, and the row exceeded its hold | The cleared hold notes that. A 0220 of the row's amount, which quotes something unknown from between the hold and the row, gets `94`. The archive does the same for a forgotten row. |
| A 0200 arrives during the run | Its row names it, and the ledger refuses the row if the idempotency table has it as approved. One that is over three minutes old counts as a completion. [A forgotten one](clear-misses-a-forgotten-0200.md) has a file of its own. |
| A refund's row is cleared without history, and another refund is pending | The ledger takes it only if it finds the very hold that it names. It was credited again if an earlier file, or a 0220 under the third rules, had posted it. |

**Still open, with no exact fix possible.** A 0220 without its hold's retrieval number quotes an increment that never reached the ledger, and the row names the first 0100 and is within that hold. Take a second account on which the same hold was cleared by the same
row, and another purchase of that amount was made whose 0100 was lost. Both ledgers and both archives have had the same bytes, and get the same 0220. It must be posted on the second and not on the first. To refuse both would refuse
the completion of a lost 0100 wherever a card pays one price again and again.

The same holds the other way round, where a row without a retrieval number names a lost increment or advice, and the 0220 quotes the first 0100. The row may as well be that of a lost purchase.
A 0220 that exceeds its open hold [is now left to its own row](completion-after-the-row-of-its-late-increment.md) for that doubt. One that its hold covers is not, since it is like most completions. Nor is a row that comes second declined, since nothing would post it later.

The archive matches a forgotten row [by the retrieval number](iso-completion-after-its-forgotten-row.md), and [to a repeat with a new time](iso-repeat-after-its-row-in-part-or-late.md).

Nor can the ledger know of rows that it had forgotten, or never noted, under the third rules.

**Test.** `ledger/tests/ledger/cleared_holds.rs` and `testing/end_to_end/test_clearing.py`, where the increment that never arrived, of a hold that covered its row, is expected to fail, and so are those two.

**Cost.** Cleared holds fill what open ones leave of their quarter of `account_memory`, and checkpoints grow with them. Their accounts do not take the short way for authorizations.
An account that has had a posting takes 8 more bytes in a checkpoint. It no longer keeps its next expiry, so its holds are searched while any in the shard is overdue. None of this was timed.
A restore keeps cleared holds, so a smaller cluster needs room for them too. Some valid 0220s get `94`, and their money moves only with their rows: a later part that is no larger than
the parts so far, one that is like a row in the two ways above, and, without an archive, one that finds no untouched hold and is named before a forgotten row or within a minute after it. A row whose hold has ended is sent up to 64 times, and stays in doubt if its account has another completion each time.
Each such refusal costs a search of history, and with `--archive` a wait for its next file. A credit whose ID happens to have a whole second counts as an ISO 8583 refund, and can be refused like one.

**What failed.** A mark for each row in `id_memory` lasts two minutes, so `clear` would have to keep up with the feed for as long as it runs. It was not built.
