# A forged backup could take all the memory of the machine that read it

Severity: security. Status: fixed.

**How it showed.** A developer who reviewed the security of backups found it by replacing one of a backup's files with a sparse one. `backup --verify` and `restore` read all of it into memory before they compared its hash. By reading, a manifest
that claimed a billion accounts had their memory touched at once, a file of the log grew tenfold as it was decoded, and small parts or entries could fill budgets of up to 1 TiB. The kernel would then end the command, or a node beside it.

**Cause.** Every size was the backup's own word.

**Fix.** A file is read only up to the length in its name, which has a bound, as have its entries and the manifest. The ledger takes memory only as its parts come. After each file the command looks how much memory it has,
and stops with an error beyond 15/16 of the machine's or its control group's. No lower bound is possible, as an honest backup of a large shard needs that much.
One forged part can still add some gigabytes between two of those checks.

**What failed.** Asking a bucket for one byte more than a file should have. `rclone serve s3` refuses such a range, and so every sound backup was refused. The length is now taken from the response, before its body is read.

**Test.** `admin/src/backup/forgeries.rs`, and `an_untrusting_loader_takes_no_memory_on_the_word_of_an_image` in the ledger.

**Cost.** A restore that needs over 15/16 of a machine's memory is refused, where it might have just fitted. So is a manifest of over 1/128 of it. Memory is touched at most 64 MiB ahead of the loader; the time that this costs was not measured.
