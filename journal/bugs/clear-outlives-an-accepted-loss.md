# A run of `clear` that outlived an accepted loss skipped rows for good, or had them posted twice

Severity: wrong money. Status: fixed.

**How it showed.** A run waited for a shard, or was paused, while `recover accept-loss` gave up some of its rows. It went on, marked the batch as done, and exited with 0, so no later run posted those rows.
If the loss took the batch's only marker too, the next run gave the batch new IDs, and posted again what the first had posted after the loss.

**Cause.** `clear` believed its own answers for as long as it ran.

**Fix.** Before it finishes a batch, and again afterwards, it checks that each shard's lineage still has every answer, as `import` does (`bulk/history.rs`). If not, it writes the batch's markers again,
leaves the batch open, and stops with the advice to run it again.

A kill before that check would still leave rows without their marker. So under the fifth rules a shard refuses a row that was compared before its present epoch. The run then checks the lineage, takes its turn
again, and goes on. [The same now holds for the end of a batch](clear-finishes-a-batch-after-a-loss.md).

**Test.** The two tests that call `outlive_a_loss`, and the one after them, in `command_line/clear.rs`.

**Cost.** Five more reads of each shard for each batch. After a failover the batch under way is sent again. A run [begins again](clear-stops-after-sixteen-epochs.md) if a shard has over 16 epochs between two checks.
