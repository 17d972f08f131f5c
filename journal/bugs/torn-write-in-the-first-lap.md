# A zeroed sector can still pass for a torn write in a log's first lap

Severity: lost data. Status: open.

**How it shows.** A process ends within 10 slots of its last entry, as it does whenever it is killed under load, and its log has yet to come round. The disk then zeroes a sector of that last batch.
Recovery drops the batch, and calls the folder intact. Its answers are lost only if every other disk that confirmed them is lost too.

**Cause.** The place of a batch of the first lap had zeros before. The folder is byte for byte one that a power cut leaves, so no recovery can tell the two apart.
The same holds in any lap for a disk that puts back exactly what a sector had before, and for that no fix is possible short of a second sync before each answer.

**A fix** for zeros would stamp the whole ring when it is made, which writes `log_bytes` before a new node or witness can start. It was not tried.

**Test.** `zeros_in_the_last_batch_are_damage_in_the_first_lap_too`, which is expected to fail.
