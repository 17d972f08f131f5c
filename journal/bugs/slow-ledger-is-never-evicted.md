# A replica with a slow ledger is never evicted

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** A run at full size on separate machines, of 3 million requests a second. A script then showed it on one machine.

**How it showed.** A replica on a starved host confirmed the log in time, but applied it up to 2.8 s late. For 12 s its shard missed nearly all requests, while the other replica had three idle cores. Once a chance silence had evicted the slow one, the other carried the whole load. This cause accounts for 6.8 million of the run's 15.0 million misses. On one machine, 41 to 72% were missed, and none with that replica killed instead.

**Cause.** Only silence and late confirmations evict, and `ordering/open.rs` deliberately does not count late results. `ordering/overload.rs` would often excuse the member too. A replica that was evicted for silence may return after 60 ms, and this one was admitted 16 times.

**Proposed fix, untried.** Call a member slow if it is behind while another has time to spare, and admit it again only once its ledger has kept up. Count that time as absence, so that a spare replaces it. Under a true overload one of two always falls behind first, and [evicting it only costs a copy](../decisions/overload-evictions.md), so evict only if the witness will outlast a replacement. Never leave the better replica out.

**Tests.** `limits/replica_with_a_slow_ledger_is_never_evicted.py` is expected to fail.
