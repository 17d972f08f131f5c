# A witness that had the newest epoch did not ask everybody whose word it needed

Severity: stall. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator. A spare on the arbiter's machine had replaced a node, and served with a witness while the other replica restarted. That machine was then lost, and the arbiter came back old or empty.
Only the witness could catch it up, and it waited for ever, although the processes that it waited for were running.

**Cause.** It asked the replica of a replaced node, and the replica of a spare that had a place but had lost its disk. Only witnesses run there, and those speak only to the replicas that they know.

**Fix.** In a doubt that lasts, it asks their witnesses too. As that starts a witness on a home node, it asks one only if it hears of no later epoch than its own, and of no replica that runs alone there.

**Test.** The scenarios `rule-21-witness-asks-a-replaced-node` and `rule-21-witness-asks-a-blank-spare-with-a-place`.
