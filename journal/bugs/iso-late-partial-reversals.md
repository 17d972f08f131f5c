# Partial reversals that were settled with an archive left another amount

Severity: wrong money. Status: fixed.

**How it showed.** A sale of 50.00 was forgotten. Its reversals to 40.00, 30.00 and 20.00 came with the first last, and 30.00 stood. Two that had overtaken a late sale left 40.00 in place of 30.00, and a third gave a fee back.
A tester of the clients found it on real processes.

**Cause.** What a partial reversal leaves depends on the one that it follows, and on the debit's first amount. A late request carried only the reversal that left least, and the ledger guessed the rest.

**Fix.** The sender works out what they all leave, with the ledger's own function, and the late request carries that. The ledger already refuses it unless the archive has everything under its ID.

**Test.** `partial_reversals_leave_the_same_whichever_of_them_are_settled_with_an_archive` tries every order, with the ID forgotten at every point.

**Cost.** A late request has a new flag.
