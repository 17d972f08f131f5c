# `inspect --commands` called sound commands invalid

Severity: false report. Status: fixed.

Every credit and every opening of an account was listed as `invalid`, and so was every late request and every one with a retrieval number. The runbook uses that list to tell which of two replicas is wrong,
and to reconcile answers that were given up. An operator would have taken those commands for ones that moved no money.

**Cause.** The byte of a command's kind also has a bit for annotations, such as its author, and one for a late request. The name was looked up with those bits.

**Fix.** It is looked up without them.

**Test.** `inspect_names_the_kind_of_a_command_that_records_its_author` in `crates/clockwork/tests/command_line/operating.rs`.

**Cost.** The fix costs nothing.
