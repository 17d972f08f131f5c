# An arbiter with an empty disk never caught up

Severity: stall. Status: fixed.

The arbiter restarted without its folder while every node ran. `status` exited with 0, and the next restart of a replica stopped the shard until an operator came.

**Cause.** Only `recover rebuild-configuration` could give the arbiter a configuration.

**Fix.** A missing configuration is a doubt like any other, and the nodes end it ([the old arbiter](old-arbiter-forks-the-shard.md)).

**Tests.** The scenario `rule-21-empty-arbiter-catches-up`, and `arbiter_with_an_empty_disk_never_catches_up.py`.

**Cost.** Tests that demanded silence until an operator came were replaced. They now demand it while the other replica is down, and then service with no operator: `rebuild_the_configuration`, `configuration_rolled_back`, `etcd_loses_the_configuration`, `etcd_rolled_back`, three tests of the command line and two of the audit.
