"""Clusters as `init` sizes them, heavy loads, and ways to watch both."""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lib import OUT, Launcher, Wire, give_up, new_id
from small_ledger import need, say

AUTHORIZE, CAPTURE, CARD_PAYMENT = 1, 9, 65
CORES = sorted(os.sched_getaffinity(0))


class Load:
    """`clockwork load` in the background, from the moment when it has opened its accounts."""

    def __init__(self, c, rate, seconds, *more, accounts, gateways):
        self.output, self.errors = Path(c.dir, "load.json"), Path(c.dir, "load.log")
        line = ["load", "--cluster", c.file, "--accounts", accounts, "--opening-balance", 10**9, "--limit", 0, "--gateways", gateways]
        line += ["--rate", rate, "--seconds", seconds, "--json", *more]
        with self.output.open("w") as output, self.errors.open("w") as errors:
            self.process = c.procs["load"] = subprocess.Popen([c.bin, *map(str, line)], stdout=output, stderr=errors)
        need("the load did not start", lambda: self.has_started() or self.process.poll() is not None, 120)
        if not self.has_started():
            give_up("the load ended: " + self.errors.read_text()[-400:])

    def has_started(self):
        return "load started" in self.errors.read_text()

    def report(self):
        self.process.wait(200)
        lines = self.output.read_text().splitlines()
        return json.loads(lines[-1]) if lines else give_up("the load has no report: " + self.errors.read_text()[-400:])


def metrics(c, name):
    """The metrics of one process, by name and labels."""
    try:
        text = c.get(name, "/metrics", 3)[1]
    except OSError:
        return {}
    return {series: float(value) for series, value in re.findall(r"(?m)^(clockwork_\S+) (\S+)$", text)}


def mebibytes_in(path):
    total = 0
    for folder, _, names in os.walk(path):
        for name in names:
            with contextlib.suppress(OSError):
                total += os.stat(f"{folder}/{name}").st_blocks * 512
    return total / 2**20


@contextlib.contextmanager
def on_cores(*numbers):
    """Processes that are started within this block run on these of the script's cores."""
    os.sched_setaffinity(0, {CORES[it % len(CORES)] for it in numbers})
    yield
    os.sched_setaffinity(0, CORES)


def flood(c, holder, nodes, kind, *, connections, seconds, accounts, rate=None):
    """Starts `_flood.py`, for `outcomes_of`."""
    line = [Path(__file__).with_name("_flood.py"), c.dir, holder, ",".join(nodes), kind, connections, seconds, accounts[0], accounts[-1], rate or 0]
    c.procs["flood"] = subprocess.Popen([sys.executable, *map(str, line)], stdout=subprocess.PIPE, text=True)
    return c.procs["flood"]


def outcomes_of(flooder):
    counts = json.loads(flooder.communicate()[0])
    return {OUT.get(int(outcome), outcome) if outcome.isdigit() else outcome: count for outcome, count in counts.items()}


def sized_by_init(sizing, *keys):
    """The values of these keys in the cluster file that `init` writes for a demand, on three machines."""
    with tempfile.TemporaryDirectory(dir=os.environ.get("REGRESSION_TMP")) as folder:
        plan = Launcher(sys.argv[1], folder)
        plan.cli("init", *f"{sizing} --hosts a,b --spares c --no-archive --no-configuration".split(), check=True)
        text = Path(plan.file).read_text()
    sizes = {key: re.search(rf'(?m)^{key} = "?([^"\n]*)', text)[1].replace(" ", "") for key in keys}
    say(f"`init {sizing}` gives {sizes}")
    return sizes


def longest_silence(c, node, began, at_least, at_most):
    """Pays ten times a second from account 1. Returns the longest time without a decision, and how long after `began` it began."""
    wire, decided, longest = Wire(c, node, timeout=at_most), time.time(), (0, 0)
    while time.time() < began + at_most and (time.time() < began + at_least or time.time() > decided + 0.5):
        is_decided = wire.one(AUTHORIZE, new_id(), 1, 1)[0] == 1
        longest = max(longest, (time.time() - decided, decided - began))
        decided = time.time() if is_decided else decided
        time.sleep(0.1)
    for line in c.log(node).splitlines():
        if re.search("adopted epoch|cannot change epoch", line):
            print(line[11:170])
    return longest
