# A change stopped a process, and then could not write the certificates

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's commands. Release 0.3 has the same order of steps.

**How it showed.** With `certificates/` mounted read-only, `move` handed a replica over to the only spare, and then failed.

**Cause.** Only the cluster file was [tried beforehand](mounted-cluster-file-fails-a-change-halfway.md).

**Fix.** `move`, `routers remove` and `replica remove` first open the authority, and try its files and `revoked.pem`. `move` also tries the holder's file.

**Tests.** `operating/change_drains_and_then_cannot_write_its_certificates.py`.

**Cost.** None. `authorities.pem` is not tried, as only the first revocation after an upgrade writes it.
