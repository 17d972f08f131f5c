# `node --name r0` takes in nodes that it should not run

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** Independent tests of the operator's tools and of the host, on real processes.

**How it showed.**

- A node was moved to a machine with a shared process, and started as `move` says. At the next `restart`, that process took in the moved node too, found its folder locked, and failed at every start.
- A node was drained, and its folder was being moved. Its neighbours' process was killed once, and the unit brought the node back on a blank folder.
- On a host with `net.ipv4.ip_nonlocal_bind = 1`, the process took in another host's nodes, and never started.

**Cause.** At each start, the name stands for every node of that set whose address can be bound (`crates/clockwork/src/commands/node.rs`, `crates/config/src/address.rs`). It does not ask whether one runs elsewhere. A drain is noted only in the arguments with which the process executes itself, and a start by the unit has the old ones.

**Proposed fix, untried.** Ask the interfaces which addresses are this host's, and pass over a node that another process runs. Note a drain outside the arguments, and not only on the disk that may be under repair.

**Tests.** `processes/restart_after_a_move_stops_a_machine_for_good.py`, `processes/unit_restart_brings_a_drained_node_back.py` and `processes/shared_process_cannot_start_where_any_address_can_be_bound.py` are expected to fail.
