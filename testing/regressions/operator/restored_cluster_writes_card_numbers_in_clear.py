"""After the documented restore on one machine, every linked card is declined, and its number goes into the log, the feed and the
archive (BACK-5, CARD-1, CARD-5).

Steps: `dev` makes a cluster with its card key. Link a card, pay with it over ISO 8583, and take a backup. Then do what backup.md and the
runbook say for one machine: `restore --from B --dir D` and `dev --dir D`. Pay with the card again, at the port that `dev` prints.
Expected: the payment is approved, or the edge does not serve ISO 8583 until it has the key, whose fingerprint the restored ledger has.
No card's number is stored.
Came: nothing warns. The edge answers 14, and the feed has an account with the card's number.
The control names the old key in the new cluster's file.
"""

import atexit
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from _common import *
from lib import Iso, f7, give_up, key, log_to

CARD = "4111111111111111"
top = tempfile.mkdtemp(prefix="cw-", dir=os.environ.get("REGRESSION_TMP"))
atexit.register(shutil.rmtree, top, True)
SETS = [x for k, v in SMALL.items() for x in ("--set", f"{k}={v}")]


def run(folder, *words, text=None):
    return subprocess.run(
        [NEW, *map(str, words)],
        env=dict(os.environ, CLOCKWORK_CLUSTER=f"{top}/{folder}/cluster.toml"),
        input=text,
        capture_output=True,
        text=True,
        timeout=60,
        check=True,
    )


def stop(dev):
    if dev.poll() is None:
        dev.send_signal(signal.SIGINT)
        dev.wait(30)


def start(folder, *options):
    out = f"{top}/{folder}.out"
    dev = subprocess.Popen([NEW, "dev", "--dir", f"{top}/{folder}", *options], stdout=log_to(out), stderr=subprocess.STDOUT)
    atexit.register(stop, dev)
    port = lambda: re.search(r"ISO 8583 at 127.0.0.1:(\d+)", Path(out).read_text())
    until(lambda: port() or dev.poll() is not None, 40)
    return dev, port() and int(port()[1])


def pay(port):
    line = Iso.__new__(Iso)
    line.s = socket.create_connection(("127.0.0.1", port), 10)
    line.f = line.s.makefile("rb")
    fields = {2: CARD, 3: "000000", 4: f"{250:012d}", 7: f7(), 11: "000001", 32: "4711", 41: "TILL 1  ", 49: "978", 62: key() + "P01"}
    for _ in range(20):
        if (code := line.ask("0200", fields)[39]) not in ("91", "68"):
            break
        time.sleep(0.3)
    return code


dev, port = start("old", *SETS)
run("old", "open", "--account", 1001, "--balance", 10000, "--currency", 978)
run("old", "card", "link", "--account", 1001, text=CARD + "\n")
if pay(port) != "00":
    give_up("the card does not pay before the backup")
run("old", "backup", "--to", top + "/backup")
stop(dev)

said = run("new", "restore", "--from", top + "/backup", "--dir", top + "/new", "--without-archive", *SETS, *(["--set", f"card_key={top}/old/card.key"] * CONTROL))
dev, port = start("new")
if not port:
    verdict(False, "the restored cluster does not serve ISO 8583 without the key")
code = pay(port)
feed = run("new", "feed", "--from", "start", "--until-now").stdout
print(feed.strip())
warned = re.search("card.key", said.stdout + said.stderr + Path(top + "/new.out").read_text()) is not None
verdict(
    CARD in feed or code == "14", f"the linked card got {code}; its number is in the feed: {CARD in feed}; restore or dev spoke of the key: {warned}"
)
