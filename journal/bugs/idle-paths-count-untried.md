# An idle path counted as working if heartbeats came over it

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook.

**How it showed.** A spare's machine dropped long datagrams, or had its `frames` or `transfer` port closed. The spare still counted as a standby, `wait` exited with 0, and no
alert fired. The next drain or crash stopped payments. A drain did the same if the replica that stayed lost its long datagrams to the routers.

**Cause.** An idle path carries only short heartbeats, and those were padded only once service had suffered. A replica did not even ask whether the standby heard it.

**Fix.** A path is tried every second with what service would send. A replica and a standby each send a padded heartbeat and look for its receipt, and each makes a call.
The replica counts the standby only once all four have passed. A router sends a padded datagram, which the replica returns, and reports the replica as unheard after eight losses in a row.
`status`, `wait`, the alert and the check before a change all read those two lists. No format changed.

Two other designs were dropped on paper. Padding every heartbeat of a standby sends ten times as much. Taking a failed path out of a report's `hears` would let the plan avoid it, but a cluster
whose paths all have a wrong MTU, and which serves a light load today, could then never begin an epoch.

These limits remain:

- Routers try their paths only once the upgrade is finalized, as an older replica returns no padding. A standby of an older release makes no trials of its own.
- A node that gets SIGTERM does not go by the trials. [Plans do](../decisions/ranking-paths.md), as the scenario `standby-that-failed-its-trial-is-named-first` shows.

**Tests.** `operating/standby_that_hears_no_replica_counts_as_ready.py` and `network/drain_stops_payments_beside_a_wrong_mtu.py`, and the scenarios `standby-behind-a-bad-path` and
`router-behind-a-bad-idle-path`, which fail with `UntriedPathCounts` planted.

**Cost.** Each second, one full datagram each way on every session and between every replica and standby, and two calls for each such pair. From 32 shards on the interval grows with their number.
A refusal for want of a standby comes a second later. The effect on latency was not measured.
