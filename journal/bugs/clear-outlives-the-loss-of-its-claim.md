# Rows were posted twice if a loss took nothing but the claim of their batch

Severity: wrong money. Status: fixed.

**How it showed.** A run claimed a batch and was paused, and `recover accept-loss` gave up that claim and nothing before it. The run posted the rows, could not finish the batch, and said to run it again.
The next run gave the batch new IDs, and posted them again.

**Cause.** The run compared the lineage with where each shard was before and after the claim. The first of those had been kept, and the second was read after the loss.

**Fix.** It reads the claim again after that second look, and before it sends a row.

**Test.** `a_row_is_not_posted_twice_if_a_loss_takes_nothing_but_the_claim_of_its_batch`, in `command_line/clear.rs`.

**Cost.** One more read for each batch.
