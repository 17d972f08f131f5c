# An issuer could make two parts of a checkpoint share a name

Severity: lost data. Status: fixed.

**How it showed.** By reading. Parts were named by XXH3-128, and a part of profiles is almost all bytes that an issuer chooses. We then made two inputs with
one hash by hand: they differ in two bytes, and no search is needed. We did not take that through a running cluster.

**Cause.** Equal names are taken for equal contents. One file would replace the other, and a joiner or a backup would keep the part that it already has.

**Fix.** Names are the first 128 bits of SHA-256. A backup's files are accepted under either name, so earlier ones still restore.

**Test.** `parts_that_were_made_to_collide_in_a_checksum_have_different_names`, in `storage`.

**Cost.** The formats of data folders and backups. SHA-256 is several times slower than XXH3, on the threads that write and load checkpoints.
