# Whoever could write an archive's folder could take or replace any file of the archiver

Severity: security. Status: fixed.

**How it showed.** A forged manifest said that a run was staged as `../keys/key.pem`. At its next start the archiver moved that key into the archive. The other way round, it replaced the key. With `_lookup` made a
symbolic link, it deleted every file in the folder that the link led to. A page that listed itself was accepted, and no walk through it would end.

**Cause.** Names from the manifest were joined to the folder's path as they were, and links were followed. The manifest's checksum has no key.

**Fix.** A folder follows a name one part at a time, never upward and never through a link (`place/src/folder.rs`). That holds for backups too. A page may list only what is below it.

**Test.** `archive/src/writer/forgeries.rs`.

**Cost.** Nothing *within* the folder of an archive or a backup may be a symbolic link. The folder itself may.

[A forged run](forged-run-ends-its-reader.md) needed a fix of its own.
