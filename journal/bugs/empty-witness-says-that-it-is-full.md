# A witness that had just skipped said that its log was full

Severity: false report. Status: fixed.

**How it showed.** After two power cuts in the simulator, a witness whose log was empty raised the alarm for a full one. It stayed unhealthy, and so could not stand in, for as long as it was listed with a retired replica.

**Cause.** A write had found no space just before the witness skipped ahead. The skip emptied the log, but the log remembered that refusal until its next write.

**Fix.** A skip forgets it.

**Test.** `a_log_that_has_skipped_is_no_longer_out_of_space`.

**Cost.** None is known.
