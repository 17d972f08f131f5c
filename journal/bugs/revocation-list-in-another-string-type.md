# A revocation list that spelled its issuer otherwise revoked nobody

Severity: security. Status: fixed on 2027-01-10.

**How it showed.** A script made a list whose issuer was a PrintableString, for certificates that had a UTF8String. OpenSSL found the gateway revoked, and it went on paying.

**Cause.** Names were compared by their encoded bytes.

**Fix.** They are compared by their attributes, whatever the string type, letter case, spacing or order. The bytes are still what is stored, so kept revocations open as before.

**Test.** `security/revocation_list_that_spells_its_issuer_otherwise_is_ignored.py`, and the unit test in `tls/src/names.rs`.

**Cost.** Names are parsed only for a serial that is on some list. Unicode normalization is not applied, and a list that drops an attribute names another issuer.
