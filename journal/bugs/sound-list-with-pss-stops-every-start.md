# A sound list with a PSS signature kept processes from starting

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it showed.** An operator's own RSA authority signed its list with PSS and the longest salt. OpenSSL verified it and release 0.5 served with it, but an edge refused to start, saying that the list had changed since it was signed. No release had this bug.

**Cause.** [The new check of a list's signature](flipped-bit-defeats-a-revocation.md) assumed that the library says when it lacks a scheme. But the library reads only the hash from PSS parameters, assumes the rest, and calls any other signature wrong. It does the same for an RSA key of under 2,048 or over 8,192 bits.

**Fix.** A wrong signature counts as damage only if the key's size, the salt and the mask's hash are ones that the library implements. The edge's error also no longer speaks of the default certificate when `--identity` names another.

**Tests.** `security/sound_list_with_a_pss_signature_stops_every_start.py`. No test has a key of those sizes.

**Cost.** A flipped bit in such a list goes unnoticed, as it did in release 0.5.
