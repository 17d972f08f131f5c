# An upgraded cluster still forgot its revocations

Severity: security. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards.

**How it showed.** Release 0.3 revoked a gateway. After the upgrade a copy emptied `revoked.pem`, another holder was revoked, and the nodes were restarted. The
first gateway paid again.

**Cause.** The authority's own copy of its list, and the mark that the list is never empty, came only with the next revocation. That was too late. The nodes
took the new list for sound, as a newer one may leave out what has expired.

**Fix.** `upgrade --finalize` writes the copy and the mark if it has the authority's folder. The built-in authority's lists only grow, so a process now reports
any that lacks a serial, however new it is, and names that serial.

**Tests.** `an_earlier_releases_revocations_are_guarded_and_until_then_their_loss_is_reported`, and `upgrading/upgraded_cluster_forgets_its_revocations.py`.

**Cost.** One step in the upgrade, for a cluster that has revoked anybody.
