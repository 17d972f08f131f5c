# Each command had its own idea of a safe change

**Cause.** Commands checked different things, some of them only after they had stopped a process. Several could not be repeated after an interruption, or reported success before it was true.

**What holds now.** `protocol::change` weighs every change in one place, without I/O. [A command](../../docs/operating/changing.md) tries its files first, and can be run again.

## The bugs

- [A cancelled split command advised a repeat, which split a shard again](../bugs/repeat-of-a-cancelled-split-splits-twice.md)
- [A change stopped a process, and then could not write the certificates](../bugs/change-drains-before-its-certificates-fail.md)
- [A change stopped processes, and then could not replace the cluster file](../bugs/mounted-cluster-file-fails-a-change-halfway.md)
- [A drain is refused for voters that have lost their seats](../bugs/drain-counts-voters-without-seats.md)
- [A killed restore of nodes cannot be repeated](../bugs/killed-restore-of-nodes-is-refused.md)
- [A repeated `migrate` passed over `--currency`](../bugs/repeated-migrate-passes-over-its-currency.md)
- [A restart ran the old release again when a link had been changed](../bugs/restart-ignores-a-changed-link.md)
- [A rolling restart waits for ever on busy hosts](../bugs/restart-waits-for-a-whole-cluster.md)
- [A shard's accounts could be left in one site, and nothing said so](../bugs/accounts-left-in-one-site.md)
- [A split command that was killed at its end split again](../bugs/killed-split-command-splits-again.md)
- [A split cut a router off from half of a shard's accounts](../bugs/split-onto-spares-that-a-router-lacks.md)
- [A split happened after `--cancel` had succeeded](../bugs/cancelled-split-happens.md)
- [A split went onto spares that no router reached](../bugs/split-onto-spares-that-routers-cannot-reach.md)
- [Adding the first routers shut gateways out until those ran](../bugs/first-routers-shut-gateways-out.md)
- [An added replica did not raise the number of copies](../bugs/added-replica-adds-no-copy.md)
- [An interrupted `spares add` added its spares twice](../bugs/interrupted-addition-cannot-be-repeated.md)
- [An interrupted restore never began the cluster's record](../bugs/interrupted-restore-lacks-the-clusters-record.md)
- [Commands took files away from the processes that read them](../bugs/replaced-files-lose-their-readers.md)
- [Each command had its own idea of a harmless change](../bugs/commands-weigh-changes-apart.md)
- [No command asked which voters a node reaches](../bugs/commands-never-ask-whom-a-node-reaches.md)
- [Running `init --configuration` again did too little, or too much](../bugs/beginning-a-cluster-again.md)
- [The joined check overlooked sites, and a voter that only the operator missed](../bugs/weighing-overlooks-sites-and-a-missed-voter.md)
- [The restart of an idle spare waited for the whole cluster](../bugs/restart-of-an-idle-spare-waits-for-ever.md)
- [The runbook offered `give-up` for a wait that only `accept-loss` ends](../bugs/give-up-is-offered-for-a-cold-start.md)
- [Two drains at once took both routers](../bugs/two-drains-take-both-routers.md)
- [`accept-loss` judged by an epoch that had ended](../bugs/accept-loss-judges-by-a-stale-epoch.md)
- [`drain` asked only one replica for its standbys](../bugs/drain-asks-one-replica-for-its-standbys.md)
- [`give-up` advised its flag for a shard with only a witness left](../bugs/give-up-is-offered-beside-a-lone-witness.md)
- [`init` accepted layouts that f failures stop](../bugs/layout-does-not-survive-f-failures.md)
- [`migrate --currency` could not be repeated after its last step was interrupted](../bugs/migrate-cannot-be-repeated-with-its-currency.md)
- [`move` gave up a copy before the new one existed](../bugs/move-drains-before-it-copies.md)
- [`move` kept the old `machine`, so one host counted as two](../bugs/move-keeps-the-old-machine.md)
- [`move` refused a dead machine exactly when its shard waited for it](../bugs/move-refuses-a-machine-that-its-shard-waits-for.md)
- [`move` stopped a node before it found that it could not write a new key](../bugs/move-cannot-write-a-missing-key.md)
- [`move` was refused after `voter replace` to the same host](../bugs/move-takes-a-voters-port.md)
- [`rebuild-configuration` did not cope with an unfinished split](../bugs/rebuild-overlooks-an-unfinished-split.md)
- [`rebuild-configuration` named an option that was not enough](../bugs/rebuild-names-too-few-processes.md)
- [`replica add` took a child's only witness for a replica](../bugs/replica-add-takes-a-childs-witness.md)
- [`replica remove` advised a restore that was not needed](../bugs/replica-remove-advises-a-restore.md)
- [`replica remove` returned before the nodes had drained](../bugs/replica-remove-returns-early.md)
- [`replica remove` took away a disk that still counted](../bugs/replica-remove-takes-a-counted-copy.md)
- [`replica remove` waited for a file that it had not asked to be copied](../bugs/removal-waits-for-a-file-it-never-asked-for.md)
- [`restart` ended a voter whose files had a mistake](../bugs/restart-ends-a-voter-with-a-mistake-in-its-files.md)
- [`restart` waited for the standby that it was meant to cure](../bugs/restart-cannot-cure-a-wrong-mtu.md)
- [`shard split --cancel` never ended while the nodes ran 0.3](../bugs/cancel-never-ends-on-nodes-of-0.3.md)
- [`upgrade --cancel` said that any process could go back before that was true](../bugs/cancelled-upgrade-was-not-cancelled.md)
- [`voter replace` stopped a voter, and then could not write the cluster file](../bugs/voter-is-stopped-before-its-file-is-refused.md)
