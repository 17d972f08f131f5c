# Bugs

Every real bug that a test, the simulator, a fuzzer or an audit found: what it was, how it was found, and the fix.

## A gateway looked for a new standby at the node that had just failed

With three replicas, a gateway whose standby froze began its search with that same node, and so went a few more
milliseconds without one. A scripted test of an idle gateway found it. The search now starts behind the lost node.

## A log file of all zeros passed for an empty log

Recovery would have reported an intact folder that held only its checkpoint, where it should report damage. Rereading
the recovery code found it. The log's file now ends in a page that ties it to its manifest, and a test zeroes the file.
