# A signal lost asyncio replies, and `close` never returned

Severity: stall. Status: fixed.

**How it showed.** A handler raised while replies were being handed to their tasks, and `await client.close()` hung.

**Cause.** The whole batch had been taken out of the mailbox, and the exception dropped the rest.

**Fix.** Replies stay in the mailbox until they have been handed on, and each step can be repeated. A handler that raises within asyncio's own
code can still lose a task's wake-up, as in any program.

**Test.** `testing/end_to_end/test_python_processes.py`.

**Cost.** One more copy of each reply.
