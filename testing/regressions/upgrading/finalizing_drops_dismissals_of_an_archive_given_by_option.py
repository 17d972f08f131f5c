"""After a migration from 0.3 and a finalizing that succeeds without a warning, a dismissed advice is posted (MIG-9).

Steps: release 0.3 runs a cluster whose archive is given by `--to` and `--archive`, and not in the cluster file. An advice of 700 is the
exception `no_account`, a person dismisses it, and the account is opened. The cluster is migrated, and finalized without and then with
`--archive`. The network repeats the advice before and after each. In a second round the cluster file names the archive.
Expected: the advice is `archive_behind` until a finalizing has the archive, and then `resolved`. One without it fails. No money moves.
"""

import json
from pathlib import Path

from _stored_books import StoredBooks
from lib import give_up, key, until
from purchases._common import verdict
from stored import migrate, stored


def recipe(old):
    purchase, archive = key(), ["--archive", old.dir + "/archive"]

    def listed():
        return json.loads(old.cli("exceptions", "--json", *archive, check=True).stdout)["exceptions"]

    old.serve(*archive).open(2)
    if old.event(1, purchase, "advice", "P01", 700) != "no_account":
        give_up("the advice was no exception")
    old.cli("resolve", until(listed, 30)[0]["key"], "--dismiss", *archive, check=True)
    until(lambda: not listed(), 30) or give_up("the dismissal was not archived")
    old.open(1)
    return purchase


c, purchase = stored("0.3", recipe, StoredBooks, at_its_time=True, keys="")
archive = ["--archive", c.dir + "/archive"]
migrate(c).serve(*archive)


def finalize(*option):
    return c.cli("upgrade", "--finalize", *option).returncode, c.event(1, purchase, "advice", "P01", 700), c.paid(1)


early, seen = c.event(1, purchase, "advice", "P01", 700), [finalize(), finalize(*archive)]
c.stop()
c, purchase = stored("0.3", recipe, StoredBooks, at_its_time=True, keys="")
Path(c.file).write_text('archive = "archive"\n' + c.text)
migrate(c).serve()
seen.append(finalize())
verdict(
    early == "archive_behind" and seen == [(1, "archive_behind", 0), (0, "resolved", 0), (0, "resolved", 0)],
    f"the advice was first {early}; the exit code, the advice's outcome and the debit were then {seen}",
)
