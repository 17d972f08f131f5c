# A retired replica trimmed its last answers after 32 epochs without a witness

Severity: lost data. Status: fixed.

**How it showed.** Only in [the model](../decisions/model-check.md), where a configuration lists one cut instead of 32. A replica went silent with answered entries that neither it nor its peer had marked as committed, and the peer had one more entry.
No witness could stand in, and the peer went through 32 epochs that answer nothing, as it would in a crash loop. The first replica returned, and trimmed those entries in order to fetch them again. If the peer was destroyed before it had,
they were on no disk.

**Cause.** A log kept what a listed cut or its own entry among the retired vouched for (Rule 9). The cut of that replica's epoch was no longer listed, and no witness had made another copy.

**Fix.** For each retired node, the configuration keeps how the last epoch ended in which it was a member.

**Test.** `no_answer_is_trimmed_after_more_short_epochs_than_a_configuration_lists` in the model, with 100,000 walks. There is no scenario.

Those walks then found a run that the code cannot take: a replica cleared its disk for a checkpoint of an epoch that it did not know. A real one goes by reports of its own epoch alone, and now the model does too.
A real one may still act on such a report after its source has gone on to the next epoch. But its log is then short of that epoch's cut, so nothing can have named it meanwhile, and the model takes the same step earlier.

**Cost.** The configuration has a new field.
