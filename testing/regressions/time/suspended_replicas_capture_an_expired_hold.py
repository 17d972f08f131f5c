"""Replicas that a hypervisor had suspended capture a hold that ran out meanwhile (CORE-14, TIME-4).

Steps: two replicas, a spare and three voters have a machine each. Holds of 0.1 s are placed. Both replicas are stopped for 5.5 s, which only
their wall clocks show: a preloaded library plays the hypervisor's part. A capture waits in each one's socket.
Expected: the captures find no hold. In the control, the monotonic clocks show the pause too.
"""

import signal
import struct
import time
from pathlib import Path

from lib import OUT, PatientWire, give_up, message, new_id, request
from small_ledger import CONTROL, Ledger, verdict

PLACE_HOLD, CAPTURE, READ, PAUSE, ROUNDS = 6, 9, 3, 5.5, 3
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#define SECOND 1000000000L
static int (*read_clock)(clockid_t, struct timespec *);
static long (*call)(long, ...);
static volatile long *missed;

static void prepare(void) {
    if (read_clock) return;
    missed = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("MISSED"), O_RDONLY), 0);
    call = dlsym(RTLD_NEXT, "syscall"), read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}
static void add(struct timespec *time, long nanos) {
    nanos += time->tv_sec * SECOND + time->tv_nsec;
    time->tv_sec = nanos / SECOND, time->tv_nsec = nanos % SECOND;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    prepare();
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_MONOTONIC_RAW && clock != CLOCK_BOOTTIME) return read_clock(clock, time);
    long by;
    do by = *missed, read_clock(clock, time); while (by != *missed);
    add(time, -by);
    return 0;
}
/* Rust waits until a monotonic time by FUTEX_WAIT_BITSET, so that time must be changed back. */
long syscall(long number, ...) {
    prepare();
    va_list list;
    va_start(list, number);
    long words[6];
    for (int n = 0; n < 6; n++) words[n] = va_arg(list, long);
    struct timespec until, *given = (struct timespec *)words[3];
    if (number == SYS_futex && (words[1] & 0x17f) == 9 && given && given->tv_sec < 4 * SECOND) {
        until = *given, words[3] = (long)&until;
        add(&until, *missed);
    }
    return call(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
"""
c = Ledger()
missed, total = Path(c.dir, "missed"), 0
missed.write_bytes(bytes(8))
env = {"LD_PRELOAD": c.preload("suspension", LIBRARY), "MISSED": str(missed)}
c.env = dict.fromkeys(c.nodes, env)
c.up(0).whole()
c.open(1, 10**6)
for count in range(1, ROUNDS + 1):
    c.whole()
    wires, holds = [PatientWire(c, it, "issuer") for it in c.nodes], [new_id() for _ in c.nodes]
    if any(wire.one(PLACE_HOLD, hold, 1, 100, struct.pack("<I", 100))[0] != 1 for wire, hold in zip(wires, holds)):
        give_up("a hold was not placed")
    for name in c.nodes:
        c.sig(name, signal.SIGSTOP)
    time.sleep(0.05)
    stopped = time.monotonic_ns()
    time.sleep(PAUSE)
    for wire, hold in zip(wires, holds):
        wire.s.sendall(message(request(99, CAPTURE, new_id(), 1, 100, hold.to_bytes(16, "little"))))
    total += 0 if CONTROL else time.monotonic_ns() - stopped
    with missed.open("r+b") as file:
        file.write(struct.pack("<q", total))
    for name in c.nodes:
        c.sig(name, signal.SIGCONT)
    outcomes = [OUT[dict(wire.answers())[99][0]] for wire in wires]
    if "ok" in outcomes:
        verdict(False, f"in round {count}, captures sent over 5 s after their holds ran out were {outcomes}")
verdict(True, f"no hold was captured in {ROUNDS} rounds")
