# A node's log keeps only the first reason why the voters have no quorum

Severity: misleading report. Status: fixed. Date: 2027-01-09.

**Who found it.** The scenario `rebuild_the_configuration`, in a run of all cluster tests on an overloaded host, which was made to find tests that fail now and then.

**How it showed.** The voters were down, and came back without their disks. The node's log said only that their connections were refused, and advised starting them.

**Cause.** A node logged one line for each outage. The scenario usually passed because the voters were back before the node's first call.

**Fix.** A node logs a line whenever the reason changes, but at most one in 5 s.

**Tests.** The scenario now starts the voters only after that first line, which is the order in which it failed.

**Cost.** None.
