"""What the scripts about a router that misses a finalizing share."""

import os
import sys

from lib import give_up
from machines import World
from new_rules import lifting_of_the_floor
from stored import previous_program


def unfinalized(routers, env=lambda world: {}, **sets):
    """A cluster that release 0.5 has made, and this one runs. `env` gives the new processes' variables, by machine."""
    previous = previous_program()
    w = World([1, 2], [3], voters=[1, 2, 3], routers=routers, binary=previous, **sets).up()
    w.open(7, 1000)
    w.bin, w.env = os.path.abspath(sys.argv[1]), env(w)
    for name in w.tables:
        w.kill(name)
        w.start(name)
        if w.cli("wait", "--seconds", 40).returncode:
            give_up(f"{name} did not return")
    return w


def finalize(w):
    if w.run("upgrade", "--finalize", "--seconds", 30).returncode:
        give_up("the upgrade was not finalized")


def applied_under_new_rules(w):
    """A request that router0 has had applied, and that only the new rules take."""
    request = lifting_of_the_floor(7)
    return request if (w.ask(*request, via=["router0"]) or [None])[0] == "ok" else give_up("the request was not applied")
