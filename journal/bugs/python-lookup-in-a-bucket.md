# Python's lookups in a bucket hung after a fork, and aborted without file descriptors

Severity: stall. Status: fixed.

**How it showed.** A forked child's lookup never ended, not even on Ctrl-C. A process without free descriptors was aborted by its first lookup.

**Cause.** All buckets shared one runtime, which was made at the first call, with an `expect`, and has no threads in a child.

**Fix.** Each bucket has its own runtime, whose failure is an error. A lookup runs on a thread of its own, so that a signal can end the wait.
An archive that cannot start its threads reads without them.

**Test.** `testing/end_to_end/test_python_processes.py`.

**Cost.** Two threads for each open bucket, and one for each lookup from Python.
