# One gateway could use up the memory for holds, for weeks after its revocation

Severity: security. Status: fixed.

**How it showed.** After 8,738 pending refunds of one key, which need no funds, another gateway's hold was declined as `ledger_full`. Nothing said whose they were.

**Cause.** All senders shared one limit, and the ledger did not know who had placed a hold.

**Fix.** The router adds the author to every request that opens a hold, and the hold keeps a hash of it. Beyond the limit there is a reserve of a quarter as much, which an author may use while
it has fewer holds than there are places left. The feed names the author, so a revoked key's holds can be found and closed. Revoking does not close them, as most may be genuine.

**Test.** `an_author_who_fills_the_memory_for_holds_leaves_a_reserve_for_the_others_which_none_can_take_whole`, and `security/one_gateway_fills_the_memory_for_holds.py`.

**Cost.** Such a request is longer by its author's name in the log and the feed, and a hold by four bytes in a checkpoint. Holds may take 5/16 of `account_memory`, not 1/4.

**What remains.** The reserve is of no use to an honest sender that already has more holds than it has places, or to the other callers of an edge through which the flood came.
