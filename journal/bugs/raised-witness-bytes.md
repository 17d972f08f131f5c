# Raising `witness_bytes` had no effect

Severity: stall. Status: fixed.

**How it showed.** After the runbook's cure the witness filled at its old size, and the shard refused requests.

**Cause.** A ring was sized only when its folder was made, and a witness kept its folder for good.

**Fix.** A witness whose ring has another size makes its folder afresh, once it is not listed and all its entries are committed.

**Test.** The scenario `raised-witness-bytes`.

**Cost.** The spare is no standby for that shard while it makes the log. A listed witness keeps its size until it is released.

**What failed.** Waiting until its log was short of a committed entry, as a skip does. After a restart of an idle cluster it never was.
