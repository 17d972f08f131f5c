"""TIME-3: wall clocks may differ by seconds without harm. TIME-1 and Rule 5: no wall clock steers the slots, or changes the order across shards.

The wall clocks of shard 0's two hosts are 1.25 s behind, and are put right as chrony does it, by running 8.3% fast for 15 s. On Linux that also
speeds up CLOCK_MONOTONIC and CLOCK_BOOTTIME, but not CLOCK_MONOTONIC_RAW: see clock_gettime(2). A preloaded library plays the kernel's part.
One client pays in turn on both shards. In the control the same library steps the wall clocks instead.
"""

import itertools
import time

from lib import Wire, new_id
from small_ledger import CALM, CONTROL, Ledger, verdict

SECOND, SECONDS = 10**9, 15
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#define SECOND 1000000000L
static int (*read_clock)(clockid_t, struct timespec *);
static long (*call)(long, ...), begins, lasts, steps;

static void prepare(void) {
    if (read_clock) return;
    begins = atol(getenv("BEGINS")), lasts = atol(getenv("LASTS")), steps = atol(getenv("STEPS"));
    call = dlsym(RTLD_NEXT, "syscall"), read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}
static long elapsed(void) {
    struct timespec now;
    read_clock(CLOCK_MONOTONIC, &now);
    long since = now.tv_sec * SECOND + now.tv_nsec - begins;
    return since < 0 ? 0 : since > lasts ? lasts : since;
}
static long slewed(void) { return steps ? 0 : elapsed() / 12; }
static void add(struct timespec *time, long nanos) {
    nanos += time->tv_sec * SECOND + time->tv_nsec;
    time->tv_sec = nanos / SECOND, time->tv_nsec = nanos % SECOND;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    prepare();
    int result = read_clock(clock, time);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) add(time, slewed());
    if (clock == CLOCK_REALTIME && !(steps && elapsed())) add(time, slewed() - lasts / 12);
    return result;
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
        add(&until, -slewed());
    }
    return call(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
"""
c = Ledger(shards=2, **CALM)
library, begins = c.preload("slew", LIBRARY), time.monotonic_ns() + 10 * SECOND
for node in ("r0s0", "r1s0"):
    c.env[node] = {"LD_PRELOAD": library, "BEGINS": str(begins), "LASTS": str(SECONDS * SECOND), "STEPS": str(int(CONTROL))}
c.up(0).whole()
for account in range(8):
    c.open(account + 1, 10**6)

wires, answers, refused = [Wire(c, node, timeout=10) for node in c.nodes], [], 0
while time.monotonic_ns() < begins + SECONDS * SECOND:
    turn = len(answers) + refused
    outcome, position, *_ = wires[turn % len(wires)].one(1, new_id(), 1 + turn % 8, 1)
    if outcome == 1:
        answers.append(position)
    else:
        refused += 1
backward = [earlier[0] - later[0] for earlier, later in itertools.pairwise(answers) if later < earlier]
saw = f"{len(backward)} of {len(answers)} payments got a position before the previous one's, by up to {max(backward, default=0)} slots"
verdict(not backward, f"{saw}, and {refused} were refused")
