# Commands reported success before their files were durable

Severity: lost data. Status: fixed.

**How it showed.** After a power cut there was no cluster file although `init` had succeeded, and a removed replica was back in it.

**Cause.** A file was synced, but not the folder that has its name.

**Fix.** The crate `durable` does both, for the cluster file, certificates, card keys, the folders of `restore`, `dev` and the arbiter, and the report of `clear`.

**Test.** `command_line/durability.rs`.

**Cost.** One more sync for each file or folder.
