# A site behind a wrong MTU stopped the sound sites

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the core, on real processes. Release 0.3 has it too.

**How it showed.** The link of a site with two spares lost datagrams of over 1,300 bytes. After one replica had restarted, both sound replicas said that their own long datagrams were lost. The shard decided nothing until the link was repaired, although it outlasts a full cut of that site.

**Cause.** [An earlier fix](black-holed-successor-evicts-the-sound-replica.md) had a node count the machines that miss its padded heartbeats. A site's link is one fault, but it counted once for each machine behind it. Machines of the node's own site also spoke for the node, though their paths do not cross that link.

**Fix.** If the cluster spans sites, a node counts sites. A site misses it only if no machine there hears it, and being heard in its own site does not speak for it.

**Tests.** The scenario `black-hole-at-a-site` fails with `BlameCountsEveryMachine` planted. Our first two versions of it sent long frames before the crash, and did not always fail that way. `network/site_behind_a_wrong_mtu_stops_the_shard.py` is the first case, and also holds with `--replica-site`.

**Cost.** None. While only two sites are up, neither can tell whose link is bad.
