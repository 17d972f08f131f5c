# A shard was not shown as short if another shard's node had its older feed, and was down

Severity: false report. Status: fixed.

**How it showed.** A node was replaced, became a spare, and took a place in another shard. It went down and lost that place too, with the only copy of that shard's older feed. Then every member that had heard it restarted.
They did not call themselves short until it was back.

**Cause.** A member waited to hear each of its shard's own nodes and spares, and did not know which other nodes had served it.

**Fix.** It also waits for those that the configuration has [announced](rejoined-replica-never-heard-a-former-spare.md).

**Test.** The scenario `silent-holder-is-another-shards-node`.

**Cost.** A shard that lacks a part of its feed goes on calling itself short while such a node is down, even one that never had a replica of it.
