# Retiring an inherited authority locked out holders that nobody had renewed

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it showed.** After `restore --old-cluster-is-gone`, `certificate retire-authority` succeeded without any `renew`, and the inherited `gateway` could no longer connect. Release 0.5 refused the command. No release had this bug.

**Cause.** [An earlier fix](inherited-certificate-supersedes-the-new-one.md) made the new cluster's own certificates supersede inherited ones. The guard took that for a renewal, although `init` had made them and nobody used them. One order answered two questions: which certificate is to stay, and whether its holder has been dealt with.

**Fix.** `issued.pem` keeps the order in which certificates were made or inherited, and the guard goes by that. So an inherited holder must be renewed or revoked after the restore. Only superseding goes by the signing key.

**Tests.** `security/retiring_after_a_restore_locks_out_gateways_that_were_never_renewed.py`, and `an_inherited_key_is_retired_only_once_its_holders_are_renewed_or_revoked`.

**Cost.** None.
