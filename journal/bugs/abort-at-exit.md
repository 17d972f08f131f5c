# A node or an edge could abort while it exited

Severity: false report. Status: fixed.

**How it showed.** By reading, after [a command had done so](early-bugs.md#a-command-printed-its-answer-and-then-aborted). It was not seen in a node or an edge.

**Cause.** AWS-LC wipes its random state at exit, and aborts if a thread then asks for random bytes for its first time. The earlier fix covered only the client's thread.

**Fix.** The program flushes its output, and ends without running the C libraries' destructors.

**Test.** `no_librarys_destructor_runs_at_exit`.

**Cost.** The random state is left to the kernel, as it is after a crash. Tools that report at exit, such as those for coverage, see nothing of the program.
