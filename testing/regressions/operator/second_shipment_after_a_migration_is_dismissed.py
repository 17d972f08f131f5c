"""`resolve --earlier` dismisses the row of a second shipment that was never posted, if the first was cleared before the migration
(CLEAR-12, MIG-5).

Steps, under c86cc828: hold 20,000 for an order of two equal shipments. Capture 10,000 for the first, and clear its `partial` row, which
is matched with that capture. The hold runs out before the second shipment, as holds do. Migrate, by the changelog's steps. Clear the
second shipment's final row, of 10,000, and run `resolve --earlier`.
Expected: 20,000 are posted, or the row's exception stays open. clearing.md leaves to a person "any purchase that may have several
payments: one that has several rows, a partial row or posting".
Came: the row is dismissed, for good. 10,000 are posted, and no exception is open, although the network has paid the merchant 20,000.
The control does all of it on this release, without a migration.
"""

import atexit
import os
import re
import shutil
import struct
import tempfile
import time
from pathlib import Path

from _common import *
from lib import give_up, key, new_id

if not OLDEST:
    give_up("it needs CLOCKWORK_C86CC828")
top = tempfile.mkdtemp(prefix="cw-", dir=os.environ.get("REGRESSION_TMP"))
atexit.register(shutil.rmtree, top, True)
archive = top + "/archive"
c = Small(NEW if CONTROL else OLDEST, 7000, voters=1, spares=1, crash_after=400, archiver="settlement", archive=archive).up(0)
c.start("archive", "--to", archive)
c.cli("open", "--account", 1001, "--balance", 50000, "--currency", 978, check=True)
hold = new_id()
if [c.ask(6, hold, 1001, 20000, struct.pack("<I", 8000))[0], c.ask(9, new_id(), 1001, 10000, hold.to_bytes(16, "little"))[0]] != [1, 1]:
    give_up("the hold was not placed and captured")


def clear(day, kind, number):
    with open(f"{top}/{day}.csv", "w") as file:
        file.write(f"account,amount,type,currency,hold,retrieval_number\n1001,10000,{kind},978,{key(hold)},{number}\n")
    r = c.cli("clear", f"{top}/{day}.csv", "--archive", archive)
    print(r.stdout.strip())
    return r


def debited():
    return 50000 - struct.unpack_from("<q", c.ask(12, 0, 1001)[3])[0]


time.sleep(2)
if clear("monday", "partial", "SHIPMENT1").returncode or debited() != 10000:
    give_up("the first shipment was not cleared")
if not until(lambda: c.ask(3, 0, 1001)[2] == 40000, 20):
    give_up("the hold did not expire")
if not CONTROL:
    c.kill_all()
    c.bin = NEW
    c.cli("migrate", check=True)
    c.text = Path(c.file).read_text()
    c.voters = re.findall(r"^\[voters\.(\w+)\]", c.text, re.MULTILINE)
    c.up(0)
    c.start("archive")
    time.sleep(2)
clear("friday", "purchase", "SHIPMENT2")
print(c.cli("resolve", "--earlier").stdout.strip())
c.cli("archive", "--until-now", check=True)
listed = c.cli("exceptions").stdout
print(listed.strip())
is_open = re.search(r"\b[0-9a-f]{16}\b", listed) is not None
verdict(debited() != 20000 and not is_open, f"the two rows come to 20000, {debited()} are posted, and an exception is open: {is_open}")
