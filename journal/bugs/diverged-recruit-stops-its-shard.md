# A recruit whose replay differs stops its shard

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to replays.

**How it showed.** After a bit had flipped in a lone replica's memory, the recruited spare found that its replay differed. The shard then began no epoch, and
the runbook's restart did not help.

**Cause.** That recruit still reports that it is ready, so the members seal for it. No plan is made while any node that is heard has diverged.

**Fix.** None has been tried. Before, such a spare exited, and took the witnesses of other shards along.

**Tests.** `found/recruit_whose_replay_differs_stops_its_shard.py` is expected to fail.

**Cost.** None.
