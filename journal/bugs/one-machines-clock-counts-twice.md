# One machine's clock counted twice

Severity: wrong money. Status: fixed.

**How it showed.** A spare beside the arbiter, or beside a member of etcd, replaced a replica. That machine's clock then went eight days ahead. Ledger time followed,
held money was spent, and the shard stopped once the clock was set right.

**Cause.** Clocks were counted by process, and the arbiter was always one more.

**Fix.** Each reading has its machine, the arbiter's and each etcd member's too, and a machine counts once (`node/wall_clocks.rs`). The cluster file says which processes share one.

**Test.** The scenario `rule-5-arbiters-machine-counts-once`, and `the_arbiter_has_the_machine_of_a_process_on_its_host`. The simulator's check of every slot now goes by machine too.

**Cost.** A lone replica on the arbiter's machine stops after 5 s, as it has no second clock. A shard that has no other machine at all is exempt, or it could never serve.
One machine under two names or addresses still counts twice, unless the process's `machine` is the arbiter's host.
