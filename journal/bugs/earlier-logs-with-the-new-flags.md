# A request that an earlier release had refused would have been carried out on replay

Severity: wrong money. Status: fixed.

**How it showed.** It was found by reading. A request whose currency had one of three high bits was `invalid`, and those bits are now flags.

**Cause.** They were read under every version of the rules.

**Fix.** Before the fifth rules they make a request invalid.

**Test.** `the_log_of_an_earlier_backup_has_no_valid_request_with_the_flag_of_a_repeat`.
