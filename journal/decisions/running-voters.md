# How does an operator place, begin and change the voters?

**Answer.** `init` places them on the cluster's own machines, evenly over the zones. The operator starts them and runs `init --configuration`
once. After that a voter is added or replaced by editing the cluster file and starting it, and the commands only guard against stopping one
that the quorum needs. **Date:** 2027-01-08. **Status:** stands. It replaces the operator's side of [etcd.md](etcd.md).

## The problem

One arbiter had one address and one folder. Voters bring four new ways to go wrong: too few of them, too many in one zone, a cluster that
begins twice, and two of them behind at once. Each should be refused by a command, and none left to a page of the manual.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| `--arbiter` names too few hosts | Refuse, and say that the option can be left out. | Adding voters on other hosts would keep old command lines working, but would put processes on machines that nobody named. |
| How many by default | The most, up to 4f+1, at which no zone has half. | Always 4f+1 if there are that many machines: two replicas and three spares would put three of five in the spares' zone. |
| Beginning | Write the voters' folders if all are on this machine, and otherwise ask the running voters. | Always writing folders, to be copied to the hosts, saves one command. But each copy that is left behind is an old disk with the first record on it. |
| Certificates | All voters share `arbiter.pem`. | One for each voter. I built that first, and took it out: migrating a cluster would need the authority's key, and any voter may propose any record anyway. The cost is that one stolen key means renewing it everywhere. |
| `status` without a quorum | It exits with 1, and its JSON has `quorum` beside `serving`. | Making `serving` false would keep "exit 0 exactly if `serving`", but would be untrue: a whole shard serves with every voter down. |
| Replacing | The name stays, and the address changes. | Adding a new name and removing the old takes two rounds of copying the file. |
| A lone voter | Only with `allow_faults`, or with one replica. It needs no name, and its folder is `arbiter`. | Forbidding it would cost every small test two more processes. |

`restart` and `voter replace` count only voters that every record names. A voter that has restarted may be behind, so stopping a second one
before then could end the quorum although both processes run.

`dev` says that it serves, and the harness begins a test, only once no voter is `joining`. The first records name the lives of the process that
wrote the folders, so even a new cluster's voters have all "restarted" once.

## What was checked

`crates/clockwork/tests/command_line/voters.rs` runs real processes. One test changes all three voters of a serving cluster, one at a time,
kills one of the new ones, and then has the shard fail over. Another restarts every voter in place, and sees that no epoch ends.

    cargo nextest run -p clockwork -E 'test(/^voters::/)'

Nothing here was timed, and nothing ran on separate machines.

## What remains

A voter takes f from the cluster file when it starts. So after `replica add`, the voters allow for a second old disk only once there are five
and they have been restarted.
