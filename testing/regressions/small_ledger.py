"""A small cluster as `init` allows it in production (a spare, three voters, `min_copies` = replicas), and short ways to drive it."""

import csv
import json
import os
import shutil
import subprocess
import sys
import time
import traceback
from pathlib import Path

from lib import OUT, Cluster, Wire, give_up, key, new_id, until

CONTROL = "--control" in sys.argv[2:]
SMALL = {
    "log_bytes": "16MiB",
    "witness_bytes": "64MiB",
    "id_memory": "16MiB",
    "account_memory": "16MiB",
    "feed_bytes": "32MiB",
    "frame_bytes": "128KiB",
    "reserve_disk": "false",
    "touch_id_memory": "false",
}
CALM = {"crash_after": 1000, "hung_after": 10000, "evict_slow_replicas": "false"}  # So that a busy host evicts nobody.
T0 = time.time()


def stumble(kind, error, trace):
    traceback.print_exception(error)
    give_up(repr(error))


sys.excepthook = stumble


def say(*words):
    print(f"[{time.time() - T0:5.1f}]", *words, flush=True)


def verdict(held, saw):
    print(("held: " if held else "BUG: ") + saw, flush=True)
    sys.exit(0 if held else 1)


def need(what, test, seconds=30):
    return until(test, seconds) or give_up(what)


def words(run):
    return " ".join((run.stdout + run.stderr).split())


class Ledger(Cluster):
    def __init__(s, port=7000, archive=False, **sets):
        super().__init__(sys.argv[1], port, **{"spares": 1, "voters": 3} | SMALL | sets)
        s.files = 0
        if archive:
            s.prepend('archive = "archive"\narchiver = "settlement"\n')

    def prepend(s, keys):
        s.text = keys + s.text
        Path(s.file).write_text(s.text)

    def whole(s, seconds=40):
        if (r := s.cli("wait", "--seconds", seconds)).returncode:
            give_up("the cluster is not whole: " + words(r)[-300:])
        return s

    def books(s):
        """Starts all, with an edge and an archiver."""
        s.up(1)
        s.start("archive")
        need("the archive did not start", lambda: s.cli("exceptions").returncode == 0)
        return s

    def run(s, *a, **k):
        r = s.cli(*a, **k)
        say("$ clockwork", *[str(x).replace(s.dir, ".") for x in a], "->", r.returncode, words(r).replace(s.dir, ".")[-600:])
        return r

    def shard(s, n=0):
        try:
            return s.status()["shards"][n]
        except (IndexError, KeyError, ValueError):
            return {}

    def destroy(s, n):
        s.kill(n)
        shutil.rmtree(f"{s.dir}/{n}", ignore_errors=True)

    def running(s):
        return [n for n in s.routers or s.nodes + s.spares if n in s.procs and s.procs[n].poll() is None]

    def ask(s, *request, seconds=10, via=None):
        """Repeats one request at every entry point until it is decided. Returns (outcome, position, balance), or None."""

        def once():
            for n in via or s.running():
                try:
                    outcome, position, balance, _ = Wire(s, n, "issuer", timeout=1).one(*request)
                    if outcome < 64:
                        return OUT.get(outcome, outcome), position, balance
                except (OSError, EOFError):
                    pass

        return until(once, seconds, 0.05) or None

    def open(s, account, balance):
        return s.ask(16, new_id(), account, balance, bytes(8)) or give_up("an account could not be opened")

    def pay(s, account, amount, request_id=None, **k):
        return s.ask(1, request_id or new_id(), account, amount, **k)

    def balance(s, account, **k):
        return (s.ask(3, 0, account, **k) or [None] * 3)[2]

    def ok(s, method, path, body=None, k=None):
        k = k or key()
        for _ in range(20):
            if (answer := s.call(method, path, body, k)).get("outcome") == "ok":
                return answer
            time.sleep(0.3)
        give_up(f"{method} {path}: {answer}")

    def open_in_euros(s, account):
        s.ok("PUT", str(account), {"balance": "100000", "currency": 978})

    def hold(s, account, amount):
        k = key()
        s.ok("POST", f"{account}/holds", {"amount": str(amount)}, k)
        return k

    def paid(s, account):
        return 100_000 - int(s.ok("GET", str(account))["statement"]["posted"])

    def clear(s, text):
        """The exit code of `clear`, and the `result` of each row."""
        s.files += 1
        path = f"{s.dir}/file{s.files}.csv"
        Path(path).write_text(text)
        run = s.cli("clear", path)
        results = (
            [row["result"] for row in csv.DictReader(Path(path + ".report").read_text().splitlines())] if os.path.exists(path + ".report") else []
        )
        say("clear ->", run.returncode, results if len(results) < 9 else {it: results.count(it) for it in set(results)})
        return run.returncode, results

    def exceptions(s):
        return json.loads(s.cli("exceptions", "--json", check=True).stdout)["exceptions"]

    def preload(s, name, source):
        library = f"{s.dir}/{name}.so"
        if subprocess.run(["gcc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", library], input=source, text=True, check=False).returncode:
            give_up("gcc failed")
        return library
