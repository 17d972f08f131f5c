# An inherited certificate counted as newer than the restored cluster's own

Severity: security. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** After `restore --old-cluster-is-gone`, `certificate revoke gateway --superseded` revoked the new certificate and left the old one. With `issuer`, the lost cluster's key could still credit.

**Cause.** A certificate's place in `issued.pem` said how new it was, and the inherited ones were appended.

**Fix.** Certificates are ordered by the key that signed them. Only the newest key signs, and inherited keys come before the cluster's own, so this also mends the folders that release 0.5 wrote. Their dates would not do: the new cluster may have been laid out before the old one last renewed.
A revoked certificate now supersedes nothing. So where the wrong one has been revoked already, the old one is listed as current, and `renew --all` renews it.

**Tests.** `a_clusters_own_certificates_supersede_inherited_ones_wherever_its_file_has_them`, for both roles. It replaces the script `inherited_certificate_supersedes_the_new_one.py`.

**Cost.** None.
