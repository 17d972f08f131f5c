# An import from a machine whose clock was 5 s slow filled `id_memory`

Severity: stall. Status: fixed on 2027-01-08.

**How it showed.** With 32 MiB of `id_memory`, an import of 1.5 million rows stalled near its middle, and a gateway that sent 3,000 payments a second had 55,200 of 139,350 refused as `overloaded`. With the right clock, none was refused.

**Cause.** To go faster, `import` dated its IDs back until they had 3.75 s left to live, where they had had 15 s. It used its own clock, although ledger time alone may be 5 s off. An ID that arrives after its life leaves a mark
for a whole retry window, which is 32 times what the pace allows for. `card import` got the same short life without needing it.

**Fix.** The slot of each lineage that a tool reads tells it the ledger's time, and IDs are dated back from that. Only `import` shortens their life, and only as far as its rate requires.

**What is left.** After a restore with longer slots, a slot's number does not tell the time, and the tool uses its own clock.

**Test.** `bulk/ledger_clock.rs`, and `testing/regressions/operating/import_with_a_slow_clock_fills_id_memory.py`, which found 100,000 entries for 50,000 accounts before the fix.
