# A replacement put two replicas on one machine

Severity: lost data. Status: fixed.

With three replicas, a spare on the machine of one absent replica took the place of another. The first returned, the third erased its folder, and two destroyed machines then lost the whole shard.

**Cause.** Only a replica's own report said where it was, and erasing counted replicas instead of machines.

**Fix.** The configuration records the machine of every holder, recruit and retired node, and wholeness is counted by those. A recruit is on no other holder's machine, however long that has been away. A holder that shares a machine all the same gets a recruit and yields to it. A replica that has lost its place but is still retired stands by, and can be recruited with the data that it has.

**Tests.** The scenarios `crowded-shard-mends-itself`, `rule-16-three-replicas-on-two-machines` and `recruit-shares-a-machine`, and the two scripts `*_two_replicas_on_one_machine.py`. `two-replicas-on-one-machine` lost its stage to the fix, so the second of those scenarios now catches its planted bug.

**Cost.** A spare beside an absent replica can replace only that one.
