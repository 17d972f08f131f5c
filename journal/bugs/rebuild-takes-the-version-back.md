# A rebuild could take the version in use back

Severity: false report. Status: fixed.

`recover rebuild-configuration` kept whatever record of the cluster some voter still had. On 2027-01-08 we finalized an upgrade, erased two voters, and gave the third its folder from before.
After the rebuild every shard used version 15 and the record said 14. `upgrade --cancel` said "Any process can go back", although every node's folder was marked against the old program.

The rebuild now keeps such a record only if no shard has a later version. Shards are rebuilt one by one, so it also replaces a record that it made for an earlier shard.

**Test.** `a_rebuild_from_a_voter_that_missed_the_finalizing_keeps_the_version`.
