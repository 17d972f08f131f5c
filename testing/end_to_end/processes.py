"""A real cluster and its edges, started as a person would start them."""

import json
import os
import uuid
from pathlib import Path

from launcher.processes import TIMEOUT, Launcher, children_of, has_ended, stat_of
from launcher.waiting import until

ROOT = Path(__file__).parents[2]
BINARY = Path(os.environ.get("CLOCKWORK_BINARY", ROOT / "target/debug/clockwork"))


def eventually(what, found):
    """The first value of `found` that is true."""
    value = until(found, TIMEOUT, 0.02)
    assert value, f"gave up waiting for {what}"
    return value


def wait_until_stopped(pid: int) -> None:
    """SIGSTOP takes a moment to reach every thread, and one may end meanwhile."""
    eventually("the pause", lambda: all(stat_of(int(it))[:1] in (["T"], []) for it in os.listdir(f"/proc/{pid}/task")))


def start_in(folder, words, log="info", through=(), launcher=None):
    """The program gets none of this process's variables, which may name a real cluster or bucket."""
    name, environment = f"{words[0]}-{uuid.uuid4().hex}.out", {"PATH": os.environ["PATH"], "CLOCKWORK_LOG": log}
    return (launcher or Launcher(BINARY, folder)).launch(name, words, name, through, cwd=folder, env=environment)


class Cluster(Launcher):
    """`clockwork dev`, and whatever else is started beside it."""

    def __init__(self, folder, crash_after, options="", spares=0):
        super().__init__(BINARY, folder)
        self.folder = folder
        sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=32MiB"
        options = f"--spares {spares} --process-per-node --no-archive --set card_key= {options}"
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
        self.kill_all()
        eventually("the cluster's end", lambda: all(map(has_ended, children)))

    def start(self, line, log="info", through=()):
        return start_in(self.folder, line.split(), log, through, self)

    def start_edge(self, options="", through=()):
        ports = "--http 127.0.0.1:0 --iso8583 127.0.0.1:0 --metrics 127.0.0.1:0"
        as_issuer = ["env", f"CLOCKWORK_IDENTITY={self.holder('issuer')}"]
        edge = self.start(f"edge {ports} {options}", "trace", [*as_issuer, *through])
        edge.monitor = edge.wait_for(r"metrics at http://(\S+)/metrics\n")[1]
        edge.http, edge.iso8583 = edge.wait_for(r"(?s)HTTP at (\S+)\n.*ISO 8583 [^\n]*at (\S+)\n").groups()
        return edge

    def run(self, line, check=True, input=None):
        return self.cli(*line.split(), check=check, timeout=None, env=os.environ, cwd=self.folder, input=input)

    def request(self, line, input=None):
        """The answer to one request from the command line."""
        ran = self.run(f"{line} --json --deadline-ms {TIMEOUT}000", check=False, input=input)
        assert ran.stdout, ran.stderr
        return json.loads(ran.stdout)

    def changes(self):
        """All that the feed has, with its large numbers as numbers."""
        lines = map(json.loads, self.run("feed --from start --until-now").stdout.splitlines())
        return [line | {key: int(line[key]) for key in ("account", "terms") if key in line} for line in lines]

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
