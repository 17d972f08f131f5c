"""`resolve --earlier` dismisses the row of a second shipment that was never posted, if the first was cleared before the migration
(CLEAR-12, MIG-5).

Steps, under c86cc828: hold 20,000 for an order of two equal shipments. Capture 10,000 for the first, and clear its `partial` row, which
is matched with that capture. The hold runs out before the second shipment, as holds do. Migrate, by the changelog's steps. Clear the
second shipment's final row, of 10,000, and run `resolve --earlier`.
Expected: 20,000 are posted, or the row's exception stays open. clearing.md leaves to a person "any purchase that may have several
payments: one that has several rows, a partial row or posting".
Came: the row is dismissed, for good. 10,000 are posted, and no exception is open, although the network has paid the merchant 20,000.
"""

import re
import struct
import time

from _common import *
from lib import give_up, key, new_id
from stored import migrate, stored


def clear(c, day, text):
    with open(f"{c.dir}/{day}.csv", "w") as file:
        file.write(text)
    r = c.cli("clear", f"{c.dir}/{day}.csv", "--archive", c.dir + "/archive")
    print(r.stdout.strip())
    return r


def debited(c):
    return 50000 - struct.unpack_from("<q", c.ask(12, 0, 1001)[3])[0]


def recipe(old):
    old.up(0).start("archive", "--to", old.dir + "/archive")
    old.cli("open", "--account", 1001, "--balance", 50000, "--currency", 978, check=True)
    hold = new_id()
    if [old.ask(6, hold, 1001, 20000, struct.pack("<I", 8000))[0], old.ask(9, new_id(), 1001, 10000, hold.to_bytes(16, "little"))[0]] != [1, 1]:
        give_up("the hold was not placed and captured")
    time.sleep(2)
    monday = f"account,amount,type,currency,hold,retrieval_number\n1001,10000,partial,978,{key(hold)},SHIPMENT1\n"
    if clear(old, "monday", monday).returncode or debited(old) != 10000:
        give_up("the first shipment was not cleared")
    return hold if until(lambda: old.ask(3, 0, 1001)[2] == 40000, 20) else give_up("the hold did not expire")


c, hold = stored("0.1", recipe, small, spares=1, crash_after=400, archiver="settlement", archive="archive")
migrate(c).up(0).start("archive")
time.sleep(2)
clear(c, "friday", f"account,amount,type,currency,hold,retrieval_number,step,reference\n1001,10000,purchase,978,{key(hold)},SHIPMENT2,P02,75\n")
print(c.cli("resolve", "--earlier").stdout.strip())
c.cli("archive", "--until-now", check=True)
listed = c.cli("exceptions").stdout
print(listed.strip())
is_open = re.search(r"\b[0-9a-f]{16}\b", listed) is not None
verdict(debited(c) != 20000 and not is_open, f"the two rows come to 20000, {debited(c)} are posted, and an exception is open: {is_open}")
