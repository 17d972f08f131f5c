"""`inspect --accounts` exits with 0 although its replay differs from an answer that has only its pledges (the runbook's "Replicas disagree").

Steps: both replicas are killed just after an answer, before its record is committed. The folder of r1s0, which has the pledge and no
record, is listed with faulty memory.
Expected: "If a replay differs from what was answered, the command still writes the whole list, but names the slot and exits with 1."
Came: the wrong balance, and 0.
Control: the folder of r0s0, which has the record too. The script needs the right to write to the memory of its own child.
"""

import os
import subprocess

from _operating import CONTROL, verdict
from _pledged import BIT, MID_REPLAY, Pledged
from lib import Points, give_up

c = Pledged(0.4)
c.pay_and_kill_before_the_record()
points = Points(c.dir)
points.trap("disk-read", where=MID_REPLAY, action=lambda *_: c.damage(listing.pid))
command = [c.bin, "inspect", f"{c.dir}/{'r0s0' if CONTROL else 'r1s0'}", "--accounts"]
listing = subprocess.Popen(command, env=os.environ | points.environment, stdout=subprocess.PIPE, text=True)
if f"\n{c.account} {c.answer[2] | BIT} " not in listing.communicate()[0]:
    give_up("the replay never met the flipped bit")
verdict(listing.returncode == 1, f"{c.answer[2]} was answered. The list has {c.answer[2] | BIT}, and the command exits with {listing.returncode}")
