"""Makes the samples of stopped clusters that the tests of `clockwork migrate` use.

    make.py OLD_PROGRAM ETCD_PROGRAM [NAME...]

The old program is the release whose folders have format 13. Each sample has a cluster's file and folders, without its
certificates, and `expected.json`. That has the answers that the old program gave before it was stopped, and what it
made of a copy of those folders when it was started again. It needs pyiso8583.
"""

import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import iso8583
from iso8583.specs import default_ascii

OLD, ETCD = (str(Path(name).resolve()) for name in sys.argv[1:3])
LOAD_ACCOUNTS = 20
SIZES = {"account_memory": 1, "id_memory": 1, "log_bytes": 1, "witness_bytes": 8, "feed_bytes": 4}
CARD = "5555555555554444"
# The accounts of the requests that are made by hand.
PAYER, DEBTOR, CLOSED = 101, 102, 103


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def wait_for(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("the cluster did not get there")
        time.sleep(0.05)


class Cluster:
    """A cluster of the old program, in `folder`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.answers: list[dict[str, Any]] = []

    def run(self, line: str, stdin: str = "") -> str:
        done = subprocess.run(
            [OLD, *line.split()], cwd=self.folder, input=stdin, capture_output=True, text=True, check=False
        )
        return done.stdout

    def start(self, line: str) -> subprocess.Popen[bytes]:
        quiet = subprocess.DEVNULL
        return subprocess.Popen(
            [OLD, *line.split()], cwd=self.folder, stdout=quiet, stderr=quiet, start_new_session=True
        )

    def json(self, line: str, stdin: str = "") -> Any:
        lines = self.run(f"{line} --json", stdin).splitlines()
        return json.loads(lines[-1]) if lines else {}

    def shard(self) -> Any:
        return self.json("status")["shards"][0]

    @contextmanager
    def running(self, options: str = "") -> Iterator[None]:
        """Every process is killed at once at the end."""
        self.folder.mkdir(exist_ok=True)
        dev = self.start(f"dev --dir . {options}")
        try:
            wait_for(lambda: self.json("status").get("serving"))
            yield
        finally:
            pids = [it["pid"] for kind in ("nodes", "spares") for it in self.json("status").get(kind, [])]
            for pid in filter(None, pids):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            os.killpg(dev.pid, signal.SIGKILL)
            dev.wait()
            time.sleep(0.3)

    def kill(self, name: str) -> None:
        os.kill(next(it["pid"] for it in self.json("status")["nodes"] if it["name"] == name), signal.SIGKILL)

    def ask(self, line: str) -> str:
        """Makes a request, notes its answer, and returns its ID."""
        answer = self.json(line)
        assert answer["class"] == "decided", (line, answer)
        retry = line if "--id" in line else f"{line} --id {answer['id']}"
        self.answers.append({"retry": retry} | {key: answer[key] for key in ("outcome", "slot", "place", "balance", "amount")})
        return str(answer["id"])

    def load(self, seconds: float, rate: int = 300) -> subprocess.Popen[bytes]:
        return self.start(
            f"load --accounts {LOAD_ACCOUNTS} --opening-balance 100000 --limit 0 --profile-bytes 24 --gateways 4 "
            f"--mix clearing --rate {rate} --seconds {seconds}"
        )

    def end_of(self, folder: str) -> int:
        return int(self.json(f"inspect {folder}")["log"]["end"]["slot"])


def make_requests(cluster: Cluster) -> None:
    ask = cluster.ask
    ask(f"open --account {PAYER} --balance 100000 --currency 978")
    ask(f"control daily-cap --account {PAYER} --amount 90000")
    ask(f"control payment-cap --account {PAYER} --amount 50000")
    hold = ask(f"hold place --account {PAYER} --amount 6000")
    ask(f"hold capture --account {PAYER} --hold {hold} --amount 4200")
    ask(f"refund authorize --account {PAYER} --amount 300")
    debit = ask(f"authorize --account {PAYER} --amount 1250")
    ask(f"reverse --account {PAYER} --id {debit}")
    ask(f"authorize --account {PAYER} --amount 60000")
    ask(f"open --account {DEBTOR} --balance 100 --limit=-50")
    ask(f"post --account {DEBTOR} --amount 400")
    ask(f"control freeze --account {DEBTOR}")
    ask(f"open --account {CLOSED} --balance 7")
    ask(f"control close --account {CLOSED}")
    for number, card in enumerate(["ab" * 16, "cd" * 16]):
        ask(f"card link --card {card} --account {PAYER + number}")
    ask(f"card block --card {'cd' * 16}")


def make_purchases(cluster: Cluster) -> None:
    """One is completed, one is left open with an increment, and one is reversed."""
    cluster.run("card new-key card.key")
    assert cluster.json(f"card link --card-key card.key --account {PAYER}", CARD)["outcome"] == "ok"
    port = free_port()
    edge = cluster.start(f"edge --iso8583 127.0.0.1:{port} --card-key card.key")
    time.sleep(1.5)
    now = time.strftime("%m%d%H%M%S", time.gmtime())
    with socket.create_connection(("127.0.0.1", port)) as connection, connection.makefile("rwb") as line:
        for kind, trace, amount, quoted in [
            ("0100", 1, 3000, 0), ("0220", 2, 2900, 1), ("0100", 3, 500, 0), ("0100", 4, 100, 3),
            ("0200", 5, 700, 0), ("0420", 6, 700, 5),
        ]:  # fmt: skip
            fields = {"t": kind, "2": CARD, "3": "000000", "4": f"{amount:012}", "7": now, "11": f"{trace:06}"}
            fields |= {"32": "4711", "37": f"{quoted or trace:012}", "41": "TILL 1  ", "49": "978"}
            if quoted:
                fields["90"] = f"{'0200' if kind == '0420' else '0100'}{quoted:06}{now}{4711:011}{0:011}"
            body, _ = iso8583.encode(fields, default_ascii)
            line.write(struct.pack(">H", len(body)) + body)
            line.flush()
            response, _ = iso8583.decode(line.read(struct.unpack(">H", line.read(2))[0]), default_ascii)
            assert response["39"] == "00", response
    edge.kill()
    edge.wait()


def killed_under_load(cluster: Cluster, options: str, prepare: Callable[[], object], slow: str) -> None:
    """The disk of `slow` lags, so that its log is likely to end earlier."""
    with cluster.running(options):
        make_requests(cluster)
        make_purchases(cluster)
        cluster.load(1).wait()
        prepare()
        cluster.ask(f"credit --account {PAYER} --amount 11")
        load = cluster.load(30)
        time.sleep(0.6)
        cluster.run(f"fault disk {slow} slow --micros 8000")
        time.sleep(0.3)
    load.kill()
    load.wait()


def killed(cluster: Cluster, sizes: str) -> bool:
    """Two shards, and the first replica's log of one is the shorter."""
    killed_under_load(cluster, f"--shards 2 {sizes}", lambda: None, "r0s0")
    return cluster.end_of("r0s0") < cluster.end_of("r1s0")


def witness(cluster: Cluster, sizes: str) -> bool:
    """A witness stands in for r1s0, and has entries that the only member replica lacks."""

    def evict() -> None:
        cluster.kill("r1s0")
        wait_for(lambda: cluster.shard()["witnesses"])
        cluster.load(1).wait()

    killed_under_load(cluster, f"--shards 1 {sizes}", evict, "r0s0")
    return cluster.end_of("r0s0") < cluster.end_of("spare0/members/s0-witness")


def replaced(cluster: Cluster, sizes: str) -> bool:
    """The machine of r1s0 is gone for good, and spare0 has its place."""

    def replace() -> None:
        cluster.kill("r1s0")
        shutil.rmtree(cluster.folder / "r1s0")
        wait_for(lambda: cluster.shard()["replacements"] and not cluster.shard()["witnesses"])

    options = f"--shards 1 --spares 2 --set replace_after_millis=1000 {sizes}"
    killed_under_load(cluster, options, replace, "r0s0")
    return (cluster.folder / "spare0/members/s0-replica/manifest").exists()


def etcd(cluster: Cluster, sizes: str) -> bool:
    """Three replicas at rest, whose arbiter is an etcd."""
    with cluster.running(f"--replicas 3 --shards 1 --etcd {ETCD_URL} {sizes}"):
        make_requests(cluster)
        make_purchases(cluster)
        cluster.load(1).wait()
    return True


def expected_of(cluster: Cluster, copy: Path) -> dict[str, Any]:
    shutil.copytree(cluster.folder, copy)
    again = Cluster(copy)
    # The machine of a replaced node stays away.
    lost = [] if (copy / "r1s0").exists() else [copy / "r1s0"]
    for path in lost:
        path.touch()
    accounts = [*range(1, LOAD_ACCOUNTS + 1), PAYER, DEBTOR, CLOSED]
    dev = again.start("dev --dir .")
    try:
        wait_for(lambda: again.json(f"balance --account {PAYER}").get("class") == "decided")
        feed = [json.loads(line) for line in again.run("feed --from start --until-now").splitlines()]
        statements = {account: again.json(f"statement --account {account}") for account in accounts}
    finally:
        os.killpg(dev.pid, signal.SIGKILL)
        dev.wait()
    kept = ("slot", "place", "account", "id", "kind", "outcome", "amount", "posted_change", "balance")
    return {
        "answers": cluster.answers,
        "feed": [{key: change[key] for key in kept} for change in feed],
        "bookmarks": [[index, feed[index]["bookmark"]] for index in (0, len(feed) // 2, len(feed) - 1)],
        "statements": {account: it["statement"] for account, it in statements.items()},
    }


def make(story: Callable[[Cluster, str], bool]) -> None:
    sizes = " ".join(f"--set {key}={mebibytes}MiB" for key, mebibytes in SIZES.items())
    for _ in range(20):
        with tempfile.TemporaryDirectory() as scratch:
            cluster = Cluster(Path(scratch, "cluster"))
            if not story(cluster, sizes):
                continue
            expected = expected_of(cluster, Path(scratch, "copy"))
            (cluster.folder / "expected.json").write_text(json.dumps(expected))
            with tarfile.open(Path(__file__).with_name(f"{story.__name__}.tar.xz"), "w:xz", preset=9) as sample:
                for path in sorted(cluster.folder.iterdir()):
                    if path.name not in ("certificates", "card.key") and path.suffix != ".log":
                        sample.add(path, path.name)
            return
    raise RuntimeError(f"{story.__name__} never came out as it should")


ETCD_URL = f"http://127.0.0.1:{free_port()}"

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as data:
        peer = f"http://127.0.0.1:{free_port()}"
        urls = ["--listen-client-urls", ETCD_URL, "--advertise-client-urls", ETCD_URL, "--listen-peer-urls", peer]
        peers = ["--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}"]
        server = subprocess.Popen([ETCD, "--data-dir", data, *urls, *peers], stderr=subprocess.DEVNULL)
        try:
            for each in (killed, witness, replaced, etcd):
                if each.__name__ in sys.argv[3:] or not sys.argv[3:]:
                    make(each)
        finally:
            server.kill()
