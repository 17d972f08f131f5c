# A full arbiter turned a pause into an outage

Severity: stall. Status: fixed.

**How it showed.** The arbiter's disk, or etcd's quota, was used up. After a short pause or a drain of one replica the shard decided nothing, although all its machines were healthy.

**Cause.** A member makes sure of the arbiter before it seals, but did so with a read, which a full arbiter still answers. No swap could follow.

**Fix.** A read also tries a write, at most four times a second: a synced file in the built-in arbiter's folder, or in etcd a write whose condition never holds. The reply says if that failed. A node then takes the
configuration and the time from it, but does not seal or drain. `status` shows the arbiter as `full`, and `clockwork_arbiter_up` is 0.

**Test.** The scenario `full-arbiter-stops-a-healthy-shard`, `a_read_says_whether_a_swap_could_be_written` and `a_read_says_that_etcd_is_full`.

**Cost.** A failover waits for one more sync at the arbiter. An arbiter that fills between that read and the swap still leaves the shard sealed until space is freed.

**What failed.** A probe that had succeeded was at first believed for 250 ms. Once replicas read the arbiter every second, the read before a seal often met such a stale outcome, and the script failed in four runs of five. Now only a failure is remembered. `a_probe_that_succeeded_says_nothing_of_the_next` shows that.
