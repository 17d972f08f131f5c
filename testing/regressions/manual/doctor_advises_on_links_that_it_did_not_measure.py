"""A doctor that measured no link tells the operator to cut `skew_bound_micros` to a third (STAT-9).

Steps: write a cluster file for three hosts, for which `init` chooses a bound of 1,500. Run the doctor on one host alone, as when its
peers are late or their UDP port is closed. It waits a minute for them.
Expected: no advice about what the links need. doctor.md makes the bound "the longest usual round trip", and none is known.
Came: "every answer waits longer than these links need. Make it 500", beside "no link between slot clocks was measured", and exit code 0.
The order across shards (CORE-4) rests on that bound.
The control runs all three doctors.
"""

import atexit
import os
import re
import shutil
import subprocess
import tempfile

from _common import *

folder = tempfile.mkdtemp(prefix="cw-", dir=os.environ.get("REGRESSION_TMP"))
atexit.register(shutil.rmtree, folder, True)
for n in (1, 2, 3):
    subprocess.run(["ip", "addr", "add", f"10.9.0.{n}/32", "dev", "lo"], check=True)
subprocess.run(
    [BINARY, "init", "--hosts", "10.9.0.1,10.9.0.2", "--spares", "10.9.0.3", "--no-archive", "--no-configuration", "--set", "skew_bound_micros=1500"],
    cwd=folder,
    check=True,
    capture_output=True,
)
doctors = [
    subprocess.Popen([BINARY, "doctor", "--name", name, "--seconds", "2"], cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for name in ["r0s0", "r1s0", "spare0"][: 3 if CONTROL else 1]
]
for doctor in doctors:
    atexit.register(doctor.kill)
said, *_ = [doctor.communicate(timeout=120)[0] for doctor in doctors]
measured, advice = "round trip to r1s0" in said, re.search(r".*links need.*", said)
verdict(measured or not advice, f"{'the' if measured else 'no'} link was measured, and the advice is: {advice and advice[0]}")
