"""A hand-over whose node was evicted meanwhile waited out its time and failed, although the spare had the place (CHG-3, CHG-11).

Steps: one bit flips in r0s0, which then publishes a checkpoint. `drain r1s0 --hand-over` is paused as soon as it has begun. r1s0 is paused until
the spare has its place, and then both go on.
Expected: exit code 0, and the right balance. --control: nothing is paused.
It needs the right to write to the memory of its own child.
"""

import os
import signal
import subprocess

from _faulty_memory import damage, judge, pay_until_published, stage
from machines import CONTROL, give_up, until

w = stage(replace_after_millis=5000)
damage(w)
pay_until_published(w, 1)
node = w.proc("r1s0")
words = [w.bin, "drain", "r1s0", "--hand-over", "--seconds", "90"]
command = subprocess.Popen(words, env=dict(os.environ, CLOCKWORK_CLUSTER=w.file), stdout=subprocess.PIPE, text=True)
"A spare copies" in command.stdout.readline() or give_up("the hand-over did not begin")
if not CONTROL:
    for process in (command, node):
        process.send_signal(signal.SIGSTOP)
    is_replaced = until(lambda: set(w.shard()["members"]) == {"r0s0", "spare0"} and not w.shard()["witnesses"], 60)
    for process in (node, command):
        process.send_signal(signal.SIGCONT)
    is_replaced or give_up("the spare did not take the place")
w.say(command.communicate()[0])
judge(w, command.returncode)
