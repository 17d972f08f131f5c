# The authority signed a damaged list anew

Severity: security. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it showed.** In a folder of release 0.3, a bit flipped within a serial in `revoked.pem`. No process started, so the operator repeated a `certificate revoke`. It succeeded, and the revoked gateway was let in.

**Cause.** [Processes check a list's signature](flipped-bit-defeats-a-revocation.md), but the authority did not. It relied on its own copy of the list, which such a folder lacks.

**Fix.** The authority makes the same check. If either copy is damaged, it opens only when the other is whole. Restoring and finalizing read the lists by the same code.

**Tests.** `security/authority_signs_a_list_with_a_flipped_bit_anew.py`, and `an_authority_with_one_copy_of_its_list_opens_only_if_that_has_lost_nobody`, which flips a bit in every seventh byte.

**Cost.** Without a whole copy, `certificate` commands fail until the operator brings one from another host.
