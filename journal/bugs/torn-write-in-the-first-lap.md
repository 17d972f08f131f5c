# A zeroed sector passed for a torn write in a log's first lap

Severity: lost data. Status: fixed.

**How it showed.** A process ended within 10 slots of its last entry, as it does whenever it is killed under load, and its log had yet to come round. The disk then zeroed a sector of that last batch.
Recovery dropped the batch, and called the folder intact. Its answers were lost if every other disk that had confirmed them was lost too.

**Cause.** The place of a batch of the first lap had zeros before. The folder was byte for byte one that a power cut leaves.

**Fix.** The log may end only where its file durably has stamped sectors, up to that end and for one page more. In the first lap, blank sectors are written ahead of the batches, and the sync of an earlier batch makes them durable.
A batch that reaches beyond them waits for a sync of its own blanks. So does a checkpoint that lets the log begin behind a batch in flight. A new log and a mended one get blanks too. Zeros are now damage in every lap, for replicas and witnesses.

**Tests.** `zeros_in_the_last_batch_are_damage_in_the_first_lap_too`, and `first_lap.rs` in the storage crate, which cuts the power at every step of small and large batches.
The chaos scenario `torn_tail` used to tear a write with zeros, which no power cut leaves any more. It now puts the blank sector back.

**Cost.** Data folders have format 11. The first lap is written twice, as it already was for small batches. In that lap, a batch takes two syncs if it is over 1 MiB, or much larger than those before it.

**What no fix can do.** A disk that puts back exactly what a sector had before its last batch leaves the folder of a power cut, byte for byte. Only the other copies make up for that.
