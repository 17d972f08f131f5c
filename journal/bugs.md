# Bugs

Every real bug that a test, the simulator, a fuzzer or an audit found: what it was, how it was found, and the fix.

## A gateway looked for a new standby at the node that had just failed

With three replicas, a gateway whose standby froze began its search with that same node, and so went a few more
milliseconds without one. A scripted test of an idle gateway found it. The search now starts behind the lost node.

## A log file of all zeros passed for an empty log

Recovery would have reported an intact folder that held only its checkpoint, where it should report damage. Rereading
the recovery code found it. The log's file now ends in a page that ties it to its manifest, and a test zeroes the file.

## The smallest budgets for IDs were overrun

Below about 7 KiB of `id_memory`, the least size of the tables was added to the ring's share instead of being taken out of it.
With few segments, buckets were also rounded too narrow to span the retry window, so a trickle was refused as `overloaded`.
The ledger's model test and a test of a trickle found them. The ring now gets what the tables leave, and widths round up.
