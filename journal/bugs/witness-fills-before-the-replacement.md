# After one crash, the witness fills before a spare replaces the replica

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of the system's limits, on real processes.

**How it showed.** One replica was killed in a cluster that `init` had sized, beside a spare with room. Under one gateway's flood the witness was full after 9 to 17 s, and every gateway was then refused for about 50 s. Under card payments at 93% of the planned peak it was full after 46 s, and the shard stopped for 16 to 18 s. At 67% it stopped for 2 s.

**Cause.** A replacement waited for `replace_after_millis`, however fast the witness filled, and nothing limited how fast that was. `init` also plans 32 bytes for a command, and a card payment takes 108, as with [its other sizes](init-plans-only-for-plain-payments.md).

**Fix.** A witness reports how much of its log it has used, and `membership/witness_room.rs` has two rules for the replicas.

- A retired replica is overdue once the log would be 70% full before a copy could end, if a spare has room and the replica has been away for 5 s.
- While a recruit is named and no other spare could stand in, the frames shrink as the log goes from 70% to 85%. The routers' quotas then refuse whoever has the most in flight.

[The decision](../decisions/replacing-before-the-witness-fills.md) has the options and what is left.

**Tests.** The scenarios `witness-would-fill-before-the-replacement` and `witness-would-fill-during-the-copy` each fail without one of the rules. On real processes, `limits/card_payments_and_one_crash_stop_the_shard.py` now has 0.6 s without a decision, where release 0.5 had 17.6 s on the same busy machine. `limits/flood_after_one_crash_stops_the_shard.py` has 0.5 s in place of 50.5 s, and the spare is a replica 11 s after the crash. In two earlier runs the machine was too busy for a whole flood, so they count for nothing. Both scripts depend on speed, and CI runs only the scenarios.

Two older tests needed a replica that is not replaced. The spare of `witness_fills` is now `witness_only`, and the witness of `only-replica-loses-its-lease` has a larger log.

**Cost.** Under load, a replica that is away for more than 5 s may lose its place before `replace_after_millis` has passed. Nothing changes while every replica is a member.
