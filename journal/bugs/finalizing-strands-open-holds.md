# Finalizing stranded the open holds of a cluster that had never had a choice

Severity: wrong refusal. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of stored data, on real processes.

**How it showed.** A cluster began under release 0.4, and its archive had an accepted gap or an expiry. After finalizing, the completion and the reversal of holds from before that were `too_old`, and the money stayed held. Release 0.4 had taken both a moment earlier.

**Cause.** [The fence](../decisions/one-reference-is-posted-once.md#the-fence) guards against choices of release 0.3 that the archive has lost. Binding set its floor at the archive's beginning on every shard with older accounts, without asking whether there was anything to fear.

**Fix.** The floor now needs evidence. Every such choice has left a row in the ledger, for good, and each shard counts those rows. Binding counts the archive's choices whose digest the ledger confirms.
Only if the ledger has more is a floor set. The same comparison lifts a floor that release 0.5 has set, by a command that is new in rules 11, so finalizing is the way out for those clusters. [The decision](../decisions/floor-by-evidence.md) has the other ways.

**What is left.** A cluster whose archive has lost even one such choice keeps the floor for all purchases from before the archive's beginning, since nothing says which purchase it was about. Their events become exceptions for a person.

**Tests.** `upgrading/finalizing_strands_open_holds_from_before_a_gap.py`, through the migration and after release 0.5 has finalized. It replaces a script of the same name that upgraded from 0.4 while it served.
In the ledger, `a_floor_of_rules_10_can_be_lifted_only_under_rules_11` and `a_shard_counts_its_own_choices_by_key_through_a_checkpoint_and_a_split`.

**Cost.** One comparison for each card that is linked or loaded. While a floor stands, `clear` and `resolve` read the archive's exceptions once more. Neither was timed.
