# A 0220 that arrives after its clearing row is posted again

Severity: wrong money. Status: open.

It is fixed for a final row, within the limits below.

**How it showed.** A clearing row posted a purchase, and its 0220 came later. The account paid twice.

**Cause.** The ledger forgot a hold that had ended, and the edge posts a completion without a hold, as it must for a hold that expired.

**Fix.** A final row leaves a *cleared* hold, which holds nothing and is in no statement (`ledger/src/live_account/cleared.rs`). A posting that names it is declined, and the edge
answers `00`, or `94` if the amount differs. It goes by every name that the open hold had: at first it lacked those of its advice's repeats, and a 0220 that quoted one was posted again.

**Still open.** A 0220 is posted again if:

- its row was `partial`. It cannot be told from the next part of the same purchase.
- it comes over a week after its row, or the cleared hold has given way to newer holds.
- it is a refund that was never pending, or it quotes an increment in place of the hold.
- its hold had already ended when `clear` looked it up, and it arrives between then and its row.

**Test.** `ledger/tests/ledger/cleared_holds.rs` and `testing/end_to_end/test_clearing.py`, where the partial row is expected to fail.

**Cost.** Cleared holds fill what open ones leave of their quarter of `account_memory`, and checkpoints grow with them. Their accounts do not take the short way for authorizations. Neither was timed.
A restore keeps them, so a smaller cluster needs room for them too.
