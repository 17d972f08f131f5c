"""New clients give up at once if two nodes have a bad certificate, although every shard serves.

Steps: two shards of two replicas. The operator shuts out replica set r0, as SECURITY.md says (`certificate revoke r0s0 r0s1`). Its processes still run. Both shards fail over,
and a client from before goes on paying. Then run `clockwork authorize` ten times, and connect ten Python clients with the numbers 0 to 9.
Expected (FAULT-3, PY-4: `connect` waits up to ten seconds for a router): all pay through r1.
Came: most end within milliseconds with "no node is serving": the commands as `unavailable`, and Python with ConnectError.
Control: the two revoked nodes are killed too.
"""

import sys
import time

import clockwork
from lib import *

c = Cluster(sys.argv[1], 21000, shards=2, spares=1, voters=3).up(edges=0)
connect = lambda n, holder="gateway": clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder), clockwork.Options(number=n))
earlier = connect(1, "issuer").with_timeout(15)
for account in range(20):
    earlier.open(account, clockwork.new_id(), 1000)
c.cli("certificate", "revoke", "r0s0", "r0s1", check=True)
time.sleep(3)
if "--control" in sys.argv:
    c.kill("r0s0")
    c.kill("r0s1")
serves = lambda: all(earlier.authorize_many([(account, clockwork.new_id(), 1) for account in range(20)]))
if not serves():
    give_up("the shards did not fail over")

commands, clients, text, longest = [c.cli("authorize", "--account", 1, "--amount", 1).returncode for _ in range(10)], 0, "", 0
for number in range(10):
    began = time.time()
    try:
        connect(number).close()
    except clockwork.ConnectError as error:
        clients += 1
        text, longest = str(error), max(longest, time.time() - began)
if not serves():
    give_up("the shards stopped serving")
print(text)
print(f"both shards serve; `authorize` exited with {commands}; {clients} of 10 Python clients raised ConnectError, within {longest * 1000:.0f} ms")
sys.exit(1 if clients or any(commands) else 0)
