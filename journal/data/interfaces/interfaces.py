"""Times HTTP, ISO 8583, Python, `import`, `clear`, the feed and the archive on a small and a large input, and checks the results.

    cargo build --release -p clockwork -p clockwork-python && python3 interfaces.py [SCALE [PROGRAM [LIBRARY]]]

Run it in the checkout of the release to be timed. SCALE shrinks the large inputs, which are drawn afresh each time.
"""

import json
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SCALE, PROGRAM, LIBRARY = [*sys.argv[1:], *["1", "target/release/clockwork", "target/release/libclockwork_python.so"][len(sys.argv) - 1 :]]
FUNDS, DAY_MILLIS = 1_000_000, 86_400_000


def scaled(count: int) -> int:
    return max(1, int(count * float(SCALE)))


def run(*words: object, output: Path | None = None) -> tuple[float, str]:
    """How long the program took, and what it printed unless that went to `output`."""
    began = time.monotonic()
    done = subprocess.run([PROGRAM, *map(str, words)], stdout=output.open("wb") if output else subprocess.PIPE, stderr=subprocess.PIPE, check=False)
    assert done.returncode == 0, (words, done.stdout, done.stderr[-600:])
    return time.monotonic() - began, (done.stdout or b"").decode()


def show(name: str, count: int, seconds: float) -> None:
    print(f"{name} {count}: {seconds:.3f} s", flush=True)


def edge(listener: str, rate: int, connections: int, *more: object) -> None:
    report = json.loads(run("bench-edge", "--listener", listener, "--rate", rate, "--connections", connections, "--seconds", 3, "--json", *more)[1])
    assert report["is_clean"], report
    figures = "{p50_ms:.1f}/{p99_ms:.1f} ms, {edge_cores:.2f} cores, {undecided} undecided".format(**report)
    print(listener, f"{rate}/s on {connections}", *more, figures, flush=True)


def open_accounts(folder: Path, count: int) -> list[int]:
    """The numbers lie far apart and in no order, and a tenth of the accounts have a profile."""
    accounts, file = random.sample(range(1, 10**11), count), folder / f"accounts-{count}.csv"
    rows = (f"{it},{FUNDS},0,978,{'' if it % 10 else random.randbytes(211).hex()}\n" for it in accounts)
    file.write_text("number,balance,limit,currency,profile\n" + "".join(rows))
    seconds, report = run("import", file, "--json")
    assert json.loads(report)["opened"] == count, report
    show("import", count, seconds)
    return accounts


def clear(folder: Path, accounts: list[int], count: int) -> int:
    """The purchases are one to three days old, and had no message. Returns their sum."""
    now, amounts, file = int(time.time() * 1_000), random.choices(range(1, 900), k=count), folder / f"rows-{count}.csv"
    rows = (
        f"{random.choice(accounts)},{amount},978,purchase,{now - random.randrange(DAY_MILLIS, 3 * DAY_MILLIS):012x}{random.getrandbits(80):020x},"
        f"P01,74{index:021},{index:012},M{random.randrange(10**9)}\n"
        for index, amount in enumerate(amounts)
    )
    file.write_text("account,amount,currency,type,life_cycle,step,reference,retrieval_number,merchant\n" + "".join(rows))
    for name, counted in (("clear", "posted"), ("clear again", "done_before")):
        seconds, report = run("clear", file, "--json", "--total", sum(amounts))
        assert json.loads(report)[counted] == count, report
        show(name, count, seconds)
    return sum(amounts)


def read_back(folder: Path, money: int, account: int) -> None:
    """All the changes so far add up to `money`."""
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        output = Path(file.name)
        seconds, _ = run("feed", "--from", "start", "--until-now", "--format", "binary", output=output)
        changes = list(struct.iter_unpack("<24xQ40xq24x", output.read_bytes()))
        assert sum(change for _, change in changes) == money
        show("feed binary", len(changes), seconds)
        seconds, _ = run("feed", "--from", "start", "--until-now", output=output)
        assert sum(1 for _ in output.open("rb")) == len(changes)
        show("feed json", len(changes), seconds)
    archive = folder / f"archive-{len(changes)}"
    show("archive", len(changes), run("archive", "--to", archive, "--until-now")[0])
    seconds, page = run("lookup", "--archive", archive, "--account", account, "--json")
    assert sum(it["available_change"] for it in json.loads(page)["changes"]) == sum(change for owner, change in changes if owner == account)
    show("lookup", len(changes), seconds)


def python(folder: Path) -> None:
    package = shutil.copytree("clients/python/python/clockwork", folder / "python/clockwork")
    shutil.copy(LIBRARY, package / "_native.abi3.so")
    for tasks, batch in ((1, ""), (scaled(3_000), ""), (scaled(30), "170")):
        command = [sys.executable, "clients/python/examples/speed.py", os.environ["CLOCKWORK_CLUSTER"], str(tasks), "2", batch]
        said = subprocess.check_output(command, env={**os.environ, "PYTHONPATH": str(package.parent)}, text=True)
        print("python", said.split(";")[0], batch, flush=True)


def stolen() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def main() -> None:
    before = stolen()
    edge("http", 300, 3)
    edge("http", scaled(90_000), scaled(1_300))
    edge("http", scaled(350_000), scaled(300), "--batch", 37)
    edge("iso8583", 300, 1)
    edge("iso8583", scaled(220_000), 11)
    with tempfile.TemporaryDirectory() as name:
        folder, memory = Path(name), f"{max(256, scaled(4_096))}MiB"
        os.environ["CLOCKWORK_CLUSTER"] = f"{folder}/ledger/cluster.toml"
        settings = ["--set", f"id_memory={memory}", "--set", f"account_memory={memory}", "--set", "reserve_disk=false"]
        dev = subprocess.Popen([PROGRAM, "dev", "--dir", folder / "ledger", "--shards", "2", *settings], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            while not (folder / "ledger/cluster.toml").exists():
                assert dev.poll() is None
                time.sleep(0.2)
            run("wait")
            money = 0
            for accounts, rows in ((70, 130), (scaled(3_000_000), scaled(1_500_000))):
                opened = open_accounts(folder, accounts)
                money += accounts * FUNDS - clear(folder, opened, rows)
                read_back(folder, money, opened[0])
            python(folder)
        finally:
            dev.terminate()
            dev.wait()
    print(f"stolen {stolen() - before:.1f} s")


main()
