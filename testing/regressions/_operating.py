"""What the scripts about the operator's tools share: a small cluster, and short ways to drive it."""

import functools
import re
import struct
import subprocess
import sys
import time
import traceback
from pathlib import Path

import lib
from lib import Cluster, Wire, give_up, new_id

CONTROL = "--control" in sys.argv
SMALL = {
    "log_bytes": "16MiB",
    "witness_bytes": "32MiB",
    "id_memory": "16MiB",
    "account_memory": "16MiB",
    "feed_bytes": "32MiB",
    "frame_bytes": "128KiB",
    "reserve_disk": "false",
    "touch_id_memory": "false",
}


def stumble(kind, error, trace):
    traceback.print_exception(error)
    give_up(repr(error))


sys.excepthook = stumble


def verdict(held, saw):
    print(("held: " if held else "BUG: ") + saw, flush=True)
    sys.exit(0 if held else 1)


until = functools.partial(lib.until, every=0.05)


def need(what, test, seconds=30):
    return until(test, seconds) or give_up(what)


def words(run):
    return " ".join((run.stdout + run.stderr).split())


def opening(account, balance):
    return 16, new_id(), account, balance, bytes(8)


def in_currency(kind, request_id, account, amount, currency=978):
    return 64 + kind, request_id, account, amount, struct.pack("<BH", 1, currency)


class Ledger(Cluster):
    def __init__(s, binary=None, port=7000, **sets):
        super().__init__(binary or sys.argv[1], port, **{"spares": 1, "voters": 3, "crash_after": 400} | SMALL | sets)

    def run(s, *a, **k):
        r = s.cli(*a, **k)
        print(f"$ clockwork {' '.join(map(str, a))} -> {r.returncode} {words(r)[-700:]}".replace(s.dir, "."), flush=True)
        return r

    def whole(s, seconds=40):
        if (r := s.cli("wait", "--seconds", seconds)).returncode:
            give_up("the cluster is not whole: " + words(r)[-300:])
        return s

    def reread(s):
        s.text = Path(s.file).read_text()
        s.voters, s.nodes, s.spares = (re.findall(rf"^\[{table}\.(\w+)\]", s.text, re.MULTILINE) for table in ("voters", "nodes", "spares"))

    def settle(s, requests, seconds=30):
        """Repeats each (kind, id, account, amount, payload) at every entry point until its answer is final."""
        answers, end = [(128,)] * len(requests), time.time() + seconds
        while time.time() < end:
            for name in s.routers or s.nodes + s.spares:
                left = [n for n, answer in enumerate(answers) if answer[0] in (64, 65, 128)]
                if not left:
                    return answers
                try:
                    if s.ready(name):
                        for n, answer in zip(left, Wire(s, name, "issuer").many([requests[n] for n in left])):
                            answers[n] = answer
                except (OSError, EOFError):
                    pass
            time.sleep(0.02)
        raise TimeoutError("some requests got no answer")

    def ask(s, *request):
        return s.settle([request])[0]

    def card(s, number, *a):
        command = [s.bin, "card", *map(str, a), "--cluster", s.file]
        return subprocess.run(command, input=str(number), capture_output=True, text=True, timeout=90, check=False)
