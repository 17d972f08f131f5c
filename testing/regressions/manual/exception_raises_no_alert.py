"""An exception raises no alert if `archive --until-now` is the one to archive it (CLEAR-7, STAT-6).

Steps: run an archiver under Prometheus. Settle a day as archive.md says: `clear` a file, one of whose rows has no account, and then
run `archive --until-now` beside the archiver.
Expected: ClockworkExceptionsWaiting fires.
Came: `exceptions` lists the row, `archive_exceptions_total` stays 0, and no alert ever fires.
The control leaves out `archive --until-now`.
"""

import re
import time

from _common import *
from lib import give_up, key

c = Deployed().begin()
c.run("archiver", "archive", "--metrics", "127.0.0.1:7406")
p = Prometheus(c, archivers=["127.0.0.1:7406"])
time.sleep(6)
with open(c.dir + "/monday.csv", "w") as f:
    f.write(f"account,amount,currency,life_cycle,step,reference\n1001,5200,978,{key()},P01,1\n")
# An archiver commits once a second. Beginning just after a commit makes the order certain.
reach = lambda: re.search(r"^clockwork_archive_complete\S+ (\S+)", get("127.0.0.1", 7406, "/metrics")[1], re.MULTILINE)[1]
before, end = reach(), time.time() + 5
while reach() == before and time.time() < end:
    time.sleep(0.01)
c.cli("clear", c.dir + "/monday.csv")
if not CONTROL:
    c.cli("archive", "--until-now", check=True)
if "1 open" not in c.cli("exceptions").stdout:
    give_up("the row is no exception")
fired = until(lambda: "ClockworkExceptionsWaiting" in p.alerts(), 40)
verdict(fired, "an exception is open, and ClockworkExceptionsWaiting " + ("fires" if fired else "has not fired after 40 s"))
