# After one flipped bit, a revocation missed its holder

Severity: security. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** A bit flipped within a serial in `issued.pem`. `certificate revoke gateway` revoked a serial that nobody has and exited with 0, and the gateway still paid.

**Cause.** Certificates and lists are signed, but those that came from our own files were only parsed. The same mistake was in `revoked.pem`: after a flip in a serial or in the issuer's name, a process with a new folder let the holder in. A flip in a section's first line hid the whole section.

**Fix.** The authority verifies each certificate that it reads, and says which one is damaged. A process verifies each list whose authority it knows. It finds that authority by the key's identifier, or for a built-in one also by its name, so no single flip hides both.
A list with a wrong signature still shuts its holders out, but the file counts as damaged. A section's last lines are counted like its first ones.

An operator's own list is not matched by name alone. An authority may have had two keys under one name, and a false alarm would keep every process from starting.

**Tests.** `crates/tls/tests/tls/damage.rs` flips a bit in every seventh byte of a certificate, and of files with one and two lists. It replaces the script `revoke_misses_a_certificate_after_a_flipped_bit.py`.

**Cost.** Each `certificate` command verifies one signature for each certificate, and fails until a damaged one is replaced. That was not timed.

**What remains.** A process with a new folder cannot tell an old list that is whole, as `security/new_folder_beside_an_old_list_lets_a_revoked_holder_in.py` shows. A short `nextUpdate` would bound that, but a late list would then stop payments, and learning revocations from peers needs a new call.
With an operator's own authority, an empty file is the documented start, so only the line `# revoked.pem is never empty` tells it from a failed copy.
