# Splits filled the disks of all witnesses

Severity: stall. Status: fixed in part on 2027-01-08, before release 0.3.

In [the run with a billion accounts](../runs/billion-accounts.md), each of four spares had reserved 2 GiB for each of eight shards, on a disk of 24 GiB. They did the same for six children, which filled their disks.
Their witnesses then failed and were started again, those of the old shards too, and `status` said that the loss of a site would stop a shard.

`shard split` checked the room of the recruits, but not that of the standbys. It now refuses unless every spare has room for the children's witnesses. The test is `every_standby_needs_room_for_the_childrens_witnesses`.

Separate commands, which this run had used, and spares on one host were [fixed later](two-splits-fill-the-witnesses-disks.md).
