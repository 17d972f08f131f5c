"""A router that is paused while an I/O thread is between its clock and its sockets refuses an applied request's retry as `invalid` (CORE-7, UP-8).

This is `router_paused_during_finalizing_calls_a_payment_invalid.py` without the luck. A preloaded library stops each router just before
an I/O thread polls its streams. The upgrade from release 0.5 is then finalized, and a request of the new rules is applied through router0.
Its retries wait for the stopped routers, which then resume.
Expected: the first answer, or `unavailable`.
Came: `invalid`, which is final.
Cause: the router judged by the time from before the pause whether its knowledge of the version was fresh.
--control: each router is stopped while it is idle, so that its I/O thread reads the clock afterward.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _routers import applied_under_new_rules, finalize, unfinalized
from lib import OUT, give_up, message, request
from machines import CONTROL, until, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
long epoll_wait(long a, long b, long c, long d) {
    char name[16];
    prctl(PR_GET_NAME, name);
    if (!strncmp(name, "router-", 7) && name[7] <= '9' && !unlink(getenv("STOP_AT"))) raise(SIGSTOP);
    return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, __func__))(a, b, c, d);
}
"""
POKE, RETRY = 1000, 1001


def with_shim(world):
    library = world.dir + "/stop.so"
    if subprocess.run(["gcc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", library], input=SHIM, text=True, check=False).returncode:
        give_up("gcc failed")
    return {world.machine(it): {"LD_PRELOAD": library, "STOP_AT": f"{world.dir}/stop-{it}"} for it in world.names("router")[1:]}


w = unfinalized(range(4, 11), with_shim, crash_after=1000, hung_after=10000)
paused = w.names("router")[1:]
time.sleep(3)
wires = {name: [w.wire(name, 20) for _ in range(6)] for name in paused}
for name in paused:
    [wire.one(3, 0, 7) for wire in wires[name]]
    if CONTROL:
        time.sleep(0.1)
        w.proc(name).send_signal(signal.SIGSTOP)
    else:
        Path(f"{w.dir}/stop-{name}").touch()
        wires[name][0].s.sendall(message(request(POKE, 3, 0, 7)))
    until(lambda name=name: Path(f"/proc/{w.proc(name).pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "T", 5) or give_up(f"{name} did not stop")
finalize(w)
applied = applied_under_new_rules(w)


def retry(wire):
    wire.s.sendall(message(request(RETRY, *applied)))
    while RETRY not in (answers := dict(wire.answers())):
        pass
    return OUT[answers[RETRY][0]]


refusals = 0
for name in paused:
    with ThreadPoolExecutor(len(wires[name])) as pool:
        retries = [pool.submit(retry, wire) for wire in wires[name]]
        time.sleep(0.1)
        w.proc(name).send_signal(signal.SIGCONT)
    print(name, outcomes := [it.result() for it in retries])
    refusals += "invalid" in outcomes
verdict(refusals, f"{refusals} of {len(paused)} routers called the retry of an applied request `invalid`")
