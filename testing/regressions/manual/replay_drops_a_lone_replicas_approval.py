"""A replay declines a payment that a lone replica approved, and the shard serves on without a word (CORE-1, CORE-2).

Steps: r1s0 is killed. One bit of a balance flips in the memory of r0s0, which approves a payment that only the wrong balance covers.
r0s0 is then lost, and r1s0 replays the witness's log.
Expected: r1s0 stops with "the replay differs". With the runbook's `--trust-replay-through` it serves, and later needs no such option.
Came: r1s0 serves at once, without the approved payment.
It needs the right to write to the memory of its own child.
"""

import json
import re
import shutil

from _common import Deployed, until, verdict
from lib import give_up, key
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26
c = Deployed().begin()


def balance():
    read = c.cli("balance", "--account", 1, "--json")
    return read.returncode == 0 and int(json.loads(read.stdout)["balance"])


def outcome():
    """The balance that the shard gives, or else the slot for which r1s0 has stopped."""
    until(lambda: c.procs["r1s0"].poll() is not None or balance(), 40)
    slots = re.findall(r"the replay differs.*?slot (\d+)", c.log("r1s0"))
    return (balance(), None) if c.procs["r1s0"].poll() is None else (None, slots[-1])


c.cli("open", "--account", 1, "--balance", BALANCE + 7, check=True)
c.cli("authorize", "--account", 1, "--amount", 7, check=True)
c.kill("r1s0")
until(balance, 20) or give_up("the shard did not fail over")
flip(c.procs["r0s0"].pid, BALANCE, BALANCE | BIT)
payment = ("authorize", "--account", 1, "--amount", BALANCE + 1000, "--id", key())
until(lambda: c.cli(*payment).returncode == 0, 10) or give_up("the wrong balance approved nothing")
c.kill("r0s0")
shutil.rmtree(f"{c.dir}/r0s0")
c.start("r1s0")
read, slot = outcome()
if not slot:
    verdict(False, f"r1s0 did not stop, and a read gets {read}")
c.start("r1s0", "--trust-replay-through", slot)
trusted = outcome()
c.start("r0s0")
is_whole = c.cli("wait", "--seconds", 60).returncode == 0
c.kill("r1s0")
c.start("r1s0")
is_whole_again = c.cli("wait", "--seconds", 60).returncode == 0
verdict(
    trusted == outcome() == (BALANCE, None) and is_whole and is_whole_again,
    f"r1s0 stopped. With the option it gave {trusted}; whole: {is_whole}, and after a restart without it: {is_whole_again}",
)
