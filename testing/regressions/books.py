"""A small cluster with an archiver and an edge, and short ways to run the commands about clearing."""

import csv
import json
import os
import subprocess
import sys
from pathlib import Path

from lib import Cluster, give_up, key, until


class Books(Cluster):
    def __init__(s, edges=1, port=21000, **sets):
        super().__init__(sys.argv[1], port, **sets)
        s.cli("card", "new-key", s.dir + "/card.key", check=True)
        s.text = 'archive = "archive"\narchiver = "settlement"\ncard_key = "card.key"\n' + s.text
        Path(s.file).write_text(s.text)
        s.up(edges)
        s.start("archive")
        s.files = 0
        if not until(lambda: s.cli("exceptions").returncode == 0, 60):
            give_up("the archive did not start")

    def ok(s, *call, **more):
        answer = s.call(*call, **more)
        if answer.get("outcome") != "ok":
            give_up(f"{call}: {answer}")
        return answer

    def open(s, account, balance=100_000):
        s.ok("PUT", str(account), {"balance": str(balance), "currency": 978})

    def hold(s, account, amount):
        k = key()
        s.ok("POST", f"{account}/holds", {"amount": str(amount)}, k)
        return k

    def statement(s, account):
        return s.ok("GET", str(account))["statement"]

    def paid(s, account, balance=100_000):
        return balance - int(s.statement(account)["posted"])

    def clear(s, text, *options):
        """The exit code of `clear`, and the `result` of each row."""
        s.files += 1
        path = f"{s.dir}/file{s.files}.csv"
        Path(path).write_text(text)
        run = s.cli("clear", path, *options)
        results = (
            [row["result"] for row in csv.DictReader(Path(path + ".report").read_text().splitlines())] if os.path.exists(path + ".report") else []
        )
        print(f"clear {' '.join(options)}: exit {run.returncode}, {results}")
        return run.returncode, results

    def exceptions(s):
        return json.loads(s.cli("exceptions", "--json", check=True).stdout)["exceptions"]

    def resolve(s, *options):
        run = s.cli("resolve", *options)
        print(f"resolve {' '.join(options[1:])}: exit {run.returncode}, {(run.stdout + run.stderr).strip()}")
        return run.returncode

    def card(s, number, *command):
        return subprocess.run(
            [s.bin, "card", *map(str, command)],
            input=f"{number}\n",
            env=dict(os.environ, CLOCKWORK_CLUSTER=s.file),
            capture_output=True,
            text=True,
            timeout=60,
            check=False,
        )
