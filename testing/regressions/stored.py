"""Clusters that a release before the previous one has left on its disks, so that no script needs that release's program.

A script keeps its recipe, the function that drives the old program. What that left is committed in `fixtures/`, and is made again
only if the script is run with `--remake`. A variable of `RELEASES` must then name the old program.
"""

import ast
import os
import re
import shutil
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lib import faketime_libraries, give_up

FIXTURES = Path(__file__).resolve().with_name("fixtures")
RELEASES = {
    "0.1": ("CLOCKWORK_C86CC828", "c86cc8286b0d7708344d4372b109237a53d2661c"),
    "0.2": ("CLOCKWORK_0_2", "4366ac31274cd6a0ad38eeda0d1e929be0d7d087"),
    "0.3": ("CLOCKWORK_0_3", "33a856603ac36c05b396435b38fa76bea56dbcd1"),
    "0.4": ("CLOCKWORK_0_4", "68c2bb2ccdff7f6b1bb6c51e2daf6c231641d449"),
}
NOTE = "fixture.txt"
# By then the minute after a migration's cut is over, in which new purchases are exceptions.
SECONDS_STOPPED = 70
# OpenSSL's X509_V_FLAG_NO_CHECK_TIME.
ANY_TIME = 0x200000


def old_program(release: str) -> str:
    """Only a recipe may call this."""
    variable, commit = RELEASES[release]
    return os.environ.get(variable) or give_up(f"build {commit}, and name its program in {variable}")


def previous_program() -> str:
    """The release beside which this one serves. Any script may run it."""
    return os.environ.get("CLOCKWORK_0_5") or give_up("it needs CLOCKWORK_0_5")


def stored(
    release: str,
    recipe: Callable[[Any], Any],
    rig: Callable[..., Any],
    *,
    name: str = "",
    at_its_time: bool = False,
    with_certificates: bool = False,
    **options: Any,
) -> tuple[Any, Any]:
    """The stopped cluster that `recipe` left, with the program under test as its `bin`, and the plain values that `recipe` returned.

    `rig(**options)` makes a cluster for the program in `sys.argv[1]`. The recipe gets one for `release` that has not been started,
    and whatever it leaves in that cluster's `dir` is kept, but for logs. Scripts share a fixture by giving the same `name`.

    The cluster gets new certificates, unless its own matter. Its stored times grow old, and its holds expire. `at_its_time` prevents
    that, by setting back the wall clock of this script and of every process that it starts.
    """
    fixture = FIXTURES / f"{name or Path(sys.argv[0]).stem}.tar.xz"
    if "--remake" in sys.argv:
        program, sys.argv[1] = sys.argv[1], old_program(release)
        old = rig(**options)
        sys.argv[1] = program
        _pack(old, recipe(old), fixture, with_certificates)
    note = ast.literal_eval(subprocess.check_output(["tar", "-xOf", fixture, f"./{NOTE}"], text=True))
    if at_its_time or with_certificates:
        _set_clocks_back(int(time.time() - note["ended"]) - SECONDS_STOPPED)
    cluster = rig(**options, id=f"{note['id']:016x}")
    for path in Path(cluster.dir).iterdir():
        if path.is_dir() and (with_certificates or path.name != "certificates"):
            shutil.rmtree(path)
    subprocess.run(["tar", "-xf", fixture, "--touch", "-C", cluster.dir], check=True)
    _read_file(cluster)
    return cluster, note["facts"]


def migrate(cluster: Any, *options: object) -> Any:
    """Runs `clockwork migrate`, after which the cluster can be started."""
    cluster.cli("migrate", *options, check=True)
    _read_file(cluster)
    return cluster


def _read_file(cluster: Any) -> None:
    cluster.text = Path(cluster.file).read_text()
    cluster.voters = re.findall(r"^\[voters\.(\w+)\]", cluster.text, re.MULTILINE)


def _pack(cluster: Any, facts: Any, fixture: Path, with_certificates: bool) -> None:
    for process in cluster.procs.values():
        process.kill()
    for process in cluster.procs.values():
        process.wait()
    file = Path(cluster.file)
    file.write_text(file.read_text().replace(cluster.dir + "/", ""))
    Path(cluster.dir, NOTE).write_text(repr({"id": cluster.id, "ended": time.time(), "facts": facts}))
    left_out = ["--exclude=*.log", *([] if with_certificates else ["--exclude=certificates"])]
    subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "-cJf", fixture, *left_out, "-C", cluster.dir, "."], check=True)


def _set_clocks_back(seconds: int) -> None:
    os.environ.update(LD_PRELOAD=faketime_libraries()[0], FAKETIME=f"{-seconds:+}", FAKETIME_DONT_FAKE_MONOTONIC="1")
    true_time, usual_context = time.time, ssl.create_default_context

    def context_for_any_time(*arguments: Any, **options: Any) -> ssl.SSLContext:
        context = usual_context(*arguments, **options)
        context.verify_flags |= ANY_TIME
        return context

    time.time, ssl.create_default_context = lambda: true_time() - seconds, context_for_any_time
