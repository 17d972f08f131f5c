# A restore that went back past an earlier one let a revoked gateway in again

Severity: security. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** Cluster B was restored from A's backup with `--old-cluster-is-gone`, and revoked a gateway. A's backup was then restored again. The command refused B's file and asked for A's, and the gateway paid in the third cluster.

**Cause.** The command tied the certificates to the backup's cluster. But revocations belong to whichever cluster served last, whatever moment the money goes back to.

**Fix.** The command takes the file of any heir of the backup's cluster. That alone would leave the wrong file as easy to give as the right one. So a restore also leaves the note `authority/successor` in the old folder, and a later restore refuses that folder and names the heir.
With `--dir` the note is written last, so a restore that fails leaves none. An operator whose heir is lost removes it.

We did not have the command follow the note and merge by itself. The heir's folder is often on another host, and its processes must be shown to be gone as well.

**Tests.** `a_third_cluster_inherits_from_the_second_and_so_has_its_revocations`, and the last part of `gateways_and_issuers_keep_their_certificates_only_if_the_old_cluster_is_gone`. They replace the script `second_restore_lets_a_revoked_gateway_in_again.py`.

**Cost.** A second attempt at a restore, into another new cluster, needs the first attempt's file or the note's removal.

**What remains.** A copy of the old folder from before the first restore has no note, and nor has one that release 0.5 inherited from or that could not be written. The last case gets a warning.
