"""One well-formed request of the greatest allowed length aborts each node that it is sent to.

Steps: start two replicas. With an issuer's certificate, send a late `open` (wire.md, kind 16 + 64 + 128) that has a profile of 4,096 bytes,
a reference, an `on behalf of` and a `leaving`. Its payload is within the 4,332 bytes that a node takes. As wire.md says to after a
closed connection, repeat it on the other node. Then pay.
Expected (WIRE-2, WIRE-3): the request gets an answer, or the connection a goodbye, and both nodes go on serving.
Came: the router adds the author, the payload passes 4,332 bytes, and `Request::encode` asserts. Both nodes abort.
Control: the same request with a profile that is 100 bytes shorter.
"""

import struct
import sys
import time

from lib import *

control = "--control" in sys.argv
c = Cluster(sys.argv[1], 21000).up(edges=0)
text = lambda t: bytes([len(t)]) + t
annotations = struct.pack("<BHH", 0b11111, 978, 5812) + text(b"400512345678") + text(b"CAFE 17") + text(b"n" * 63)
late = struct.pack("<QBBQ16sQ24s", int(time.time() * 1000) | 1 << 63, 128, 0, 0, b"", 0, b"") + bytes(26) + struct.pack("<Q", 1) + bytes(32)
payload = annotations + late + struct.pack("<q", 0) + b"p" * (3996 if control else 4096)
said, i = [], new_id(int(time.time() * 1000) - 200_000)
for node in c.nodes:
    try:
        said.append(OUT.get(o := Wire(c, node, "issuer").one(16 + 64 + 128, i, 7, 100, payload)[0], o))
    except (EOFError, OSError) as error:
        said.append(f"no answer ({error!r})")
time.sleep(1)
dead = {n: c.procs[n].returncode for n in c.nodes if c.procs[n].poll() is not None}
for n in dead:
    print(n, [line for line in c.log(n).splitlines() if "panicked" in line or "payload" in line])
print(f"a payload of {len(payload)} bytes got {said}; nodes that have died: {dead or 'none'}")
sys.exit(1 if dead else 0)
