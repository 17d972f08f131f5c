# A witness's log was never scrubbed

Severity: lost data. Status: fixed.

**How it showed.** By reading: the guide said that a running folder is scrubbed, and a witness's was not. A damaged stretch counted as a copy until somebody needed it.

**Fix.** A witness that is a member or retired reads its log and its manifest at `scrub_bytes_per_s`. It writes a bad manifest or a lost file again. Damaged entries raise the alarm, and move its base past them, as they did when a joiner met them.

**Test.** The scenario `witness-is-not-scrubbed`.

**Cost.** Those reads, for each shard that the spare stands in for.
