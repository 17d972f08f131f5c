# A completion with the network's approval code left its hold standing

Severity: wrong money. Status: fixed.

**How it showed.** Our approval of an 0100 was lost, and the network approved it with a code of its own. The 0220 had that code, the hold's field 37, another amount and no field 90. The hold stayed, even with `06` in field 25. So did any hold from before an upgrade.

**Cause.** [The fix for constant retrieval numbers](iso-constant-retrieval-number.md) took any other code than ours for proof of another purchase.

**Fix.** A hold forgets our code when its own advice comes, and one without a code is ended by any. `06` counts whatever field 38 has.

**Test.** `a_completion_with_the_networks_own_approval_code_ends_the_hold_that_we_had_approved` and `a_completion_with_an_approval_code_ends_a_hold_from_before_codes_were_kept`.

**Cost.** Without `06`, the hold still stays if its advice is lost or comes after the 0220.
