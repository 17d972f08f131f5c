# A plain hold's row without a step was posted again once it was edited

Severity: wrong money. Status: fixed on 2027-01-08, with two limits.

**How it showed.** A `partial` row of 100 named a plain hold, with the note `Monday`. The same file with `monday` took another 100, and exited with 0. Such a row was known by a digest of its content, so
by the code any other `reference` or `retrieval_number` did the same. So did adding the `step` that the manual recommends, or correcting a `purchase` row to `partial`.

**The missing rule.** All that shows two equal shipments to be two is that one file has both.

| Option | Why not |
| --- | --- |
| Leave the texts out of the digest | Tuesday's equal shipment is then dropped in silence. |
| Require a step | It breaks documented files. |
| Number a hold's equal rows in the file's order, or by their sorted content | Sorting, or one more row, renumbers them. One row is then posted while the exception names the other, which misleads the person. |
| Send how many equal rows the file has, and post up to that many | The count would have to be outside the event's identity, and everything compares whole events. |
| Make every later file's `partial` row an exception | Each order that ships on two days would need a person. |

**Fix.** The digest is a `Part`: a sum over the file's rows of that hold and amount, which sorting keeps, and an ordinal. The ledger takes one such group for each hold and amount, and any other row that may be one of them is
`id_conflict`. One bit says that the file has an equal final row too, since rows arrive in any order. A person who gives the row a step clears its digest, and the ledger then takes it.

**A wrong first try.** The sum left the amount out, so two shipments with different amounts and one note had one digest, and the second was a conflict. The test showed it.

**Cost.** An equal shipment in a later file needs a person, and so do equal rows that are split or joined after they were posted. A file with such rows is read once more.

**Limits.** A later file's row that equals an earlier one in everything is taken for it. A row whose amount is edited, or that is changed from `partial` to `purchase`, looks just like the next shipment, and is posted. A step avoids both.

**Test.** `test_a_row_without_a_step_is_not_posted_again_however_it_is_edited`, which took 930 for 830 before the fix.
