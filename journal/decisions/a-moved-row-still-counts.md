# A row that a person moves still counts in its own purchase

**Question.** A person may post a clearing row under another ID or step. What keeps its payment from being posted again where it came from?

**Answer.** The shard's table of resolutions does. A later message, hold or capture of the row's own purchase meets the moved row as if it were in the record, and a row that its purchase has paid cannot be moved. This is Rule 14 of purchases, in rules 11.

Date: 2027-01-10. It stands, and adds to [one reference is posted once](one-reference-is-posted-once.md).

## The problem

An independent test made `resolve` pay twice or debit a stranger in four ways, each with exit code 0: [into a hold that never was](../bugs/resolve-posts-into-a-hold-that-never-was.md), [ahead of a posting](../bugs/row-resolved-as-new-is-paid-again.md), [after an expiry](../bugs/resolve-posts-a-reference-after-expiry.md) and [ahead of an advice](../bugs/resolve-takes-another-step.md).

A reference protects a row from other rows only. Messages and captures have none, and meet a row through its step or its amount, in its record. A moved row had left that record. The guards tried to foresee whether anything could still arrive there, and each had an exemption.

The model had missed all four. Its disputes had no advice, no hold that came late, and an archive that had either everything or nothing.

## The options

| Option | Result |
| --- | --- |
| Do nothing | Four scripts move 700 wrongly. |
| Refuse `--new` for every `no_such_hold` | Not built. A row whose hold never comes could then only be dismissed, and `--purchase` would still pay twice. |
| Post a `--new` row under its own ID | Not built. It covers only an empty record, and not a row that is given to another purchase. |
| Add the moved row to its record | Not built. The idempotency table, the hold's copy and the archive would each need a new kind of fact. |
| Consult the table of resolutions | Chosen. It has every moved row already, for good, and goes with its account through splits and restores. No format changes. |

## The rule

After the move, a message of the row's step is an `id_conflict`, unless that step has a row of its own. So is a plain hold or [authorization](../bugs/moved-row-is-paid-again-by-an-authorization.md) under the row's ID. A capture or a posting is checked as if the record had the row.

Before the move, the choice is declined if a message of the row's step has posted money, or if the record has an unmatched capture of the row's amount and the row would leave the purchase.

A person's word for a missing record covers only what the archive has lost. The command brings the rest, and the same checks run on that.

## Evidence

`cargo xtask model purchases` has three more disputes: a row that overtakes its forced hold, a row and its advice, and two versions of one reference. Every dispute now tries `--earlier` too, and an expiry of the archive at every point. Without either half of the rule, the first two disputes pay twice, which `both_halves_of_the_rule_about_rows_that_are_posted_elsewhere_are_needed` demands.

The model runs the real ledger, and not the command. What `resolve` decides by itself is covered only by the scripts.

## Wrong guesses

- We first meant to guard only what comes after the move. A message or a capture can also come between the listing and the choice.
- The model's first check took a posting that names a hold for no proof of that hold, and so reported a sound match as a breach.

## Cost

A capture that really is another payment is declined after its hold's row has been moved, and its own row must post it. That was already so after any row that stayed.
