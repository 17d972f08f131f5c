# A certificate or a file was trusted too far

**Cause.** A certificate was checked when its connection began, or only as far as a library checks it, and revocations lived in memory. Some calls overlooked the caller's role. Archives and backups were read as if only we could have written them.

**What holds now.** [SECURITY.md](../../SECURITY.md) says what each role and each stolen key can do. Revocations are stored and reach open connections, and what a file says of itself is bounded.

## The bugs

- [A forged backup could take all the memory of the machine that read it](../bugs/forged-backup-exhausts-its-reader.md)
- [A forged run ended the process that read it](../bugs/forged-run-ends-its-reader.md)
- [A gateway could look up an issuer's clearing rows](../bugs/gateway-looks-up-rows.md)
- [A gateway could make stand-in IDs collide](../bugs/stand-in-ids-collide.md)
- [A gateway's key had any account credited through `resolve --earlier`](../bugs/gateway-credits-an-account-through-resolve-earlier.md)
- [A node's files could be read by every local user](../bugs/data-files-readable-by-all.md)
- [A process that restarted beside an older list forgot revocations](../bugs/restart-forgets-revocations.md)
- [A revocation list that spelled its issuer otherwise revoked nobody](../bugs/revocation-list-in-another-string-type.md)
- [A revoked node could write any shard's configuration](../bugs/revoked-node-writes-to-etcd.md)
- [An issuer could make two parts of a checkpoint share a name](../bugs/checkpoint-parts-can-collide.md)
- [An issuer's order to raise the budgets was not forbidden](../bugs/issuers-order-to-raise-budgets-is-let-in.md)
- [Nobody could read an archive's folder without being able to write it](../bugs/archive-folder-has-no-mere-reader.md)
- [One damaged certificate file had a process ignore every later revocation](../bugs/damaged-file-hides-a-revocation.md)
- [Revoked callers kept their idle connections](../bugs/revoked-callers-keep-idle-connections.md)
- [The feed let its readers test guesses at a profile](../bugs/feed-confirms-a-guess-at-a-profile.md)
- [The library's check of a chain left out more than we knew](../bugs/revocation-lists-and-chains.md)
- [Whoever could write an archive's folder could take or replace any file of the archiver](../bugs/archive-writer-reaches-the-archivers-host.md)
- [Whoever has a router's key can get the holders at other routers refused](../bugs/routers-key-gets-holders-refused.md)
