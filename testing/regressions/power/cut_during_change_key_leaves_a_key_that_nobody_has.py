"""A power cut during `card change-key` leaves the ledger asking for a card key that no file has. (CARD-2, CARD-4, FAULT-1)

Steps: the card key is on a real ext4, on a loop device. `card change-key` has renamed the new file into place, and its sync of the
folder is slow (strace delays it). Meanwhile `card link` on the same host links a card, and is answered `ok`. Then that host alone
loses power. The cluster runs on, and has no fault. With `--killed` the sync is not slow: the command is killed just before it.
Expected: the card is still found, more cards can be linked, and `card change-key` can be repeated.
Came: the file is the old one again, but the ledger has the new key's fingerprint. All three fail with `wrong_card_key`, for good.
The control lets the command end before the link, and cuts the power all the same.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import lib
from _common import *

disk = Disk("ext4")
c, key = cluster_with_key_on(disk)
if card(c, 4111111111111111, "link", "--account", 1)[0]:
    lib.give_up("the first link failed")
sync(key)
sync(disk.path)
change = [BINARY, "card", "change-key", "--cluster", c.file]
fault = "error=EIO:signal=KILL" if "--killed" in sys.argv else "delay_enter=3s"
trace = [] if CONTROL else ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", f"inject=fsync:{fault}:when=2"]
changing, end = subprocess.Popen(trace + change, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True), time.time() + 20
while len(Path(key).read_text().split()) < 2:
    if time.time() > end:
        os.killpg(changing.pid, signal.SIGKILL)
        lib.give_up("the key was not changed")
    time.sleep(0.002)
if CONTROL or "--killed" in sys.argv:
    changing.wait()
linked = card(c, 5105105105105100, "link", "--account", 1)
print("link:", linked)
if changing.poll() is None:
    os.killpg(changing.pid, signal.SIGKILL)
    changing.wait()
disk.cut()
print("keys in the file after the cut:", len(Path(key).read_text().split()))
after = {"show": card(c, 5105105105105100, "show")} if linked[0] == 0 else {}
after |= {"another link": card(c, 4012888888881881, "link", "--account", 1), "change-key again": card(c, "", "change-key")}
for step, (code, text) in after.items():
    print(f"{step}: {code} {text[:200]}")
failed = [step for step, (code, _) in after.items() if code]
verdict(
    not failed,
    f"after the cut these fail, as the ledger asks for a key that no file has: {failed}" if failed else "the card is found, and cards can be linked",
)
