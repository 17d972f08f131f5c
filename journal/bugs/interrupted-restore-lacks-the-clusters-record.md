# An interrupted restore never began the cluster's record

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of power cuts.

**How it showed.** `restore --configuration` was cut short after the shards had begun. Its repeat was refused as "not new", and `upgrade` and `shard split` failed from
then on.

**Cause.** The cluster's own chain is begun last, and the repeat looked only at the shards.

**Fix.** A restore is finished only when that chain exists too, as for `init`.

**Tests.** `power/interrupted_restore_never_begins_the_clusters_record.py`.

**Cost.** None.
