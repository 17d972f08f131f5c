# A clearing run stops for a loss that never happened

Severity: stall. Status: open.

**How it shows.** Under random faults, `clear` stopped with "shard 0 may have given up some of what this run has done; run this again", although no loss was accepted. It was staged again by pausing `clear` through 44 changes of epoch,
which a run at 422b011c outlasts. Running it again gave exact books both times.

**Cause.** A run now checks that each shard still has the history in which it had its answers, since one that outlived an accepted loss had posted rows twice. A shard's lineage keeps 16 epochs with entries, and can confirm nothing older.

**What was tried.** No fix was built. The check was kept, as the bug that it ended moved money wrongly. The run could ask the configuration whether any loss is recorded, or begin again by itself.

**Test.** `a_run_goes_on_through_more_epochs_than_a_lineage_keeps`, in `bulk/history.rs`, which is expected to fail.
