"""Starts the program's processes, runs its commands, and ends whatever it has started."""

import json
import os
import re
import subprocess
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping
from pathlib import Path
from typing import Any

from launcher.waiting import until

# Only a test that fails waits this long.
TIMEOUT = 90
# Every run tries the same cases, so none fails by chance. Set another number to try others.
SEED = int(os.environ.get("CLOCKWORK_SEED", "0"))
clusters_made: Counter[str] = Counter()


def with_hash_key(words: list[str], environment: Mapping[str, str] | None) -> Mapping[str, str] | None:
    """The environment for a command. If that makes a cluster, its accounts go to the same shards in every run, and a test's next cluster differs."""
    if words[:1] not in (["init"], ["dev"], ["demo"]):
        return environment
    test = os.environ.get("PYTEST_CURRENT_TEST", "")
    clusters_made[test] += 1
    # The last word tells a fixture's cluster from the test's own.
    text = f"{SEED} {test.rpartition(' ')[2]} {clusters_made[test]}"
    return {**(os.environ if environment is None else environment), "CLOCKWORK_TEST_HASH_KEY": text}


def stat_of(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the state on, or none if there is no such process."""
    try:
        return Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")[2].split()
    except OSError:
        return []


def has_ended(pid: int) -> bool:
    """For another's child, which nobody may reap. A zombie's other threads may still hold its locks and ports."""
    stat = stat_of(pid)
    return not stat or (stat[0] == "Z" and stat[17] == "1")


def children_of(parent: int) -> list[int]:
    return [pid for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if stat_of(pid)[1:2] == [str(parent)]]


class Background:
    """A command that keeps running, with all that it prints added to a file. The options are those of `Popen`."""

    def __init__(self, command: Iterable[object], output: str | Path, **options: Any) -> None:
        self.output = Path(output)
        with self.output.open("a") as file:
            self.process = subprocess.Popen([*map(str, command)], stdout=file, stderr=file, **options)

    def wait_for(self, pattern: str) -> re.Match[str]:
        def search() -> re.Match[str] | None:
            has_ended = self.process.poll() is not None
            match = re.search(pattern, self.output.read_text())
            assert match or not has_ended, self.output.read_text()
            return match

        match = until(search, TIMEOUT, 0.02)
        assert match, f"gave up waiting for {pattern}"
        return match

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Launcher:
    """The processes of one cluster. How that is laid out, and what its processes are called, is left to a subclass."""

    def __init__(self, binary: str | Path, folder: str | Path) -> None:
        self.bin, self.dir = os.path.abspath(binary), str(folder)
        self.file = self.dir + "/cluster.toml"
        self.procs: dict[Hashable, subprocess.Popen[bytes]] = {}

    def launch(self, key: Hashable, words: Iterable[object], output: str, through: Iterable[str] = (), **options: Any) -> Background:
        """Runs the program behind the words `through`, with its output in a file of the folder."""
        line = [*map(str, words)]
        environment = with_hash_key(line, options.pop("env", None))
        started = Background([*through, self.bin, *line], f"{self.dir}/{output}", env=environment, **options)
        self.procs[key] = started.process
        return started

    def cli(self, *words: object, check: bool = False, timeout: float | None = 120, **options: Any) -> subprocess.CompletedProcess[str]:
        line = [*map(str, words)]
        environment = with_hash_key(line, options.pop("env", os.environ | {"CLOCKWORK_CLUSTER": self.file}))
        ran = subprocess.run([self.bin, *line], env=environment, capture_output=True, text=True, timeout=timeout, check=False, **options)
        if check and ran.returncode:
            raise RuntimeError(ran.stdout + ran.stderr)
        return ran

    def status(self) -> Any:
        return json.loads(self.cli("status", "--json").stdout.splitlines()[-1])

    def kill_all(self) -> None:
        """They get their signals together, so that none sees another fail first."""
        for process in self.procs.values():
            process.kill()
        for process in self.procs.values():
            process.wait()
