# A spare that could not drain was never recruited

Severity: stall. Status: fixed.

**How it showed.** A replica was lost, and the only spare was asked to drain while it stood in as a witness. It rightly stayed. But it never took that replica's place, so its log filled,
and the shard stopped until somebody restarted the spare. A generated script showed it in the simulator.

**Cause.** A process that drained offered to replace nobody and started no replica, and a replica that drains is never admitted.

**Fix.** A witness that its shard cannot do without may be recruited although it drains. Its replica begins to drain only once it is a member, or the witness is none. So the process still leaves as soon as it can be spared.

**Test.** The scenario `draining-witness-is-the-only-spare`.

**Cost.** Such a spare copies a shard that it will give up again.
