# A row was called `posted_before` for a completion that a loss had taken

Severity: wrong money. Status: fixed.

**How it showed.** A run found a row's completion in the feed. `recover accept-loss` gave that completion up before the run began its first batch. The run exited with 0, and the purchase was never posted.

**Cause.** The run watched the shards' lineages only from its first batch on, although it had read history and claimed its name before.

**Fix.** It notes where the shards are before and after it looks up the rows, and confirms that before it claims any batch.

**Test.** `a_row_is_not_called_posted_if_its_completion_is_lost_before_the_first_batch`, in `command_line/clear.rs`.

**Cost.** Two more reads of each shard for each batch.
