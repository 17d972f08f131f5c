# Locks failed on NFS

Severity: operating. Status: fixed on 2027-01-10.

**How it showed.** A script gave `flock` the rule of NFS, which grants an exclusive lock only on a file that is open for writing. A second run of `clear`, `card change-key` and `spares add` failed. `migrate` locked its files in the same way.

**Cause.** Each place opened its file for reading.

**Fix.** `durable::lock` opens it for writing where it may, and so does the report of `clear`.

**Test.** `files/locks_on_files_opened_for_reading_fail_on_nfs.py`. No real NFS server was used.

**Cost.** On NFS, the lock on a folder, as the certificate authority and a voter take it, binds only its own host.
