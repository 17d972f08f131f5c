# A doubt counted a blank disk twice

Severity: stall. Status: fixed.

**How it showed.** Three replicas and two spares, of which one was dead. The power failed, and one replica came back blank. Those are f failures, but the arbiter stayed in doubt. It was staged in the simulator, where 422b011c resumes.

**Cause.** A blank machine, and as many restarted ones as may have failed, [do not count](cluster-file-goes-back-with-the-arbiter.md) among those that would know of a change of the cluster file. But a blank machine that has
forgotten one is itself among those failures.

**Fix.** Each blank machine lowers the number of restarted ones that are left out by one (Rule 21).

**Test.** The scenario `rule-21-blank-replica-and-a-dead-spare-after-restarts`. If the spare that is left restarts too, [the shard waits again](power-cut-with-a-blank-replica-and-a-dead-spare.md).

**Cost.** If one disk is lost while another goes back with its cluster file, and so does the arbiter's on a third machine, that may go unseen. With three replicas it is beyond f.
