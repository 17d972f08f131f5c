# Routers refused a shard whose epochs had been taken back

Severity: stall. Status: fixed.

After `rebuild-configuration` and `accept-loss`, the shard served in an earlier epoch than the routers had seen. They refused it until they were restarted.

**Cause.** A router took up only later epochs.

**Fix.** While none of the members that it knows serves, it takes the view of any replica that does. Nothing that safety needs rests on that (Rule 13).

**Test.** `routers_follow_a_rebuilt_configuration_back_to_an_earlier_epoch` in `crates/clockwork/tests/command_line/procedures.rs`.

**Cost.** The fix costs nothing.
