# A clearing run stopped for a loss that never happened

Severity: stall. Status: fixed.

**How it showed.** The outside check of the promises found it. Under random faults, `clear` stopped with "shard 0 may have given up some of what this run has done; run this again", although no loss was accepted. It was staged again by pausing `clear` through 44 changes of epoch,
which a run at 422b011c outlasts. Running it again gave exact books both times.

**Cause.** A run checks that each shard still has the history in which it had its answers, since one that outlived an accepted loss had posted rows twice. A shard's lineage keeps 16 epochs with entries, and can confirm nothing older.

**Fix.** Where the lineage is too short to tell, `clear` and `import` begin again by themselves, up to 16 times (`bulk/history.rs`). That is what the operator was told to do, and relies on no earlier answer. A loss that the lineage shows still stops the run.

**Test.** `bulk/history.rs`, and `a_run_outlasts_more_epochs_than_a_lineage_keeps` in `command_line/clear.rs`.

**Cost.** The file is read and checked again, and its wrong lines are printed again. As in any later run, an import calls those of its accounts in doubt that have been used meanwhile.
