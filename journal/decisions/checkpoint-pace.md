# What does a checkpoint do to the slowest requests, and what else saves cores?

**Answer.** Its accounts do little harm. Its pages of IDs took up to two cores and 700 MB/s of the disk, so a checkpoint now goes only as fast as the log needs.
**That does not remove the slow spell after the first checkpoint,** which follows the bytes and not their pace.
**Date:** 2027-01-10. **Status:** stands.

[flip.py](../data/checkpoint-pace/flip.py) changes a trial's switches while the cluster runs, so that the variants share one host's moods.
