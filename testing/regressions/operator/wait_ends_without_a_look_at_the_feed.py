"""`clockwork wait` lets the operator erase a disk only after it has checked the feeds.

Steps: the operator's host lacks `holders/settlement.pem`, without which no node says what it has of the feed.
Expected: `wait` fails and names `--lose-older-feed`, with which it ends.
"""

import os

from small_ledger import CALM, Ledger, verdict

c = Ledger(**CALM).up(0).whole()
os.remove(c.dir + "/certificates/holders/settlement.pem")
plain, waived = c.run("wait"), c.run("wait", "--lose-older-feed")
verdict(plain.returncode and "--lose-older-feed" in plain.stderr and not waived.returncode, f"it exited with {plain.returncode} and {waived.returncode}")
