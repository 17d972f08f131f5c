# One key took all the connections that gateways may have

Severity: security. Status: fixed.

**How it showed.** With one more copy of the authority's certificate in its chain, a key counted as a second holder, at a node and at an edge.

**Cause.** Sessions were counted by the bytes of the whole chain.

**Fix.** They are counted by the holder's identity, so a renewed certificate gives no second share either.

**Test.** `sessions_count_for_their_holder_whatever_the_chain_or_the_certificate`, in `tls`. The fix costs nothing.
