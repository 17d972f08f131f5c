# A resolved refund made a conflict of its sale's row

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [an earlier fix](final-rows-did-not-show-their-names.md). Release 0.3 passes its script.

**How it showed.** An advice posted a sale of 700. A refund's row of 200 came with the sale's ID and step, and `resolve --new` credited it. The sale's own row was then `id_conflict`, and `resolve --new` posted it beside its advice. So 1,200 were paid for 500.

**Cause.** The shard doubted every row of a step for which a person had posted another row elsewhere, even one that could never have belonged to that purchase.

**Fix.** A purchase has one direction. A resolved row against the direction of the purchase's record casts no doubt on a row that has a step. A first attempt compared directions only between two rows of one step, which left the same wrong balance if the refund had no step.

**Tests.** `a_resolved_refund_under_a_sales_id_casts_no_doubt_on_the_row_of_the_sales_step` and `clearing/resolved_refund_makes_a_conflict_of_the_sales_row.py`. `a_row_that_was_posted_elsewhere_casts_doubt_on_another_of_its_step` checks the doubt that must remain.

**Cost.** None is known. The change is to rules 9, and only rows meet it.
