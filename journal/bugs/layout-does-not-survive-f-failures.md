# `init` accepted layouts that f failures stop

Severity: stall. Status: fixed.

Three replicas with the built-in arbiter stopped when the arbiter and one replica were killed. Two replicas stopped when one machine had both a replica and the arbiter.

**Cause.** A shard cannot leave out a replica without its arbiter. `init` gave at most a warning.

**Fix.** `init` counts the fewest machines whose loss stops a shard, by way of the arbiter, the spares, the routers or replicas that share a machine. If that is f or fewer it refuses, unless the cluster is for tests or the
operator names the weakness with `--accept-weaker`.

**Test.** `init_refuses_a_layout_that_f_failures_can_stop_unless_that_is_accepted_by_name` in `crates/clockwork/tests/command_line/layouts.rs`.

**Cost.** Three replicas need etcd.
