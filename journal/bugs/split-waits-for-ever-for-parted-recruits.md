# A split waited for ever when its recruits could not hear each other

Severity: stall. Status: fixed on 2027-01-08, before release 0.3.

After `clockwork fault partition spare0 spare1`, both recruits caught up and stayed `ready`. The parent rightly did not decide, but it judged each recruit alone, and so never gave up either.
The split kept both spares, and the command did not end even after its `--seconds`, as the bytes that they had fetched kept growing.

A recruit that does not hear another ready one now makes no progress, so the split undoes itself after `replace_after`. The scenario is `rule-23-recruits-do-not-hear-each-other`.
The command no longer counts what a ready recruit fetches, as `the_command_ends_if_its_recruits_only_follow_the_parents_log` shows.
