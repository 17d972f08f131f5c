# Two versions of a row are posted after its dismissal on a wrong card

Severity: wrong money. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix that doubts every version of such a row](dismissal-of-an-unknown-card-is-missed.md), which opened both ways.

**How it showed.** A row of 700 had a mistyped card, and was dismissed. In each case 1,420 were then paid for one shipment of 720 or 700, every command exited with 0, and nothing stayed listed.

- The row came with the right card, and then corrected to 720. Both were `id_conflict`, and `resolve --new` posted both.
- It came for 720 and was `id_conflict`. Then `clear` posted a version that the dismissal does not doubt, as its currency or reference differs, and `resolve` posted the listed one too.

**Cause.** `has_newer_rival` sees only rivals of which one has no step. And a row that is `id_conflict` only for a dismissal sets `knows_conflict`, which turns off the ledger's check for a version that was posted since.

**Fix.** Release 0.4 shipped without one. We had thought that the ledger would need to know which versions a person has seen. It only needs to compare references, which rules 10 do for events and for choices alike. [One reference is posted once](../decisions/one-reference-is-posted-once.md) has the decision.

**Tests.** `clearing/two_doubted_versions_of_a_stepped_row_are_both_posted.py` and `clearing/row_that_only_a_dismissal_doubts_is_posted_beside_its_correction.py`.
