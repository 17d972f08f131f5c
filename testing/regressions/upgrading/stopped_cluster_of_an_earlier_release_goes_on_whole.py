"""A cluster of release 0.2, 0.3 or 0.4 that was killed under load goes on whole after a `migrate` that is killed at any step (UP-1, MIG-1, MIG-3).

Steps, under each release: two shards take payments, with a reader and an archiver. From 0.3 on a shard is split. A replica dies, a witness
stands in, and everything is killed while payments go on. strace kills `migrate` at each of its writes and syncs in turn, and it is run again.
The cluster is started, and splits a shard.
Expected: no voter starts before the migration, and none of release 0.5 after it. A running cluster is not migrated. Every retry gets its first
answer, every balance is right, and the old bookmark and the archive go on with every change once.
"""

import json
import os
import shutil
import subprocess
import threading
import time
from pathlib import Path

import duckdb
from _operating import Ledger, need, opening, verdict, words
from lib import give_up, new_id
from stored import migrate, previous_program, stored

ACCOUNTS, FUNDS, PREVIOUS = range(1, 41), 100_000, previous_program()
wrong = []


def expect(what, found, expected):
    if found != expected:
        wrong.append(f"{release}: {what} gave {str(found)[:200]}, not {str(expected)[:200]}")


def payments():
    return [(1, new_id(), account, 7) for account in ACCOUNTS]


def recipe(old):
    sent, answers = [], []

    def pay(seconds=30):
        sent.extend(batch := payments())
        answers.extend(old.settle(batch, seconds))

    def pay_until_killed():
        try:
            while True:
                pay(2)
        except TimeoutError:
            pass

    old.up(0).whole().settle([opening(account, FUNDS) for account in ACCOUNTS])
    pay()
    old.cli("archive", "--to", old.dir + "/archive", "--until-now", check=True)
    read = old.feed()
    if release != "0.2":
        old.cli("shard", "split", "--shard", 1, check=True)
    old.kill("r1s0")
    pay()
    (load := threading.Thread(target=pay_until_killed)).start()
    time.sleep(0.1)
    old.kill_all()
    load.join()
    return sent, answers, len(read), read[-1]["bookmark"]


def voters_know():
    for name in c.voters:
        c.start(name)
    check = need("the voters' record", lambda: c.cli("upgrade", "--check", "--json", "--seconds", 1).stdout)
    c.kill_all()
    found = json.loads(check.splitlines()[-1])
    return found["version_in_use"] == found["newest_version"], len(found["shards"]), list(Path(c.dir).glob("arbiter*/*.damaged"))


def kill_migrate_at_every_step(shards):
    for name in c.voters:
        shutil.copytree(f"{c.dir}/{name}", f"{c.dir}/before/{name}")
    for call in "pwrite64", "fsync", "fdatasync":
        for when in range(1, 200):
            for name in c.voters:
                shutil.rmtree(f"{c.dir}/{name}")
                shutil.copytree(f"{c.dir}/before/{name}", f"{c.dir}/{name}")
            kill = ["strace", "-f", "-o", os.devnull, "-e", f"inject={call}:signal=KILL:when={when}"]
            if subprocess.run([*kill, c.bin, "migrate", "--cluster", c.file], capture_output=True, check=False).returncode == 0:
                break
            migrate(c)
            expect(f"a kill at {call} {when}", voters_know(), (True, shards, []))
        if not 1 < when < 199:
            give_up(f"`migrate` ended after {when} calls of {call}")
        print(f"{release}: killed at each of {when - 1} calls of {call}")


def refusal(program, *command):
    return words(subprocess.run([program, *command, "--cluster", c.file], capture_output=True, text=True, timeout=30, check=False))


for release, shards in ("0.2", 2), ("0.3", 3), ("0.4", 3):
    c, (sent, answers, read, bookmark) = stored(release, recipe, Ledger, name=f"killed_under_{release}", shards=2, spares=5, crash_after=1000)
    expect("an unmigrated voter", "`clockwork migrate`" in refusal(c.bin, "arbiter", "--name", "arbiter0"), True)
    if release == "0.4":  # The previous release runs no earlier voter.
        program, c.bin = c.bin, PREVIOUS
        c.start("arbiter2")
        c.bin = program
        need("a voter of 0.5", lambda c=c: "listens on" in c.log("arbiter2"))
        expect("migrating beside a running voter", "is running" in refusal(c.bin, "migrate"), True)
        c.kill_all()
    kill_migrate_at_every_step(shards)
    expect("a voter of 0.5", "cannot be taken back" in refusal(PREVIOUS, "arbiter", "--name", "arbiter0"), True)

    c.up(0).whole().run("upgrade", "--finalize", check=True)
    expect("the retries", c.settle(sent)[: len(answers)], answers)
    c.run("shard", "split", "--shard", 0, check=True)
    c.settle(later := payments())
    balance = FUNDS - 7 * (len(sent) + len(later)) // len(ACCOUNTS)
    expect("the balances", {it[2] for it in c.settle([(3, 0, account) for account in ACCOUNTS])}, {balance})
    changes = len(ACCOUNTS) + len(sent) + len(later)
    rest = c.cli("feed", "--after", bookmark, "--until-now", check=True).stdout.splitlines()
    expect("the bookmark", len({json.loads(it)["id"] for it in rest}) + read, changes)
    expect("its lines", len(rest) + read, changes)
    c.run("archive", "--to", c.dir + "/archive", "--until-now", check=True)
    archived = duckdb.sql(f"SELECT count(*), count(DISTINCT id) FROM read_parquet('{c.dir}/archive/changes/*/from-*.parquet')").fetchall()
    expect("the archive", archived, [(changes, changes)])
    c.kill_all()
verdict(not wrong, "; ".join(wrong) or "all clusters went on whole")
