# The library's check of a chain left out more than we knew

Severity: security. Status: fixed on 2027-01-08.

**How it showed.** An operator appended a new revocation list to `revoked.pem`. The node logged that it had taken up the files, and the revoked gateway went on paying. A second report had an intermediate
that expired with no alert, after which no new connection was accepted. Reading the rest of the check with those two in mind found four more cases, and a test of each failed on the old code.

| Case | What happened |
| --- | --- |
| A second list of one issuer | Only the first was consulted. |
| Two authorities with one name, as after a change of key | The first one's list was applied to the second one's holders. Its signature did not fit, so they were refused. |
| A revoked intermediate that is also in `authorities.pem` | It stayed trusted, since the library keeps only a name and a key of an authority. |
| An authority that has expired | The same. |
| An intermediate that has expired | New sessions were refused, but open ones went on, and the expiry metric ignored it. |
| A list that begins on the last line of the one before, a list in DER, or a certificate in `revoked.pem` | The parser passed over it without a word. |

**Cause.** We had taken "the library checks it" for the whole rule. The rule is that a holder counts while no certificate of its chain, the authority's included, has ended or is on any list of its issuer.

**Options.** Keeping only each issuer's newest list, by its number, would have left the check to the library. But it loses what a partitioned or a delta list revokes, and it needs a second rule for two authorities with one name.
Refusing a file with two lists of one issuer keeps the earlier files in force, so the gateway would still pay, with only a line in the log. We took the union of all lists instead, by issuer and serial.

That gave up the check of a list's signature. A list can only shut a holder out, and whoever can write it can also write `authorities.pem`. A certificate that was only put on hold stays revoked until the list that has it is removed.

An expired authority is now refused, as OpenSSL refuses it. A cluster that ran on one would stop at the upgrade, so the changelog says to look first.

**Fix.** `tls/src/revocations.rs` and `anchors.rs`. An open session is checked again at each end of a certificate that it may rest on, and the metric gives the first such end. The recipe in SECURITY.md also lacked a key usage,
for which strict clients such as Python 3.13 refused its authority.

**Test.** `crates/tls/tests/tls/chains.rs`, and the strict check in `own_authority.rs`.
