"""calls.py THREAD LINES: where that kind of thread was in the profile /dev/shm/profile, in hundredths of a core."""

import re
import subprocess
import sys
from collections import Counter

script = subprocess.run("perf script -i /dev/shm/profile -F comm,ip,sym".split(), capture_output=True, text=True).stdout
calls: Counter[str] = Counter()
leaves: Counter[str] = Counter()
for sample in script.split("\n\n"):
    thread, *stack = sample.strip().split("\n")
    if thread.startswith(sys.argv[1]) and stack:
        names = [re.sub(r"::h[0-9a-f]{16}.*|\.llvm.*|\.(isra|constprop).*", "", it.split(None, 1)[-1]) for it in stack]
        calls[next((it[10:] for it in names if it.startswith("__x64_sys_")), "entry" if stack[0].strip().startswith("ffff") else "user")] += 1
        leaves[names[0].rsplit("::")[-1][-20:]] += 1
for counts, most in ((calls, 9), (leaves, int(sys.argv[2]))):
    print(sys.argv[1], *(f"{name} {count / 20:.0f}," for name, count in counts.most_common(most)))
