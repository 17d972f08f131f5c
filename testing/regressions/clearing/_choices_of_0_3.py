"""A cluster in which a person has chosen under release 0.3, for the scripts about what such choices bind later.

Accounts 1 to 6 have 10,000 each, in euros. 1, 2 and 4 have an open plain hold of 1,000, which their rows name. The rows of 3 and 6 have life-cycle IDs.

1. A row of 700 was the exception `no_account`, and was dismissed. The account and the hold came afterward.
2. A row of 700 on `UNKNOWN_CARD` was dismissed. `KNOWN_CARD` leads to the account.
3. A row of 300 was posted. Another of 200 with the same step was `id_conflict`, and was posted with `--new`.
4. A `partial` row of 100 without a step or a reference was posted.
5. A `reverse_part` that leaves 300 found no account. The account was opened afterward, and the payment has not come.
6. A row of 700 was `no_account`, and was dismissed. The account was opened afterward.

`saved` is a backup of all that. `expired` is a copy of the archive from which `archive expire` has taken the dismissals of 1 and 6.
"""

import json
import shutil
import time
from pathlib import Path

from _operating import Ledger, need
from lib import give_up, key, new_id
from stored import stored

UNKNOWN_CARD, KNOWN_CARD = 4111111111111111, 5555555555554444


def recipe(old):
    old.cli("card", "new-key", old.dir + "/card.key", check=True)
    Path(old.file).write_text('archive = "archive"\narchiver = "settlement"\ncard_key = "card.key"\n' + old.text)
    old.up().start("archive")
    need("the archive", lambda: old.cli("exceptions").returncode == 0)
    holds, purchases, reversal = {it: key() for it in (1, 2, 4)}, {it: key() for it in (3, 6)}, (15, new_id(), 5, 300)
    files = {
        1: f"account,hold,amount,step,reference\n1,{holds[1]},700,P01,71\n",
        2: f"card,hold,amount,step,reference\n{UNKNOWN_CARD},{holds[2]},700,P01,72\n",
        "3, first": f"account,life_cycle,amount,currency,step,reference\n3,{purchases[3]},300,978,P01,73\n",
        3: f"account,life_cycle,amount,currency,step,reference\n3,{purchases[3]},200,978,P01,83\n",
        4: f"account,hold,amount,type\n4,{holds[4]},100,partial\n",
        6: f"account,life_cycle,amount,currency,step,reference\n6,{purchases[6]},700,978,P01,76\n",
    }

    def open_account(account):
        calls = [("PUT", str(account), {"balance": "10000", "currency": 978})]
        calls += [("POST", f"{account}/holds", {"amount": "1000"}, holds[account])] if account in holds else []
        if any(old.call(*it)["outcome"] != "ok" for it in calls):
            give_up(f"account {account}")

    def clear(name):
        Path(old.dir, "day.csv").write_text(files[name])
        return old.run("clear", old.dir + "/day.csv").returncode

    def resolve(name, reason, choice):
        clear(name)
        [listed] = json.loads(old.cli("exceptions", "--json", check=True).stdout)["exceptions"]
        if listed["reason"] != reason:
            give_up(f"{name} is {listed}")
        old.run("resolve", listed["key"], choice, check=True)
        return listed["key"]

    keys = {it: resolve(it, "no_account", "--dismiss") for it in (1, 6)}
    time.sleep(1.1)
    between = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(0.1)
    first = old.ask(*reversal)
    for account in range(1, 7):
        open_account(account)
    if old.card(KNOWN_CARD, "link", "--account", 2).returncode or clear("3, first") or clear(4):
        give_up("the link or a posting")
    keys |= {2: resolve(2, "unknown_card", "--dismiss"), 3: resolve(3, "id_conflict", "--new")}
    old.cli("backup", "--to", old.dir + "/saved", check=True)
    old.kill("archive")
    old.cli("archive", "--until-now", check=True)
    shutil.copytree(old.dir + "/archive", old.dir + "/expired")
    old.run("archive", "expire", "--before", between, "--archive", old.dir + "/expired", check=True)
    return {"holds": holds, "purchases": purchases, "files": files, "keys": keys, "reversal": (reversal, first)}


def choices_of_0_3():
    """The stopped cluster, which must be migrated, and by account the `holds`, the `purchases`, the rows' `files` and the exceptions' `keys`."""
    return stored("0.3", recipe, Ledger, name="choices_of_0_3", at_its_time=True, shards=2)
