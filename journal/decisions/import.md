# Importing accounts

**Its pace is replaced by [fast-import.md](fast-import.md).**

## Resuming

Remembered IDs last two minutes, and an import may be resumed after a week. But `open` never changes an account that exists, and none is
ever closed, so repeating is always safe. The real problem is the report: after a crash, is an account that exists with another balance ours
and since used, or a stranger's?

| Option (reasoned only) | |
| --- | --- |
| IDs made from the file and the line | Exact, but only within the retry window. |
| Call every existing account done | One request a row, and no file. It hides the conflicts, which are the errors that cost money. |
| Note in each account which import opened it | Exact for ever, for bytes in every account and a new format. |
| **Look every account up first, and write a bookmark before each batch** | Two requests a row. Conflicts are known before anything changes, and the dry run is the same code. |

An import at 200,000 a second would take over 1 GB of `id_memory` that `init` did not plan for, and a full one refuses payments. As its IDs
need not be remembered, they are dated back by seven eighths of the retry window. That is reasoned; we did not run a ledger full without it.
Late requests later made that backfire: the ledger kept a second entry, for a whole window, about each request whose ID was over half a window old. An import of 100 accounts left 200 entries.
Dating them back by seven sixteenths left 100, but for 68 s. The ledger now [draws that line](late-requests.md) at a whole window, so seven eighths leave 100 too.

Trying it by hand, a file that was too large stopped at line 541,718 and left a ledger half filled, whose budget cannot be raised. So a file that
cannot fit is now refused whole.

## Beside a million payments a second

At `9deafc6`, 2x2 on one 32-core machine with one disk, otherwise quiet; 2 million accounts, 500 gateways, answers not checked, the default `--rate`. The
figures are the p99 of each second, in one run of 52 s with nothing refused or unknown.

| Seconds | Beside the load | Took | p99, ms |
| --- | --- | --- | --- |
| 0 to 7 | Nothing | | 3.2 to 4.3 |
| 8 to 29 | 2 million bare accounts | 21.6 s | 3.5 to 4.5 until second 24, and then 6.3 to 9.2 |
| 30, 31 | Nothing | | 6.2, 27 |
| 32 to 42 | 150,000 with profiles of 750 bytes | 10.0 s | 5.5 to 62, and over 10 in five of eleven |
| 43 to 51 | Four doctors, for five of those seconds | | 3.2 to 7.8, and once 30 |

In a second run of 46 s, only the profiles were imported, from second 4 to 13. The p99 was 5.1 to 8.3 before the import began, 6.0, 6.8 and 29 in
its first three seconds, and 3.4 to 3.9 in its other seven. Afterwards it was 2.9 to 4.7.

Over the whole runs the p99 was 7.5 and 5.3 ms. Both had a spell of about 6 ms with single bad seconds, which began before the import in one
and outlasted it in the other. We suspect the shared disk, but did not establish that. **So bare accounts kept 10 ms in every second, and
profiles are not shown to.**

At this pace 80 million rows take about 15 minutes, or 90 with such profiles. That is extrapolated: 2 million is the most that was run.
