# The archiver's unit writes elsewhere, and looks healthy

Severity: missing alert. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the manual's steps as an issuer follows them, on real processes.

**How it showed.** The unit kept its default `OPTIONS`, which the deployment guide says to correct. The archiver wrote to another folder, and the cluster's archive stood still. Prometheus raised no alert about it in four minutes, though `status` told.

**Cause.** `deploy/clockwork-archive.service` passes `--to`, which overrides the cluster file's `archive`. The metrics describe whichever folder the archiver writes.

**Proposed fix, untried.** Leave `--to` out of the unit.

**Tests.** `package/archivers_unit_writes_elsewhere_and_looks_healthy.py` is expected to fail.
