# Three ready replicas decided nothing, as two were for one place

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A random run of the simulator (seed 5200000143 of `lasting-faults` at 33a85660), which an independent test then staged on real processes.

**How it showed.** Two spares were recruited for a destroyed and a paused replica, and their witnesses' logs were full. The paused one woke, and the third was
destroyed. The shard was short of `min_copies` for good.

**Cause.** Of a holder and its recruit only one counts. A plan dropped the recruit, but could name it for another place only once it had erased its folder,
which takes an epoch that no plan could make.

**Fix.** A recruit that its place no longer needs is the first choice for any vacant one, in the same swap, and keeps what it has copied. While the shard has
stopped beside such a pair, a silent replica is overdue after `hung_after` instead of `replace_after`. The configuration is of the old kind, so this needs no
finalizing.

We did not bind recruits to places only at their admission. That would change the configuration's meaning, and let one false eviction hand a healthy replica's
place to a waiting successor.

**Tests.** The scenario `recruit-is-needed-for-another-place`, and `known/recruits_for_the_wrong_place_stop_the_shard.py`. The scenario's first draft had
witnesses with room, and the shard never stopped.

**Cost.** The shard stops for about a second. A replica that is paused just then loses its place early.
