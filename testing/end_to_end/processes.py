"""A real cluster and its edges, started as a person would start them."""

import json
import os
import re
import subprocess
import time
import uuid
from pathlib import Path

ROOT = Path(__file__).parents[2]
BINARY = Path(os.environ.get("CLOCKWORK_BINARY", ROOT / "target/debug/clockwork"))
# Only a test that fails waits this long.
TIMEOUT = 90


def eventually(what, found):
    """The first value of `found` that is true."""
    deadline = time.monotonic() + TIMEOUT
    while not (value := found()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return value


def status_of(pid):
    try:
        return Path(f"/proc/{pid}/status").read_text(errors="replace")
    except OSError:
        return ""


def has_ended(pid):
    """For another's child, which nobody may reap."""
    status = status_of(pid)
    return not status or ("\tZ (zombie)" in status and "Threads:\t1\n" in status)


def children_of(parent):
    return [it.name for it in Path("/proc").glob("[0-9]*") if f"\nPPid:\t{parent}\n" in status_of(it.name)]


class Background:
    """A command that keeps running, with all that it prints in a file."""

    def __init__(self, folder, words, log, through):
        self.output = folder / f"{words[0]}-{uuid.uuid4().hex}.out"
        with self.output.open("w") as file:
            environment = {"PATH": os.environ["PATH"], "CLOCKWORK_LOG": log}
            command = [*through, BINARY, *words]
            self.process = subprocess.Popen(command, cwd=folder, env=environment, stdout=file, stderr=file)

    def wait_for(self, pattern):
        def found():
            has_ended = self.process.poll() is not None
            match = re.search(pattern, self.output.read_text())
            assert match or not has_ended, self.output.read_text()
            return match

        return eventually(pattern, found)

    def kill(self):
        self.process.kill()
        self.process.wait()


class Cluster:
    """`clockwork dev`, and whatever else is started beside it."""

    def __init__(self, folder, crash_after, options="", spares=0):
        self.folder, self.started = folder, []
        sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=32MiB"
        options = f"--spares {spares} --no-archive --set card_key= {options}"
        self.dev = self.start(f"dev --dir . --crash-after {crash_after} --set hung_after=30000 {sizes} {options}")

    def __enter__(self):
        try:
            listeners = self.dev.wait_for(r"(?s)HTTP at (\S+) .* ISO 8583 at (\S+)\. Try:.*\n\n.*\n\n")
        except BaseException:
            self.__exit__()
            raise
        self.http, self.iso8583 = listeners.groups()
        return self

    def __exit__(self, *_):
        # The children of `dev` end after it, and the next cluster in this folder needs their locks and ports.
        children = children_of(self.dev.process.pid)
        for background in self.started:
            background.kill()
        eventually("the cluster's end", lambda: all(map(has_ended, children)))

    def start(self, line, log="info", through=()):
        self.started.append(Background(self.folder, line.split(), log, through))
        return self.started[-1]

    def start_edge(self, options="", through=()):
        ports = "--http 127.0.0.1:0 --iso8583 127.0.0.1:0 --metrics 127.0.0.1:0"
        edge = self.start(f"edge {ports} {options}", "trace", through)
        edge.monitor = edge.wait_for(r"metrics at http://(\S+)/metrics\n")[1]
        edge.http, edge.iso8583 = edge.wait_for(r"(?s)HTTP at (\S+)\n.*ISO 8583 [^\n]*at (\S+)\n").groups()
        return edge

    def run(self, line, check=True, input=None):
        command = [BINARY, *line.split()]
        return subprocess.run(command, cwd=self.folder, input=input, capture_output=True, text=True, check=check)

    def request(self, line, input=None):
        """The answer to one request from the command line."""
        ran = self.run(f"{line} --json --deadline-ms {TIMEOUT}000", check=False, input=input)
        assert ran.stdout, ran.stderr
        return json.loads(ran.stdout)

    def changes(self):
        """All that the feed has, with its large numbers as numbers."""
        lines = map(json.loads, self.run("feed --from start --until-now").stdout.splitlines())
        return [line | {key: int(line[key]) for key in ("account", "terms") if key in line} for line in lines]

    def status(self):
        return json.loads(self.run("status --json", check=False).stdout.splitlines()[-1])

    def nodes(self):
        return self.status()["nodes"]

    def nodes_once_serving(self):
        def if_all_serve():
            nodes = self.nodes()
            return all(node["state"] == "serving" for node in nodes) and nodes

        return eventually("every node to serve", if_all_serve)

    def holder(self, name):
        return self.folder / f"certificates/holders/{name}.pem"

    @property
    def authorities(self):
        return self.folder / "certificates/authorities.pem"
