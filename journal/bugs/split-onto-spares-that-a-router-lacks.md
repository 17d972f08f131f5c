# A split cut a router off from half of a shard's accounts

Severity: stall. Status: fixed on 2027-01-08, before release 0.3.

We added spares, and left one router with the old cluster file. `clockwork wait` and `clockwork shard split` both succeeded. That router could reach only the one replica of the child that its file had.
Once that was killed, it refused 16 of 40 accounts as `unavailable`. With two new spares as the replicas it would have done so at once, and a split cannot be undone.

The command now asks every process how many spares its file has, and changes nothing while one lacks some. It does not notice a process that is down just then, or a network that parts a router from the spares.
The test is `a_split_is_refused_until_every_router_has_the_spares_in_its_cluster_file`.
